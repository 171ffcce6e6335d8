# Six seeds never ended

**Found by** a campaign of the simulator: seeds 204251, 233621, 253304, 255140, 285381 and 293641.

**How it showed.** A debugger showed all six in the coalition's `receive_message`.

**Cause.** To select its plan, a member counted the views up to that of an unchecked view change, and a mutated message can name any view.

**Fix.** The count stops at the number of plans.

**Cost.** None. Only the simulator and the testbed have this code.

**Test.** `roster::tests::last_term_applies_to_the_greatest_view` in `dimora-sim`, and the seeds.
