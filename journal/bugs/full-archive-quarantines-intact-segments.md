# A full archive lost the names of intact segments

**Found by** a model that tested the archive on real nodes.

**Symptom.** After a restore with a full archive, intact segments were renamed to `*.damaged`, and their blocks were only on the data disk. After another restore the node lacked them.

**Cause.** A regression of `full-archive-stops-repairs.md`. The move of an adopted segment renamed the archive's file first, and then failed to write the replacement.

**Fix.** It writes and syncs the replacement first.

**Test.** `a_failed_move_keeps_the_segment_that_it_would_replace`.

**Cost.** None. A segment that was adopted on the data disk is still stored twice after its move, until the `*.damaged` file is deleted.
