# A moved node pruned a log that was far below its limit

**Found by** a model that followed the operator's guide (`operator2`).

**How it showed.** After a snapshot restore and `prune = true` with `local_log_mib = 512`, a log of 7.7 MiB lost blocks 1 to 3,938.

**Cause.** The retention counted every segment as full. A node fetches older blocks into segments of 1,024 blocks, and a compaction or a raised `segment_kib`
leaves small ones too.

**Fix.** A small segment counts with its size.

**Cost.** A node whose segments were compacted now uses all of `local_log_mib`, as documented. Each check reads the size of every local segment.

**Test.** `maintenance::the_retention_counts_a_small_segment_by_its_size`.
