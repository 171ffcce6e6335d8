# A read error in the first start after b6509b0 counted as a loss

**Found by** a model, by reading, and reproduced with a test. A pruning node that could not read its history runs in that start reported `incomplete_history` after the error had passed, and after restarts.

**Cause.** That start searches the history for holes, which format 2 did not record. It recorded a search that failed as a hole up to the end of the log.

**Fix.** A read error now postpones the search. Until then absent entries count as possibly lost, in memory only. The scrub repeats the search at the end of a pass without read errors.
The node does not write the file `pruned` meanwhile, so the next start searches too. Real damage in that time makes the whole range a loss, because a start skips the search after one.

**Cost.** The repeated search holds the history's lock for about one lookup per account and bit of its length, which delays queries and a checkpoint once. The next start searches once more.

**Test.** `device_errors::a_read_error_in_the_first_start_after_format_2_*`, with and without a hole and a restart.
