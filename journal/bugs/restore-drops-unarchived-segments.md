# A restore dropped segments that only the data disk held

**Found by** a model that tested the archive on real nodes.

**Symptom.** With a full archive, a repaired segment went to the data disk, and the peers pruned its blocks later. `backup restore --previous` from an older backup exited with 0 without it, and the node never executed those blocks.

**Cause.** A regression of `segments-before-archived-blocks.md`. The restore skipped every segment before the last archived gap, although a segment is there because the archive lacks it or holds it damaged.

**Fix.** `--previous` also carries over those segments' blocks after the backup, and the scrub fills the gaps from the archive. The restore refuses, and names the segments, if they start before the backup's first block or are in the restored copy itself.
The other callers drop nothing: `backup create` warns of the blocks that it lacks, `verify ledger` prints its first block, and the key check of a start only reads.

**Tests.** `a_restore_carries_the_blocks_that_only_the_data_disk_holds` and the two `*_refuses_to_drop_segments_before_the_archived_blocks`.

**Cost.** One more scan of each such segment. In the refused cases, which include a start on an unchecked copy of such a directory, the operator must first move the segments away.

**The first advice lost blocks.** It said to move the files into the archive. A second model stopped a restored node while it adopted its archive, so that the backup's partial last segment stayed on the data disk. The move then replaced the longer archived file, and lost 1 to 10 blocks in 3 of 3 runs. The message now keeps both files.

**Open, without a test.** The refusal also occurs beside a healthy archive while `local_log_mib` keeps a backup's segments. `--previous` on a restored directory that has never started reports its gap as damage.
