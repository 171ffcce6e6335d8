# A stall during a recovery stretched it to minutes

**Found by** a model that tested the core on real processes.

**How it showed.** After a stall of 130 s, a recovery on an idle cluster took 397 s instead of 15.

**Cause.** The budget for a peer's empty batches was charged at every tick, also without a quorum, when none can be ordered.

**Fix.** A node grants and charges them only while it has a quorum. The same model saw by reading that slow syncs use the budget up too, and the simulator
confirmed it at 200 ms. So a tick is charged only if the node has signed a statement in it.

**Cost.** None.

**Test.** `interrupted_recovery::long_stall_does_not_use_up_the_empty_batches_of_a_recovery`
and `slow_disks_do_not_use_up_the_empty_batches_of_a_recovery` in `dimora-sim`.
