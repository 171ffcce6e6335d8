# A rejected command executed at the start of an era

- **Found by:** a model that read the start of an era.
- **Symptom:** A funding that had been rejected as too early was booked. With the number 2027011001 the plan ran out of memory.
- **Cause:** The plan looked only at the next number, and the era cleared the early rejections. It then recorded every skipped number.
- **Fix:** The plan and the installation refuse a command that the base has rejected, and the plan one after `--last-command`. A record skips at most 10,000 numbers after the cluster file's last update. A command that was rejected in its turn, in a lost block, still looks like one that succeeded.
- **Not taken:** A sparse list of commands in the state. It is indexed by number, and the limit already bounds a gap at about 1 MB.
- **Cost:** None known.
- **Test:** `resume::refusals::early_command_stays_rejected_and_keeps_its_number` and `plan_accounts_for_every_number_*`.
