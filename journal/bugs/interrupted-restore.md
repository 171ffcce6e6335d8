# A killed restore read as finished

**Found by** a model, testing the operator's tools (area `operator`).

**How it showed.** After SIGKILL just behind the commit record, the repeat said `must be empty`. The marker was still
`staged-recovering`, so the guide's journal step did not remove it, and the stall went on.

**Cause.** The restore refused the target before it finished the earlier commit.

**Fix.** It finishes that commit first.

**Cost.** None.

**Test.** `restore::a_repeated_restore_refuses_only_a_finished_target`.
