# After a key's revocation, a pruned ledger's backup could not resume it

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Every plan failed, also with `--accept-revoked-keys`.
- **Cause:** The option did not reach the restore, which needs a certificate for a checkpoint without block 1.
- **Fix:** With the option the restore takes the checkpoint, and execution compares it with the certificates. The base then has its checkpoint at the last block, which the record proves to each installation.
- **Cost:** None known.
- **Test:** `disasters::pruned_sources::pruned_source_from_before_a_revocation_*`.
