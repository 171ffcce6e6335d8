# A backup without the archived blocks silenced its alert

**Found by** a model, testing the operator's tools (area `operator`).

**How it showed.** With `--archive` naming an unmounted disk, `backup create` exited with 0 and reset the age of the last backup.

**Cause.** It never read `archive-list`.

**Fix.** It refuses an archive without any listed segment, as a start does, and records no time while the backup lacks archived
blocks.

**Cost.** None.

**Test.** `archive::a_backup_notices_that_it_lacks_the_archive`.
