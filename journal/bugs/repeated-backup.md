# A repeated backup could leave one that cannot be restored

**Found by** models: the gaps in area `operator`, the damaged kept file and the second ledger in reviews of the operator's slips,
and the lost history while this fix was written.

**How it showed.** `backup create` exited with 0 and left a gap before the kept segments, deleted its only copy of a segment that
the source had lost, kept a file with a flipped bit, or joined two ledgers. A backup that starts after block 1 also replaced its
history with one that the node had pruned since, so a restore lost those entries.

**Cause.** The command never read the earlier backup. It assumed that the kept segments reach the earlier last height, and dropped
the others by name.

**Fix.** It scans the earlier backup, and then plans the new log backwards from the source's last segment: each step takes an
intact earlier segment that reaches the next one, or else the source's. Every junction is compared by hash, and so is the earlier
last block. A file of the id log or the history stays only if it passes its check in the backup. If the source's checkpoint and
history would restore less than the earlier ones, those stay.

A tester then found that such a kept history lost a run that was damaged only in the backup. It is now copied from the node again.

**Cost.** Each run reads the whole earlier backup. A backup of a pruning node that does not start at block 1 keeps its first
checkpoint, so its restore executes every later block.

**Test.** `backup_histories::*` runs random histories of pruning, archiving, damage, restores and repeated backups, and passed 800
seeds once. `backup::a_repeated_backup_*` has the single cases.
