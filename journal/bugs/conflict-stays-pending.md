# A conflict says `pending` for good (open)

- **Found by:** a model that tested the clients on running processes.
- **Symptom:** An instant pacs.008 without a UETR is resent under a new `MsgId`, and gets `similar_id` with `first_status` `pending`. That stays after the first transfer has been rejected. It errs towards not paying.
- **Cause:** The conflict's record keeps the guard's status of that moment.
- **Fix:** Only the message changed, to "was pending". The gateway cannot tell a released guard from an expired one, so the record must name its guard, which needs a ledger rule.
- **Test:** `conflict_with_a_pending_transfer_follows_its_rejection` in `dimora`, which is expected to fail.
