# A node behind the pruned log fetched the live batches again and again

**Found by** a model that tested 13 machines.

**How it showed.** Under load such a node received 16 MB/s from every peer, whatever `catch_up_mib_per_s` was, and gained no block.

**Cause.** With no range to request, the gap counted as one in the peers' memory. A node that is far behind discards live batches, so each newly certified one was missing, and each answer
held all batches that the peer had in memory.

**Fix.** A node that is far behind f+1 logs fetches no chain from memory, whether or not a range is outstanding.

**Cost.** None: it neither acks nor votes meanwhile.

**Tests.** `pruned_peers::node_behind_the_pruned_log_fetches_only_a_snapshot_and_within_5_s` in `dimora-sim`.
