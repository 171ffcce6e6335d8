# `status --history` succeeded although a node lacked evidence or blocks

**Found by** models that tested the storage fixes and the operator's tools, on real nodes, and by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| A node that had pruned past a loss reported no problem while it lacked evidence | The problem compared only the height of the loss with the first block | It also counts evidence that the ledger lists and the node lacks | `maintenance::status_names_lost_evidence_after_*` in `dimora-node` |
| Such a node did not rebuild evidence that a query had found damaged, until a restart | Only a start looked for missing evidence | The query records it | `pruned_rebuild::evidence_that_a_query_finds_damaged_*` |
| A node that had lost its archive, or stopped pruning, reported no problem | Blocks before the first segment did not count | They count unless the node prunes, or it and all peers have pruned them | `history::a_node_that_does_not_prune_reports_*` |
| A pruning node refused a renewal as pruned while it derived the header | It assumed that such a node never rebuilds | It does so only for a pruned block, or if no peer has block 1 | `pruned_rebuild::a_pruning_node_renews_*` |

Damage that the scrub has not reached yet is in `status-before-the-scrub.md`.

**Cost.** If all nodes prune, a node that has lost evidence, as by a restore from a snapshot, reports `incomplete_history` until its owner copies those files back.
