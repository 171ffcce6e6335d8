# A lost batch ran without its fundings, and read as executed

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** Only its registration ran. `admin submit` and `ledger commands` reported success.
- **Cause:** The cluster file holds the redacted batch, which has the whole one's digest.
- **Fix:** The plan refuses it without its file. With `--omit-command` the changes of members run, since the cluster file has them, and rule version 5 records a rejection that says so.
- **Cost:** A batch without actions on accounts needs its file too, because the redacted form hides that. Programs of 0.3.0 cannot decode the new reason.
- **Test:** `resume::refusals::batch_without_its_file_*`.
