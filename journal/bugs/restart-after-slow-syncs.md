# Voters that restarted after slow syncs replaced a correct primary

**Found by** a model, with real processes. All syncs took 2.1 s for 10 s, and near the end of that all nodes but the master's primary were killed for 0.4 s. b6509b0 has the bug too.

**How it showed.** The primary neither committed nor resigned, and was replaced under `lag`, also in the cooldown, against P4.

**Cause.** A voter admits a proposal that is over 5 s old only if it has recorded the announcement of it and has an excess latency. A restart loses both, so the voters refused the proposals that the slow syncs had delayed. The primary should then resign, but it delayed that by 1.5 times its own excess latency, which falls slowly.

**Fix.** The primary allows that further time only while it and f responsive peers, which could supply f+1 prepares, have run since the proposal's time. It reads their uptimes from their announcements. Beside a quorum, at least f+1 peers must announce a restart, so f hostile nodes cannot cause a resignation. What voters accept has not changed.

| four restarts in 98 s, 4 nodes, 60 transfers/s | replacements | resignations | longest wait |
|---|---|---|---|
| c74b0f0, one run | 3 | 0 | 16.6 s |
| with the fix, two runs of a debug build | 0 and 0 | 4 and 2 | 14.0 and 13.6 s |

**Cost.** The view still ends, by a resignation, which starts no cooldown. After such a restart the primary also resigns if the voters had admitted the proposal in time, and only their prepares are slow.

**Test.** `slow_clusters::voters_that_restart_after_slow_syncs_replace_no_primary`. Without the fix, each of its three cases ends under `lag`. Seeds 403000 to 405999 pass with the fix.

## Beside a hostile node

**Found by** a model, with 4 real processes. One node hid its master votes, accused and kept running, and the primary's two correct peers restarted. A correct primary was replaced in 7 of 8 runs, and two within 27 s in 3, against P4.

**Cause.** The hostile node counts among the f peers that have run since the proposal's time. So the primary keeps its allowance for a prepare that never comes, and `lag` precedes its resignation.

**Attempts.** Two other thresholds ran in the simulator, with 4 nodes and one seed. Neither was kept.

| | runs | as it is | no allowance unless 2f peers have run since the time | no allowance once f+1 responsive peers have restarted |
|---|---|---|---|---|
| the bug: up to three periods with syncs of 2.1, 2.6 or 3 s, and restarts after 8.4 or 9.4 s | 6 | 7 replacements, 3 resignations | 0 and 10 | 0 and 10 |
| one node is down, and a correct one restarts | 6 | no view ends | 2 resignations | no view ends |
| a hostile node hides its votes and accuses, and a correct one restarts | 6 | no view ends | no view ends | no view ends |
| the hostile node also restarts, together with the correct one | 6 | no view ends | 1 resignation | 1 resignation |
| these three cases with a pause of 1.5 s instead of the correct node's restart | 18 | no view ends | no view ends | no view ends |

In all rows but the first, syncs stay at 2.1, 3 or 4 s, the restart or pause comes after 6.4 or 20 s, and the run goes on for 30 s.

Both thresholds remove the replacements, but let a hostile node end a correct primary's view beside one correct node's restart, and a resignation has no cooldown. Uptimes cannot tell the two cases apart: in each, two peers announce a restart, and the third has not yet prepared.

**Fix.** The disks can tell them apart. The restarted voters complain only if the cluster is fast again, and then a third peer that had admitted the proposal would have prepared it. So once f+1 responsive peers have restarted, the primary's allowance follows the current excess latency, which is all that those voters know, instead of the worst one. On disks that stay slow nothing changes.

**Cost.** The view still ends, by a resignation. This fix was checked in the simulator only.

**Tests.** `restarts::voters_that_restart_after_slow_syncs_beside_a_hostile_node_replace_no_primary`, which was expected to fail with a limit of one replacement, and its twin for a distant node. `restarts::hostile_node_that_restarts_with_a_correct_one_on_slow_disks_ends_no_view` holds the case that rejected the two thresholds.

**Without a hostile node.** The same model showed it on real nodes with a peer that recovers from an empty disk (two replacements within 25 s, in 5 of 5 runs with syncs of 2.7 to 3 s), and with a peer whose round trip is 2 to 4 s (one replacement in 4 of 4 runs). Both count as peers that will prepare. The fix does not depend on why the third peer is late.
