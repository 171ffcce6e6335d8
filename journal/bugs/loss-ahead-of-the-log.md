# A lost entry's bound could precede the entry

**Found by** a model, by reading, and reproduced with a test. A node that had lost its newest segments and its history runs bounded an entry of block 7 by block 3.
With f more such or hostile nodes, a statement by date could have omitted the entry.

**Cause.** A start recorded a loss up to the end of the log. The history was ahead of that log, and ignores entries that it has counted, so the fetched blocks did not restore them.
The start also replaced an earlier, higher loss.

**Fix.** The loss reaches the greatest of the log's end, the runs' last block and the earlier loss. The last two are stored with a flag before the damaged run is unlisted, so a crash keeps them.

**Cost.** The top bit of `lost_height` in the file `history` is now that flag. The earlier value with all bits set is still read.

**Test.** `history::a_loss_covers_a_damaged_run_that_is_ahead_of_the_log`.
