# An unreadable marker allowed a second ledger

- **Found by:** a model that tested the operator's tools, as a lead. A test on running nodes then showed it.
- **Symptom:** After one start as root, `node.started` and `cluster-updates` belonged to root. The service user's node took the marker for absent, so 2f+1 such nodes on empty directories started a second ledger.
- **Cause:** Every read error counted as an absent file. The [fix for root's files](root-owned-files.md) had missed these two, which the node writes itself.
- **Fix:** Only `NotFound` means absent, and both files get the owner of their directory.
- **Cost:** None.
- **Test:** `unreadable_marker_starts_no_second_ledger` in `dimora`. `files_of_a_start_as_root_get_the_owner_of_their_directory` differs from the old behaviour only as root.
