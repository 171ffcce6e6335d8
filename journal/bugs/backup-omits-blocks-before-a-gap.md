# A backup lacked the blocks before a gap from a snapshot

**Found by** the model that recorded those gaps (`snapshot-gap.md`).

**How it showed.** Those blocks may be the last copy, and no backup held them. A repeated backup was refused once the node had a gap, and so was the restore of such a data directory.

**Cause.** A backup had to be one hash chain.

**Fix.** A backup holds the same gaps as its source, and a repeat closes them when the source does. A restore keeps each earlier part up to its own last certificate under unrevoked keys. A part with
a damaged segment is omitted with a warning, since no peer may be able to repair it, and it would stop every later backup.

**Cost.** Each backup reads the segments before a gap once more.

**Tests.** `log_gaps::log_with_a_gap_is_verified_and_all_its_blocks_are_backed_up` and `repeated_backup_follows_a_node_into_a_gap_and_out_of_it` in `dimora-storage`.
