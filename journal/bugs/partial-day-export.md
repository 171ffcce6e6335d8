# `--day` exported a part of a day, or nothing, as if it were the whole

- **Found by:** a model that tested the clearing house's reports on running processes.
- **Symptom:** `ledger transfers --day` and `commands --day` exited with 0 on a backup from that day, on the open day, and for a date without a block.
- **Cause:** The period accepted the open day's endless range, and took any unknown date for one from before rule version 4.
- **Fix:** One function fails unless the source reaches the end of the period. That includes a past `--to` on a directory. `--allow-partial` lists the rows so far. A `--to` in the future only gets a note, since nobody expects later rows.
- **Cost:** A script that lists the open day needs the option.
- **Test:** `ledger::completeness::a_backup_refuses_a_period_that_it_has_only_in_part` and `a_date_before_a_ledger_without_business_days_is_refused` in `dimora`.
