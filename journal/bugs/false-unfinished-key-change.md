# A node that caught up reported finished key changes

- **Found by:** a model that tested the operator's tools on running processes.
- **Symptom:** `status` told the operators to revoke a key that they had revoked.
- **Cause:** The problem came from the members at the node's own height.
- **Fix:** It comes from the ledger or the proven updates, whichever is newer.
- **Cost:** None known.
- **Test:** `moves::node_that_is_behind_reports_no_finished_key_change_as_unfinished`.
