# A key change ended the retention that `created_in_future` had promised

- **Found by:** a model that tested the fix for times that close the present, on running processes.
- **Symptom:** With an id window of under 24 hours, an id that a suspended bank had sent ahead, and paid after `set-bank-key`, paid again when its first date arrived. Release 0.3.0 paid twice too, but had not promised the retention.
- **Cause:** The key change removed all of the bank's future times, since no request under a former key executes again. But the bank can sign the same transfer anew.
- **Fix:** It opens the closed times, and keeps the minimum retention.
- **Cost:** A thief's requests can lengthen the retention of the bank's next outcomes by up to 24 hours.
- **Test:** `quotas::a_key_change_keeps_the_retention_that_created_in_future_has_promised` in `dimora-ledger`.
