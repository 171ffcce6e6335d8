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
