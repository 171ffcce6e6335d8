# A node pruned block 1 before it had rebuilt its history from it

**Found by** a model that fixed the resumption.

**How it showed.** A restore that leaves the history to the node's background work, followed by a start with `prune = true`, lost the entries of all retained blocks.

**Cause.** The pruner asked only the retention rule.

**Fix.** It deletes nothing while the log starts at block 1 and entries, outcomes or evidence are missing, unless the disk is nearly full.

**Cost.** The log grows during that rebuild.

**Tests.** `maintenance::pruning_keeps_block_1_until_the_history_is_rebuilt_from_it` in `dimora-storage`.
