# A node walked the peers' whole log before it asked for a snapshot

**Found by** a model that tested 13 machines.

**How it showed.** The quorum needed a node whose next block all peers had pruned. The ledger stalled for 80 s with 1 GiB of log, and longer with more.

**Cause.** The node walked the proposals back from the newest block, and each step counted as progress (`false-block-unavailable.md`), although no peer claimed the block at which the walk had to end.

**Fix.** If f+1 peers have pruned the next block and none claims it, the node fetches nothing from their logs, and the block is unavailable after two timeouts. If one claims it, the walk still
hides the problem from the operator, but no longer delays the snapshot beyond one timeout per node, and at least ten.

**Cost.** With one full peer and a walk of over 4 s, as after revocations, a node now takes a snapshot, and fetches those blocks afterwards.

**Tests.** `pruned_peers::node_behind_the_pruned_log_fetches_only_a_snapshot_and_within_5_s` and `false_claim_of_the_next_block_does_not_delay_the_snapshot_by_the_length_of_the_log` in `dimora-sim`.
