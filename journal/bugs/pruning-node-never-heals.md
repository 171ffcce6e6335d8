# A pruning node never regained history, evidence or headers

**Found by** a model that reviewed the storage (`../review-storage-2.md`), by reading.

**How it showed.** After damage or a snapshot restore, a pruning node lacked its evidence for good, and renewed no receipt of a repaired block.

**Cause.** All three come from an execution from block 1, which read only the local log.

**Fix.** That execution takes the pruned blocks from a peer, one at a time, and stores none. Its results count only once its hash chain has reached the log.
The ledger lists the views with evidence, so a loss is still known after the node has pruned past it.

A model that tested it found that the node still refused such history as pruned while it rebuilt it. It now does so only if no peer claims block 1.

With its only full peer 160 to 250 ms away, a tester's rebuild barely outran the ledger: it asked for at most 32 blocks per round trip, and began each turn of 2 s with one.
It now sends three fetches at once, keeps that size between turns, and ends a turn only with a response. At 250 ms, one run each on a busy host: the rebuild ended after 37 s beside
65 blocks/s. Before, it had made up a sixth of its backlog after 104 s beside 17 blocks/s.

**Not chosen.** The scrub's backfill, which needs space for the whole ledger and a pause of the pruning. A node prunes because it lacks that space.

**Cost.** Such a node downloads and executes the whole ledger once, in at most half of the maintenance thread's time, and needs space for a second id window.
By computation, it outruns 100 blocks/s only up to a round trip of about 450 ms. If all nodes prune, nothing can derive the loss.

**Open.** A hostile peer that is asked can make it start again, or answer just within the timeouts. An attempt proved the hash chain backwards from the log, 96 proposals at a time,
before it executed a block, and moved a slow peer to the end of the order. Both expected failures then passed, but 288 blocks took 24 round trips instead of 3, and each block was downloaded twice.
Even the least possible 6 would halve the round trip up to which the rebuild ends, with no hostile peer. It also kept 40 bytes of memory per pruned block, and asked an unresponsive peer
first again. It was taken back. A fix needs a fetch of many proposals without their batches.

**Tests.** `pruned_rebuild::*`, and `maintenance::pruning_node_rebuilds_its_history_from_the_blocks_of_its_peers` in `dimora-node`, each seen failing with its part of the fix disabled.
`pipelining_takes_three_fetches_per_round_trip_unless_the_blocks_are_large`. Expected to fail: `a_forged_block_costs_the_rebuild_none_of_its_earlier_blocks`, `a_fast_peer_replaces_a_slow_one` and
`a_rebuild_outruns_100_blocks_per_second_at_a_round_trip_of_one_second`.
