# Receipts of a pruned ledger cannot be renewed after a key's revocation (open)

- **Found by:** a model that tested the operators' tools on running processes.
- **Symptom:** After a resumption with `--node-key`, or restores in turn and a revocation, receipts of retained blocks neither verify nor renew.
- **Cause:** A node signs only headers that it has derived. It has none below the checkpoint that it started from, and cannot execute a pruned log again.
- **Fix:** Not attempted in code. The certificates of those blocks could have been forged by f hostile nodes and the revoked key, and a record has no field that vouches for them.
- **Test:** `disasters::pruned_sources::node_that_installs_a_pruned_base_confirms_the_headers_of_its_blocks` in `dimora-sim`, which is expected to fail.
