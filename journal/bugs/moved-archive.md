# A start set its intact log aside after the archive was moved

**Found by** a model, testing the operator's tools (area `operator`).

**How it showed.** All nodes were killed, and each archive was copied to another disk. Each node then went back to its checkpoint,
renamed its newest segment to `*.damaged`, and the ledger stalled for good.

**Cause.** Archiving ignored the checkpoint, so a start could need archived blocks. A copied archive counts only after the scrub
has adopted it, and recovery took a log that starts after the checkpoint for useless.

**Fix.** Recovery always keeps the log, and execution waits for the blocks before it. The scrub fetches them first, also on a node
that prunes. `status` reports `block_unavailable` if no peer has them. Only segments before the checkpoint are archived.

**Cost.** The data directory can exceed `local_log_mib` by one checkpoint interval. A pruning node that has lost its checkpoint
needs space for every block before it can execute, where it used to prune as it caught up. It stops fetching when the disk is
nearly full, and then needs a restore.

**Test.** `archive::a_start_without_its_checkpoint_keeps_its_log_*`, `a_start_needs_no_archived_block` and
`a_pruning_node_without_its_checkpoint_*`.
