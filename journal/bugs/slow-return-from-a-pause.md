# A primary that resumed slowly from a pause of 3 s was replaced in the cooldown

**Found by** a model that ran `cooldown-pause-3s` on shared cores: four replacements against a limit of one (`../scenarios-on-eight-cores.md`).

**Trace.** In the simulator, the primary reads its messages 1.5 s late for a second after the pause. The pause uses 1.9 s of the 2.3 s that `lag` allows above its margin of 1 s. When the primary resumes, its lag falls from 2.9 s to 1.4 s, which is still above the margin, so the rest of the budget runs out. The quorum is fast, so no excess latency applies.

**Attempt.** The budget of `lag` in the cooldown was raised.

| budget | the slow primary | a dropped request and a stall in the cooldown (`long_waits`) |
|---|---|---|
| 2.3 s, as it is | is replaced | 4.97 s |
| 2.8 s | is replaced | not run |
| 3.3 s | stays | 5.97 s |

The change was not kept. A hostile primary gains the same second, which would break the documented limit of 3.4 s on its stalls in the cooldown.

**Test.** `scenario_limits::primary_that_resumes_slowly_from_a_pause_of_three_seconds_stays_in_the_cooldown` is expected to fail.

**Cost.** None, since nothing was kept.

**Since fixed** by [the rule table](../watchdog-rule-table.md). The test that was expected to fail passes.
