# The morning of the upgrade was in no date's export

- **Found by:** a model that tested the clearing house's reports on running processes.
- **Symptom:** After the upgrade to rule version 4, `--day` of that date no longer listed its earlier transfers and commands.
- **Cause:** Earlier blocks counted by their date in UTC only if the calendar lacked that date.
- **Fix:** The first business day includes them. A note says from which block the close counts.
- **Cost:** On that one date the rows exceed the close's `debits`, which is certified and cannot change.
- **Test:** `ledger::period::tests::each_block_around_the_upgrade_is_in_the_list_of_one_date` in `dimora`.
