# A bank's fundings in one batch shared one id

- **Found by:** a model that tested the clearing house's reports on running processes.
- **Symptom:** Two fundings had one id and one `ClrSysRef`, so a bank that removes duplicates by either dropped one.
- **Cause:** Every entry of a command had its sequence number as its id.
- **Fix:** From rule version 5 on, the id's high bits count the command's earlier entries for that bank. The first keeps its id.
- **Not taken:** Adding the entry's number to the hash behind `ClrSysRef` needs no rule, but changes the reference of entries that banks have booked. Such a bank would book them again.
- **Rest:** Entries from before the upgrade keep their ids. Their sequence numbers tell them apart.
- **Cost:** A rule of version 5.
- **Test:** `batches::each_posting_of_a_bank_in_a_batch_has_its_own_id_from_version_5_on` in `dimora-ledger`.
