# The plan's refusals hid or omitted faults of its inputs

- **Found by:** a model that tested the fixes of resumptions, before their release.
- **Symptom:** Beside an older source, the plan advised to roll back a backup that only needed `--accept-revoked-keys`. It took a pruned backup with damaged entries without a refusal, and ignored a supplied record that the cluster file lacked. The waiver of three damaged blocks did not mention the earlier entries.
- **Cause:** The restore's findings were dropped once any source had restored, and of a record only the key was read.
- **Fix:** A refusal of a source comes with the reason why it did not restore. Damaged entries and an unknown record are refusals. The waiver names the entries, which are still lost before a gap.
- **Not taken:** Trusting a checkpoint that leads to a later certificate. A forged one can give other outcomes and still reach the certified state.
- **Cost:** One read of a pruned source's entries.
- **Test:** `disasters::pruned_sources::damaged_entries_*` and `uncertified_checkpoint_*`, and `resume::sources::node_that_has_missed_an_era_*`.
