# A hung disk raised no alert

**Found by** a model that tested real nodes, with a disk that hung for 200 s.

**Cause.** `DimoraSlowDisk` reads a histogram of the group commits that have ended, and needs 10 minutes.

**Fix.** The gauge `commit_in_progress`, and the alert `DimoraDiskHung` for a commit that does not end.

**Cost.** One series. The alert needs at least two scrapes in 30 s, and does not cover the archive's disk.

**Tests.** `failures::hung_sync_is_exported_as_a_commit_in_progress` in `dimora-node`, and the rule's case in `deploy/alerts-test.yml`.
