# A resumption rolled back the last commands without a warning

- **Found by:** a model that reviewed the plan.
- **Symptom:** A withdrawal after the last supplied file was missing from the era.
- **Cause:** No source shows that such a command has existed.
- **Fix:** The operators state `--last-command` unless f+1 current disks show it. Each number up to it needs a file or `--omit-command`. A wrong statement still loses the command.
- **Cost:** A new step in the runbook.
- **Test:** `resume::refusals::plan_accounts_for_every_number_*`.
