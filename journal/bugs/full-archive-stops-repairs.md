# A full archive stopped repairs and restores

**Found by** a model that tested the `operator` area.

**Symptom.** With a full archive, a node that was restored with `--previous` never executed again, one that was restored
from a snapshot never got its older blocks, and a damaged archived segment stayed damaged. The data disk had space.

**Cause.** A repair wrote a segment where the damaged one was, and an adoption wrote it to the archive. Neither had
another target.

**Fix.** If the archive has no space, both write the segment to the data directory, which reads prefer. The retention
moves it once there is space.

**Tests.** In `full_archive.rs`: `a_damaged_archived_segment_is_repaired_on_the_data_disk`,
`blocks_that_execution_needs_are_adopted_on_the_data_disk` and `older_blocks_are_adopted_on_the_data_disk_only_while_it_is_not_low`.

**Cost.** The segments take space on the data disk. An archive may be far larger than that disk, so blocks before the
node's oldest one stop at 15% of free space unless execution needs them. The others stop at 4.25 GiB, or 15% if that is less. Below
that, the repair waits for space as before. The first attempt on the archive may fetch or read a segment twice.
