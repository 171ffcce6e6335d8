# Old copies of disks proved a resumption complete

- **Found by:** a model that reviewed the plan.
- **Symptom:** With 2f+1 old copies the record said that no saved transfer is lost, although the cluster file showed later blocks.
- **Cause:** Only the sources' certificates and locks counted as signs of later blocks.
- **Fix:** So do the receipts of the cluster file's updates, and the base of its era. If no input shows a later block, old copies are the same bytes as current ones, so that case remains.
- **Cost:** None known.
- **Test:** `resume::sources::cluster_file_with_a_later_update_*`.
