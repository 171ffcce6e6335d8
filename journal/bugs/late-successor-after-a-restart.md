# A successor that started late was replaced in the cooldown

**Found by** a model, in one run of `keep-mixed-trouble` on a saturated host. A correct primary had been replaced under `lag` at 242 s, on links that carry half the load. At 535 s all 7 nodes returned from a power loss. The primary resigned, and its successor was replaced under `no_progress`, 1.1 s from the start of its view to the next primary's first receipt. That is two replacements in 10 minutes, against P4. The first has not been traced.

**Cause.** The cooldown survives the restart: in the simulator every node that had complained restores it. But it does not lengthen the new-view timeout of 500 ms, so that hostile successors cannot each hold a request for seconds. `unreachable` waits for 2 s after a quorum returns, and this timeout does not. So the first 2f+1 nodes to start can enter the next view and end it while its primary is still starting.

The real run's report shows 5 voting nodes in the successor's view, and counts the successor as starting at most 2 s before the vote. Its receipt times imply that the view ordered a block, so that successor was probably slow and not absent. The nodes' logs were not examined, so it is an inference that the run took one of the paths below.

**Attempt.** The new-view timeout began only when those 2 s had ended. It ran in the simulator with 7 nodes and one seed. The primary resigns in every row, and the times run from the others' start to the first receipt of a later view.

| the successor | as it is | with the attempt |
|---|---|---|
| starts with the others | stays, 0.4 s | stays, 0.4 s |
| starts 1.2 s later | stays, 1.4 s | stays, 1.4 s |
| starts 1.5 or 2 s later | `no_progress`, 1.7 and 1.8 s | stays, 1.7 and 2.2 s |
| starts with the others, and takes 500 ms longer for each message | `no_progress`, 1.5 s | stays, 1.4 s |
| starts 3 s later, or stays down | `no_progress`, 1.8 s | `unreachable`, 3.2 s |

It was not kept. It only moves the limit, and gives a dead or hostile successor up to 2 s more after a quorum returns. Of the 55 existing tests that ran with it, `vetoes::successor_has_not_taken_over_although_its_base_covers_the_backlog` failed its limit of 1.2 s. No seed campaign and no real process ran with it.

**Test.** `slow_clusters::successor_that_starts_late_after_a_power_loss_stays_in_the_cooldown` is expected to fail. Its assertions hold with the attempt. `power_loss_in_the_cooldown_ends_one_view_by_resignation` is the same run without the late start, and passes.

**Since fixed** by [the rule table](../watchdog-rule-table.md). The test that was expected to fail passes.
