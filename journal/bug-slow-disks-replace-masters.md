# Slow disks replaced every correct primary

**Found by** a model that tested the watchdog on real processes (`watchdog`).

**How it showed.** With syncs of 450 to 900 ms on all nodes, up to 19 primaries were replaced in 200 s. At 1 s nothing settled.

**Cause.** Every limit was a fixed time. The new-view timeout followed only the backups' commits, which a slow master suspends. A checkpoint's serial syncs exceeded the disk timeout, so nodes stopped voting every 10 s. `no_progress` started no cooldown.

**Fix.** Announcements echo the receiver's uptime and state the last sync time. The latency that 2f+1 nodes meet lengthens every limit except those of P3, and the time before a resignation. Every complaint starts the cooldown. The disk timeout follows the last write.

Rejected on paper:
- The time to a node's own certificates as the measure. A stalled primary lengthens it, since acks are paced by unexecuted work, and an idle lane has no sample.
- Slowing the observation clock. The rules of P3 and the figures in evidence need real time.

A first version let the estimate fall by an eighth of the elapsed time always. A node that had been cut off was then lenient for 40 s, and a primary with a dead uplink lasted 5.5 s. It now falls that slowly only while a batch is late.

A model that tested the fix found resignations every 30 s at syncs of 1.8 s, and failed successors at 2.5 s. A slow disk's checkpoint, of three syncs, now carries no proposal, and the new-view timeout is limited only once a backup has committed in the view. At 1.8 s, two minutes then had one replacement and no resignation. **At 2.5 s views still end**, since a proposal's time is valid for only 5 s.

**Cost.** 112 bytes per announcement at 13 nodes, and peer wire version 3. In a slow cluster a hostile primary can add twice the excess latency unnoticed. After a crashed primary's replacement, the cooldown's limits apply for 10 minutes.

**Tests.** `slow_clusters::slow_disks_replace_no_primary_and_no_successor`, `censoring_primary_on_slow_disks_is_replaced_once`, `liveness::limits_grow_with_the_latency_of_the_quorum_but_not_beyond_those_of_p3`.
