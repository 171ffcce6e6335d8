# Readers without the archive took archived blocks for damage

**Found by** a model that tested the archive on real nodes.

**Symptom.** After a repair with a full archive, `backup restore --previous` was refused with "block 64 is damaged".
Tests showed the same mistake in `backup create` and `verify ledger` without `--archive`, in a restore of the data directory itself, and in the key check of a start without a checkpoint.

**Cause.** A regression of `full-archive-stops-repairs.md`. The repaired segment is on the data disk and later ones are in the archive, but these readers assumed contiguous segments.

**Fix.** They start after the last gap in which `archive-list` has a segment, if the segment before that gap is intact. Pruning and the move already go by each segment's location.

**Tests.** `a_restore_carries_the_votes_after_a_repair_on_the_data_disk`, the two `*_starts_after_the_archived_blocks`, and `a_replaced_key_is_accepted_if_the_state_must_be_rebuilt_across_archived_blocks`.

**Cost.** One more scan of a segment if there is such a gap. Without `--archive`, `backup create` and `verify ledger` skip the segments before it. A restore did too: see `restore-drops-unarchived-segments.md`.
