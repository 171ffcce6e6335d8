# A catch-up held 256 large blocks in memory

**Found by** a model that tested the core on real processes.

**How it showed.** A node that caught up after bulk files needed 840 MiB.

**Cause.** The blocks that await execution were limited by their number. Their bytes are limited through acks, and a node that catches up acks
nothing.

**Fix.** Delivery also stops at the sum of the lanes' byte budgets, which is what acks allow.

**Cost.** None measured.

**Test.** `catch_up::blocks_that_await_execution_stay_within_the_byte_budgets_of_the_lanes` in `dimora-sim`.
