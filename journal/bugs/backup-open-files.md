# `backup create` ran out of open files

**Found by** models, in the areas `operator` and `review`.

**How it showed.** After about 900 views it failed for good with "Too many open files".

**Cause.** It opened every evidence file at once, under the soft limit of 1,024.

**Fix.** It copies them one at a time. `backup` and `verify ledger` raise the limit, for the files of a large id log.

**Cost.** None.

**Test.** `backup::a_backup_opens_the_evidence_one_file_at_a_time`.
