# A rebuild installed a history that the ledger contradicts

**Found by** a model that tested the upgrade of a cluster of release 0.3.0.

**How it showed.** A [block with two results](block-with-two-results.md) had no variant, so the nodes were restored from a checkpoint. Each executed the log again for its outcomes, got the other result, and logged success. With two such nodes `ledger watch` left out 8 settled payments and exited with 0.

**Cause.** The second execution compared its results with nothing, and stored each header and outcome at once.

**Fix.** It holds them back until a certificate or a header of the node's own execution is equal, which it checks every 64 blocks. A difference ends the rebuild before it replaces the history or a page, and the node takes entries, outcomes and evidence from the peers, as after pruning. A certificate that a repair has stored may be forged under revoked keys, so its difference counts only once the node's own header differs too, or after 4,096 blocks without an equal one.

**Not fixed.** Such a node derives no header from that block on, and signs only those that it has. If fewer than f+1 peers hold the outcomes, they are reported as lost. A node that has lost its checkpoint still replays to the wrong result and halts, and needs the restore.

**Cost.** One verified certificate per 64 blocks of a rebuild (not timed). A restart before the peers have supplied everything repeats the execution up to that block.

**Tests.** `pruned_peers::rebuild_that_differs_from_the_certificates_stores_nothing_and_the_peers_supply_the_history` in `dimora-storage`.
