# A refill crawled after any revocation

**Found by** a model that checked a record of requests on real processes.

**How it showed.** A node with an empty disk fetched 130 blocks/s instead of 3,000.

**Cause.** About half of the older certificates need the revoked key. The end of a range was then discarded, and only a timeout of 400 ms fetched it
again.

**Fix.** Below a revocation's `last_height` the node first fetches 256 proposals, whose highest valid certificate proves those below it, and then only
ranges that are proven. Where none is valid it walks back from a later block, and from then on between its anchors without a timeout.

**Not taken.** Keeping the unproven end of a range needs a buffer that any peer can fill. Always walking back from the newest block shows no progress
for half of the refill.

**Cost.** Those blocks' proposals are read twice. In the simulator the blocks of 100 s take 3.8 s instead of 18.3, against 1.6 without a revocation.

**Test.** `catch_up::blocks_from_before_a_revocation_are_fetched_without_timeouts` in `dimora-sim`.
