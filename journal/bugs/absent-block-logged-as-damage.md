# A read of a pruned block was logged as damage

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A bank asked for the details in a pruned or a future block, and a healthy node logged `stored data is damaged`.

**Cause.** The helper that tolerates damage logged every such error, and a block that the log does not list counts as one. Two of its callers had an exception for that, and this one had none.

**Fix.** The helper never logs a missing block. The scrub reports a lost one.

**Cost.** None.

**Tests.** `absent_blocks::only_a_read_of_a_damaged_block_logs_a_warning` in `dimora-storage`.
