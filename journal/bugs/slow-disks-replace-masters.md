# Slow disks replaced every correct primary

**Found by** a model that tested the watchdog on real processes (`watchdog`).

**How it showed.** With syncs of 450 to 900 ms on all nodes, up to 19 primaries were replaced in 200 s. At 1 s nothing settled.

**Cause.** Every limit was a fixed time. The new-view timeout followed only the backups' commits, which a slow master suspends. A checkpoint's serial syncs exceeded the disk timeout, so nodes stopped voting every 10 s. `no_progress` started no cooldown.

**Fix.** Announcements echo the receiver's uptime and state the last sync time. The latency that 2f+1 nodes meet lengthens every limit except those of P3, and the time before a resignation. Every complaint starts the cooldown. The disk timeout follows the last write.

Rejected on paper:
- The time to a node's own certificates as the measure. A stalled primary lengthens it, since acks are paced by unexecuted work, and an idle lane has no sample.
- Slowing the observation clock. The rules of P3 and the figures in evidence need real time.

A first version let the estimate fall by an eighth of the elapsed time always. A node that had been cut off was then lenient for 40 s, and a primary with a dead uplink lasted 5.5 s. It now falls that slowly only while a batch is late.

A model that tested the fix found resignations every 30 s at syncs of 1.8 s, and failed successors at 2.5 s. A slow disk's checkpoint, of three syncs, now carries no proposal, and the new-view timeout is limited only once a backup has committed in the view. At 1.8 s, two minutes then had one replacement and no resignation.

From 2.5 s on views still ended, every 45 s in the simulator, for three reasons:
- A proposal's time is chosen before its sync. It arrived backdated, so it did not count until it was prepared, and from 5 s on nobody accepted it. A primary now dates it ahead by the shorter of its last two syncs, less 1 s. One stall of the disk thus changes nothing. Letting voters accept older times was rejected on paper: it would loosen every bound on ledger time.
- The excess latency ended at 5 s. It now ends two of the observer's own syncs later.
- A backup could be two syncs ahead of a correct master, which is `request_age`. On slow disks the backups now follow the master until its proposals are late.

With syncs of 2.5 to 9 s, at 4 and 7 nodes, at most one view now ends in 350 s, by a resignation at the sudden onset, and transfers settle in about 12 syncs. A primary at 0.75x was replaced as fast as before (23 s at syncs of 2.5 s). Above 10 s a node stops voting, as it does on a stalled disk.

Real processes then showed a fourth reason, which the simulator lacked: a checkpoint takes three syncs and was due every 10 s. From syncs of 3.3 s on every group commit was one, so nothing was proposed. With syncs of over 500 ms a checkpoint is now due every 300 group commits, so the peers' statements that a node saves are that much older. Four real nodes then settled everything with syncs of 2.5, 4 and 6 s for 330 s, and only the onset of 6 s ended a view.

A *sudden* onset of slow syncs still ended views (`sudden-slow-syncs.md`).

**Still open.** A model that tested the fix saw a primary at 0.75x last 33 to 36 s at syncs of 1.2 s, against 24 to 35 s before; the simulator gives 16 s. When that was repeated, those were the times to the successor's first receipt, and the next view began after 18 to 21 s. With syncs of 2 s it began after 21 and 27 s, so slower disks will exceed the 30 s of P3.

**Cost.** 112 bytes per announcement at 13 nodes, and peer wire version 3. In a slow cluster a hostile primary can add twice the excess latency unnoticed. After a crashed primary's replacement, the cooldown's limits apply for 10 minutes.

**Tests.** `slow_clusters::slow_disks_replace_no_primary_and_no_successor`, `censoring_primary_on_slow_disks_is_replaced_once`, `disks_with_syncs_of_six_seconds_end_at_most_one_view`, `successor_on_very_slow_disks_stays_also_when_they_recover`, `liveness::limits_grow_with_the_latency_of_the_quorum_but_not_beyond_those_of_p3`.

## Open: a slow primary on syncs of over 3 s

These are simulated with 4 nodes and one seed, in seconds from the primary's first omission, outside and in the cooldown. P3 allows 30.

| syncs | first vote, at 0.6x | next view, at 0.6x | next view, at 0.79x |
|---|---|---|---|
| 3 s | 15, 16 | 20, 20 | 17, 17 |
| 4 s | 19, 20 | 26, 26 | 22, 22 |
| 6 s | 21, 28 | 32, 38 | 32, 32 |
| 9 s | 39, 40 | 56, 56 | 47, 47 |

The vote for the next view must be durable, which takes up to two syncs whatever the rule. The other three to four pass before `lag` has two proposals to compare. No fix was attempted, and it is not shown that none exists. `slow_primaries::slow_primary_is_replaced_in_time_although_every_sync_takes_six_seconds` is expected to fail.
