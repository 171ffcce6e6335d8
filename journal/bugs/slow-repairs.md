# Repairs waited for the wrong peers, or never ended

**Found by** a model, testing the operator's tools (area `operator`).

**How it showed.** After a snapshot restore, each 1,024 blocks waited 2 s for every pruning peer. With `catch_up_mib_per_s = 1`, a
repair of three large blocks failed on every pass.

**Cause.** The order of the peers was forgotten after each repair. A request always named 32 blocks, of which the needed one comes
last, and had a fixed 15 s.

**Fix.** The order stays after a success. A request names one block, and doubles while the next ones are needed. The timeouts
double after a repair in which a peer had begun to answer and none was fast enough.

**Cost.** A long range takes five more round trips.

**Test.** The tests in the node's `peer_source.rs`. The doubling of the timeouts has none, since it would wait 15 s.
