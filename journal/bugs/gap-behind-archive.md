# A gap stayed although the peers and the archive held all of it

**Found by** a model, as a lead from reading (area `operator`).

**How it showed.** A restored node asked its peers for 1,024 blocks at once. If they had pruned the first of those, it fetched
none, and never reached its own archive.

**Cause.** The range ignored where the archive's unchecked segments end.

**Fix.** It starts there.

**Cost.** None.

**Test.** `archive::a_gap_is_fetched_only_from_where_the_archive_ends`.
