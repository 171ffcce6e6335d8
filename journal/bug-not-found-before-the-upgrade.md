# A final `not_found` from before the upgrade settled

**Found by** a model that read [the fix for later reads](bug-final-not-found-settles.md). Shown in a ledger test only.

**Symptom.** Under rule version 2 and fast clocks, a payer reads `not_found` after its attempt's expiry. After the upgrade and the clocks' correction, the delayed attempt settles.

**Cause.** Version 2 recorded no read.

**Fix** (rule version 3). The ledger assumes that every attempt from before the upgrade was read at the upgrade's ledger time. If time fell under
version 2, its peak is lost, so every expiring attempt from before that fall counts as read.

**Rejected** (argued). Applying the upgrade's time to later attempts too would refuse all expiring payments for the size of the error.

**Cost.** Such an attempt can be `expired` before its expiry. That takes a clock error under version 2, and a creation time of at most 5 minutes after its fall or after the upgrade.
Slow clocks of over 5 minutes just after the upgrade look like that correction, so an attempt from the last minutes before it is not covered while they last.

**Tests.** `a_not_found_from_before_the_upgrade_stays_final`, `the_upgrade_expires_no_attempt_under_right_clocks`.
