# A failed repair delayed `status --history`

**Found by** a model that tested the archive on real nodes.

**Symptom.** A node that had lacked space for awaited blocks got it and recovered, but `status --wait --history` still failed two minutes later.

**Cause.** A failed step out of turn invalidated the scrub's pass, but did not shorten the hour until the next pass.

**Fix.** Such a step skips nothing, so it no longer invalidates the pass.

**Test.** `a_failed_step_out_of_turn_does_not_invalidate_the_scrub_pass`.

**Cost.** None.
