# A pruning node never regained history, evidence or headers

**Found by** a model that reviewed the storage (`review-storage-2.md`), by reading.

**How it showed.** After damage or a snapshot restore, a pruning node lacked its evidence for good, and renewed no receipt of a repaired block.

**Cause.** All three come from an execution from block 1, which read only the local log.

**Fix.** That execution takes the pruned blocks from a peer, one at a time, and stores none. Its results count only once its hash chain has reached the log.
The ledger lists the views with evidence, so a loss is still known after the node has pruned past it.

A model that tested it found that the node still refused such history as pruned while it rebuilt it. It now does so only if no peer claims block 1.

**Not chosen.** The scrub's backfill, which needs space for the whole ledger and a pause of the pruning. A node prunes because it lacks that space.

**Cost.** Such a node downloads and executes the whole ledger once, in at most half of the maintenance thread's time, and needs space for a second id window.
It gets at most 32 blocks per round trip: with its only full peer 160 to 250 ms away, a tester's rebuild barely outran a ledger of 30 to 50 blocks/s.
A hostile peer that is asked can make it start again. If all nodes prune, nothing can derive the loss.

**Tests.** `pruned_rebuild::*`, and `maintenance::pruning_node_rebuilds_its_history_from_the_blocks_of_its_peers` in `dimora-node`.
