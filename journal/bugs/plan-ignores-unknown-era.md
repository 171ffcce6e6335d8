# A plan dropped the blocks of an era that its cluster file lacked

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** The backup held 22 blocks and a receipt proved the last. The plan chose block 2, without a warning.
- **Cause:** What did not verify was taken for forged, and forgotten.
- **Fix:** The plan refuses, by name, a source or a receipt that shows a block which the base does not keep, unless a known era has rolled it back. `--partial-source` waives that.
- **Not taken:** Refusing every unproven block. A cleanly stopped node often ends in one without a certificate, and two tests failed by chance. Blocks that hold only queries are exempt now.
- **Cost:** A hostile source can force the waiver.
- **Test:** `resume::sources::plan_refuses_blocks_and_receipts_of_an_era_*`.
