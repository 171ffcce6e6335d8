# The plan dropped a command whose number an earlier era had freed

- **Found by:** a model that tested the fixes of resumptions, before their release.
- **Symptom:** The plan refused a funding that had executed, and without its file rolled it back silently.
- **Cause:** The base had rejected that number as too early, and the plan took that as final. An era of rule version 4 had freed the number since, and was lost.
- **Fix:** After a lost era's record, a file that is signed for that era counts in spite of the base's rejection. Without a file the number is missing.
- **Cost:** After a lost era of rule version 5, such a number needs `--omit-command`, since nothing shows a lost era's rules.
- **Test:** `resume::refusals::early_number_may_have_been_used_again_in_a_lost_era`.
