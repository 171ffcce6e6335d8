# A node signed an update from a block without a commit certificate

- **Found by:** a model that reviewed the refused submission; shown with a stale status in a node test.
- **Symptom:** A node that had executed a forged block signed the receipt of a command in it, although it signs no header of such a block.
- **Cause:** The update service followed execution, not agreement.
- **Fix:** It waits until a commit certificate covers the command's block.
- **Cost:** After a restart, an update that still lacks its receipt gets it only once the node knows a commit certificate.
- **Test:** `update_is_not_signed_on_a_status_that_predates_the_execution`.
