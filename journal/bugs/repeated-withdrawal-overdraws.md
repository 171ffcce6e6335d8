# A repeated withdrawal left a negative balance unannounced

- **Found by:** a model that compared the documents' promises.
- **Symptom:** The credits that had covered a lost withdrawal were rolled back, and the withdrawal ran.
- **Cause:** Lost withdrawals need no cover, because their money has left.
- **Fix:** The plan refuses one without cover, and names the bank and the amount. Only `--allow-overdraft` makes the balance negative.
- **Not taken:** Always dropping it. The bank could then spend money that was paid out.
- **Cost:** None known.
- **Test:** `resume::refusals::withdrawal_without_cover_*`.
