# A node claimed the blocks that a snapshot had skipped

A node with older blocks keeps them when it takes a snapshot, so its log has a gap until a peer fills it, and for ever if all peers have pruned those blocks.
It announced its oldest block, so `status` counted it as holding the whole history, and its peers waited for blocks that nobody had. `backup create` and `verify ledger` failed at the gap.

| option | verdict |
|---|---|
| delete or set aside the older blocks | They may be the last copy |
| find gaps from the segments' tables at each start | A year has 100,000 segments, some in an archive that may hang. It also cannot tell a gap from a lost segment, which `verify ledger` must refuse |
| **record each gap's first height in `log-gaps`** | Chosen. A gap is filled from its end, so that height stays valid, and the next segment gives the end |

The first version took a segment that starts at that height for the end of the gap. It can be an empty one from before the snapshot, which the tests showed at once.

A run of 30 minutes at 405,000/s then showed three false alarms on a node that fell behind its pruning peers. The fetch logged the node's own shorter page file as damage. The gap counted as a
damaged segment, with an alert, and was requested from peers that had pruned it. And `block_unavailable` called for a restore, just before the node fetched a snapshot by itself. A gap is now treated like the blocks before the log.

Tests: `gap_is_no_damage_and_is_not_requested_from_peers_that_have_pruned_it`, `blocks_before_a_gap_are_announced_only_once_it_is_filled`, `log_with_a_gap_is_verified_and_its_later_blocks_are_backed_up`, `lost_segment_is_no_gap_from_a_snapshot`,
`node_with_a_permanent_gap_can_back_up_its_later_blocks`.
