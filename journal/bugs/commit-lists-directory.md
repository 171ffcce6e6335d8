# The commit thread listed the data directory

**Found by** a model, reading the code (area `review`).

**How it showed.** With 500,000 files, each replacement of the journal took 1.2 s of the commit thread, and a correct master was
replaced.

**Cause.** `contains_file` listed and sorted every name, twice per replacement.

**Fix.** It opens the one name. The replacement also syncs the directory once instead of three times, since recovery copes with
any subset of its renames.

**Cost.** None.

**Test.** `device_errors::a_group_commit_lists_no_directory`, and `crash::every_crash_point_keeps_acknowledged_commits` for the
renames.
