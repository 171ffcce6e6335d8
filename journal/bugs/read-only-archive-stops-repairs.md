# A read-only archive stopped repairs

**Found by** a model that tested the archive on real nodes.

**Symptom.** After `backup restore --previous` with a read-only archive, the node voted but executed nothing until the archive was writable.

**Cause.** Repairs and adoptions fell back to the data disk only if the archive was full.

**Fix.** They also do if it is read-only.

**Test.** `segments_of_a_read_only_archive_are_repaired_and_adopted_on_the_data_disk`.

**Cost.** Space on the data disk, within the same reserve as for a full archive.
