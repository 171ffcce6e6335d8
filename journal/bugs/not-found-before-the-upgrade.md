# A final `not_found` from before the upgrade settled

**Found by** a model that read [the fix for later reads](final-not-found-settles.md). First shown in ledger tests.

**Symptom.** Under rule version 2, a payer reads `not_found` after its attempt's expiry. After the upgrade ledger time falls, because fast clocks are corrected or right ones become slow. The delayed attempt settles.

**Cause.** Version 2 recorded no read.

**Fix** (rule version 3). The ledger assumes that every attempt was read at the upgrade's ledger time. That ends after two id windows of running time: time can fall below the upgrade only in the first, and an error that lasts the second is confirmed.
If time fell under version 2, its peak is lost, so every expiring attempt from before that fall counts as read.

**Tried and dropped.** The first fix exempted an attempt that was created over 5 minutes after the upgrade, by the present clocks. Clocks that were 10 minutes slow then let a read attempt settle.
An outage with later slow clocks gives the same stamps and the same attempt as corrected fast clocks, so no rule serves both. The side that never pays twice wins.
A model that tested this found the cost below although the clocks had been corrected before the upgrade, with the nodes stopped. So the exemption came back for a fall in the first block of version 3.
The next model paid twice through it on real nodes, 5 of 5 times, with a bank whose clock had been fast too. It was taken out again.

**Cost.** If the last block of version 2 was ahead, a new transfer with `expires_at` is `expired` until time is back at the upgrade's, for at most those two windows. Transfers without an expiry are paid.
An expiring attempt from up to 5 minutes after a fall under version 2 can be `expired` early too.

**Open.** If time fell under version 2 and is still below its peak, neither the read nor the peak is known. An attempt that is dated over 5 minutes after that fall settles, as it did under version 2.

**Tests.** `a_not_found_from_before_the_upgrade_stays_final`, `a_not_found_from_before_the_upgrade_stays_final_under_slow_clocks`, `a_not_found_stays_final_if_time_falls_in_the_first_block_of_the_upgrade`, `the_upgrade_expires_no_attempt_under_right_clocks`, `early_expiry_after_an_upgrade_under_fast_clocks_ends`.
Expected to fail: `a_not_found_stays_final_if_the_clocks_are_slow_at_the_upgrade`, `an_expiring_attempt_settles_after_an_upgrade_under_fast_clocks`.
