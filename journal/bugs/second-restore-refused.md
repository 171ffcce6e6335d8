# A second restore with the previous directory was refused

**Found by** a model that tested restores beside an archive.

**How it showed.** After one restore with `--previous` on a node with an archive, another was refused for segments that the archive held too, or reported the archived blocks as damaged.

**Cause.** The first restore left a gap for the archived blocks and did not record it. And a restore could not keep segments before a gap, so it refused rather than drop them.

**Fix.** It records the gap as a snapshot does, and copies the previous directory's intact segments before a gap.

**Cost.** The space for those segments.

**Tests.** `full_disk::a_second_restore_*` and `a_restore_from_a_snapshot_keeps_the_segments_before_the_archived_blocks` in `dimora-storage`.
