# Requests stayed with dead nodes until the master was replaced

**Found by** the models that cut a site's power on 13 machines. Its largest bank waited 4.1 to 8.2 s.

**Cause.** Only a receipt convicted a node, and none arrives while the master is dead too. Afterwards the samples' latency looked like a queue, so the moves took a further round, one node at a time.
The dead nodes' full windows also counted towards the f+2 of an overload. The bank then used two live nodes, and waited 1 to 2.4 s before a resend.

**Fix.** A node is silent if it sends nothing after a ping that another node has answered. It counts for nothing, and its requests move unless f+1 are silent (`silence.rs`).

**What failed.** Timing from the latest answered ping never ended with a round trip of over 250 ms, since each new ping restarted it.

**Gain and cost.** In a simulation at a 25th of the scale the longest wait fell from 2.66 to 2.28 s, which is the replacement. With the nodes' changes, 13 machines gave 2.3 s instead of 4.9 s, in one run each. A bank with an overdue request pings every 500 ms instead of every second.

**Tests.** `requests_leave_silent_entry_nodes_during_a_stall`, `partition_or_pause_of_all_nodes_moves_no_request`.
