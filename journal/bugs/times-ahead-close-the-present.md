# Transfers that were dated hours ahead blocked a resumed bank

- **Found by:** a model that tested the clients, as what [an earlier fix](fast-clock-blocks-bank.md) had left.
- **How it showed:** a suspended bank passed the record limit with transfers dated 2 hours ahead. After `resume-bank` every payment got `record_limit` until 5 minutes before that time.
- **Cause:** one range covered all unrecorded creation times, so it reached from the suspension through the present.
- **Fix:** under rule version 5, a new id that is up to 24 hours ahead closes no time. The ledger keeps the latest such time, and retains each later outcome of that payer until then. A record counts for every submission that was created while it was retained, so a replay cannot pay again. Later times get a second range.
- **Tried and dropped, on paper:** the second range alone. A program that is 2 hours ahead during a suspension of a day still closes the moment of the resumption.
- **Open:** the second range closes its times when they arrive, and a range from before the upgrade stays as it is. `set-bank-key` clears both.
- **Cost:** up to 29 bytes of state for each bank that has passed the limit. Not timed: a transfer makes two more comparisons.
- **Tests:** `dates::clock_that_is_hours_ahead_does_not_block_a_resumed_bank`, and `quotas::times_that_a_suspended_bank_has_sent_ahead_do_not_close_the_present_and_no_replay_pays`. Expected to fail: `times_that_a_bank_has_sent_days_ahead_do_not_block_it_when_they_arrive`.
