# A node that stopped pruning never regained its history

**Found by** a model, testing the operator's tools (area `operator`).

**How it showed.** Three nodes switched to an archive and fetched every block. They reported no problem, and statements still
failed as pruned.

**Cause.** Pruning dropped history runs without recording a loss, so no rebuild started. While the blocks arrived, the node also
bounded the time of a dropped entry by a block that was too early.

**Fix.** The checkpoint that drops the runs records the loss up to the first block. It counts as incomplete once the log starts
earlier.

**Cost.** One execution from block 1 after the switch.

**Test.** `history::a_node_that_stops_pruning_regains_its_history`.
