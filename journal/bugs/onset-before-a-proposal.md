# An onset of slow syncs replaced a correct primary that had yet to propose

**Found by** a model, by reading. Another reproduced it with a primary that receives its messages 150 ms late, so that a backup has committed a batch which the master has not proposed when all disks turn slow.

**How it showed.** Correct primaries were replaced under `request_age`, also in the cooldown, against P4.

**Cause.** The proposal should leave after two syncs: the one in progress and its own. It took three, for two reasons.

| the sync in between carried no proposal, because | fix |
|---|---|
| blocks are written at once, while messages wait for a few milliseconds after the last group commit | after a group commit of over 500 ms, a write of blocks takes the waiting messages along |
| a sync of over 2 s sets the role to `catching_up`, and only the next tick restored it | the end of such a sync makes the tick due |

No rule of the watchdog has changed. The table counts the correct primaries that were replaced in five onsets at 4 nodes, with one run per cell. The real nodes had 100 transfers/s, and a debug build after the fix.

| syncs | where | before | after |
|---|---|---|---|
| 1.8 s | real processes | 2 | 0 |
| 2.6 s | real processes | 5 | 0 |
| 1.8 s | simulator | 3 | 0 |
| 2.8 s | simulator | 3 | 0 |
| 3 s | simulator | 4 | 4 |

**Cost.** On a slow disk, a group commit with blocks skips the pacing of congested links. The replacement of a silent primary at an onset takes as long as before.

**Still open.** From syncs of 3 s on, two of them exceed the 5 s after which P3 demands a replacement. Two attempts relaxed `request_age`, and neither was kept, since a hostile primary gains as much:

| `request_age` waits for | correct primaries | a silent primary, at syncs of 4 s |
|---|---|---|
| 5 s, as it is | are replaced | lasts 12.6 s |
| 1 s and two syncs | stay at lasting syncs of 3 to 6 s, and are replaced if just two syncs are slow | 16.6 s |
| 1 s and four syncs, without the fix above | stay, unless just two syncs take 6 s | 24.6 s, which fails `silent_primary_is_replaced_in_time_although_the_disks_turn_slow` |

**Tests.** In `slow_clusters`: `syncs_that_turn_slow_before_a_proposal_end_no_view` and `disks_that_stall_before_a_proposal_end_no_view`. `syncs_that_suddenly_take_four_seconds_before_a_proposal_end_no_view` is expected to fail.

**Since fixed** by [the rule table](../watchdog-rule-table.md). The test that was expected to fail passes.
