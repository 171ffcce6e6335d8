# A node that had missed a resumption refused the next record

- **Found by:** a model that tested the fixes of resumptions.
- **Symptom:** `resume install` exited with 1 and asked for a new plan, which gave the same base.
- **Cause:** Blocks that the earlier era had rolled back counted as later data.
- **Fix:** Such a directory counts as outdated, and is restored.
- **Cost:** None known.
- **Test:** `resume::sources::node_that_has_missed_an_era_confirms_the_next_record`.
