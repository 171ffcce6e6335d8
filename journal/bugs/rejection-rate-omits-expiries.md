# The rate of rejections left out expired reservations

**Found by** a model that tested the clearing house's tools on real processes.

**How it showed.** `rejected_per_s` showed 30 of 35 rejections per second, of which 5 were expiries.

**Cause.** It counted the outcomes of requests, and a reservation expires without one.

**Fix.** An executed block counts its expiries, and the rate includes them.

**Cost.** One pass over the block's events.

**Tests.** `queries::executed_block_counts_its_expired_reservations` in `dimora-storage`.
