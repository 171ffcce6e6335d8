# The status page misdescribed an outage and its end

**Found by** a model that watched the page in a browser while two of four real nodes were killed under load, and restarted.

**Symptom.** The page said "banks wait up to 238 ms" after waits of 16.7 s. Neither it nor the testbed's plot showed refusals during the outage. At the recovery it said "stalled" or "may be behind" for a second.

**Cause** (read). A node measures a wait from the request's admission, and cannot see the time in a bank's client. The plot's `refused` counts only transfers that failed as overloaded. The age of the last block includes the time without a quorum.

**Fix.** The texts name what is measured: "admitted requests wait up to", and "failed as overloaded".

**Open.** No figure has the banks' own waits or refusals in an outage. Withholding "stalled" while `is_measuring` is false would also withhold it for a core that hangs, so the verdicts are unchanged.

**Tests.** `refusals_or_a_long_wait_at_one_node_are_a_delay`. `quorum_that_has_just_returned_is_no_stall` is expected to fail.
