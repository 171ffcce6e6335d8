# A conflict said `pending` for good

- **Found by:** a model that tested the clients on running processes.
- **Symptom:** An instant pacs.008 without a UETR is resent under a new `MsgId`, and gets `similar_id` with `first_status` `pending`. That stays after the first transfer has been rejected. It errs towards not paying.
- **Cause:** The conflict's record keeps the guard's status of that moment.
- **Fix:** From rule version 5 on, the record names its guard in place of a fingerprint, which it never needs, and the rejection that makes a guard void is kept in a record of its own. A repeat or a read gives the record and its marker the guard's outcome. The conflict itself never executes.
- **Dropped:** Recording no outcome while the guard is pending: a replay would then pay after the rejection. Asking the guards of the repeat: a read by id has none. Following the guard for as long as the record lasts: a settled guard can end, and a later transfer can write it and fail, which would read as "neither has moved money".
- **A fault in the first fix:** It kept that rejection in the void guard. A model that tested it let an unrelated payment write the guard again, and the conflict then read `settled`. The reference model had the same rule. `a_pending_conflict_takes_no_outcome_from_a_later_writer_of_its_released_guard` shows it.
- **Left:** A conflict stays `pending` if its guard was written and released in one block, and later settles. A conflict that nobody asks about within an id window of its last `pending` keeps that status, as does one from rule version 4.
- **Cost:** One comparison per transfer, one record when the status changes, and one for each guard that becomes void.
- **Tests:** `conflict_with_a_pending_transfer_follows_its_rejection` in `dimora`; `a_pending_conflict_takes_the_outcome_of_its_guard_and_never_pays`, `a_conflict_that_outlasts_a_settled_guard_never_reads_as_rejected` and the model's properties in `dimora-ledger`.
