# An idle cluster without its first nodes was reported as stalled

**Found by** a model that tested the core on real processes.

**How it showed.** With 31 nodes and the first 10 down, a block came every 3.5 s, and `status` said `stalled` in about one call of seven.

**Cause.** Each node waited 250 ms per node with a lower index before it ordered an empty batch, also for nodes that were down.

**Fix.** It waits only for those that vote.

**Cost.** None.

**Test.** `regressions::idle_cluster_orders_as_often_with_its_first_f_nodes_down` in `dimora-sim`.
