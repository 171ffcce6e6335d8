# A second resumption executed a funding that the first had rolled back

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** 30,000.00 EUR were funded twice, once from the old file and once as signed anew.
- **Cause:** The plan accepted a signature under any era's id for any number that the base had not reached. It also merged the records of all lost eras, so a command that a later one had dropped came back.
- **Fix:** A file counts only if it is signed for the era that had its number. The newest lost record decides the numbers before it. If the base is older than that record's, the operators confirm each number with `--kept-command`.
- **Not taken:** Listing the skipped numbers in the record. Its encoding is released, and a released record would not have them.
- **Cost:** One more option after a base has been lost.
- **Test:** `resume::refusals::command_that_an_era_has_rolled_back_never_executes`, `command_that_a_later_era_has_omitted_*` and the campaign.
