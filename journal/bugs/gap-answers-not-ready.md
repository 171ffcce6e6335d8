# A node answered "not ready" for ever about the blocks in its gap

**Found by** a model that tested the clients on real processes.

**How it showed.** With such a node, and one other node down, a feed stopped before a transfer whose reservation was in the gap, and a statement of pruned entries timed out.

**Cause.** The reads took only the blocks before the log's first one as pruned. A client waits while f+1 nodes may still answer.

**Fix.** They all ask one function, which also counts a gap whose blocks all peers have pruned.

**Cost.** None.

**Tests.** `log_gaps::every_read_from_a_gap_is_refused_as_pruned_once_no_peer_can_fill_it` in `dimora-storage`.
