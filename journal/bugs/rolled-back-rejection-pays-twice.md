# The advice of `verify receipt` made a bank pay twice

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** A transfer had been rejected, and paid under a new id. After a rollback the bank resent both, as advised.
- **Cause:** The advice ignored the outcome.
- **Fix:** It depends on each item's former status, and resends without a condition only what had settled. For a command it points to `ledger commands`, since the era may have repeated it.
- **Cost:** None known.
- **Test:** `resume::refusals::advice_on_a_rolled_back_receipt_*`.
