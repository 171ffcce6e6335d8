# One flipped bit made the next backup drop its history

**Found by** a model that tested the storage fixes, by reading.

**How it showed.** A backup of a pruning node keeps history that the node has dropped. After one flipped bit in its `history`, its `checkpoint` or a run,
the next `backup create` removed the intact runs and exited with 0. In the test, a restore then served 1,832 of 4,035 entries. A lasting bad sector instead
failed every later run, although the node had the file.

**Cause.** A damaged earlier state counted as worthless. That was also why a read error could not count as damage.

**Fix.** A damaged file of the earlier backup is replaced from the source, or the run is refused. Damaged evidence is renamed. Since nothing is deleted,
a read error is now plain damage. `checkpoint` and `history` have a second copy.

**Cost.** A backup whose damaged state the node no longer has needs a new directory, as for a damaged segment. A bad sector in `manifest` does too.

**Tests.** `backup::a_kept_file_that_is_damaged_is_replaced_or_refused`, `device_errors::a_repeated_backup_*`.
