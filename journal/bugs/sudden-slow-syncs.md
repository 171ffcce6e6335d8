# Each sudden onset of slow syncs could end a view

**Found by** a model that tested the fix for slow disks on real processes (`flow2`).

**How it showed.** With syncs of 5 s for 14 s in every 22 s, five primaries resigned in 160 s. At 2 to 4.5 s there were single replacements under `request_age`. With a master 150 ms farther away than a backup's primary, the simulator had one at most onsets.

| cause | fix |
|---|---|
| The proposal in flight was dated for a fast disk, and was stale when it left. | The primary's announcements already carry its digest, which proves when the time and the cut were chosen. A voter judges the age at that moment, for up to the excess latency. Such a proposal still counts for the watchdog only once it is prepared. |
| The primary resigned after two syncs, and its prepares take three. | It waits 1.5 times the excess latency. |
| A backup was a vote ahead at the onset, and that vote then took seconds. No suspension of votes can prevent that. | While the backups follow the master on slow disks, the rules of P3 count what the node has accepted as ordered. A batch that the primary omits is timed as before. |
| The excess latency and the backups went by the last two completed syncs. | They also go by the one in progress. |
| A slow write of blocks alone was not measured, so a checkpoint of three syncs followed it. | It is measured. |

A first version also remembered a single slow sync. A model that tested it found that one sync of 3 s in every 8 s then kept the backups behind a primary at 0.7x, which lasted 32 to 40 s instead of 8 to 16 s. Only two slow syncs in a row are remembered now (`slow_primary_is_replaced_in_time_between_single_slow_syncs`).

The next tester did the same with a pair of such syncs in every 12 s, and a primary at 0.75x lasted 53 s. The cause was the memory itself, which fell by an eighth of the elapsed time. It now falls by twice that time, so it ends within one sync: 14 s on real nodes, and 9 and 25 s with two other patterns (one run each). Falling by the elapsed time still gave 49 s with a pair in every 9 s, and no memory at all replaced correct primaries in two simulated tests. The test is `slow_primary_is_replaced_in_time_between_pairs_of_slow_syncs`.
A third tester found no second replacement of a correct primary in 59 runs. **With a pair in every 8 s, a primary at 0.6x still lasts 30 to 39 s**, against 31 s on ccf2179, and a test is expected to fail on a pair in every 7 s; the simulator meets the limit at 8 s.

An earlier attempt made only the fourth change, and gained nothing in 150 onsets. Admitting older times without the digest was rejected on paper, since a primary could then backdate a new cut. So was sending a proposal before its sync: a crash could make a correct primary contradict it.

**Result.** Real nodes kept their master through 7 onsets each of 2.5, 4 and 5 s. In the simulator no view ended in 512 onsets of 1.4 to 9 s at 4 nodes, against 27 views in 96 onsets of 3.5 to 9 s before.

**Cost.** Up to one window of digests per node. In a slow cluster a block can be committed up to the excess latency later than before, relative to its time. A primary that stays has dated its proposals ahead when the disks recover, so with syncs of 6 s that came and went a bank waited 43 s, against 30 s with six resignations. A primary that has not proposed a batch when its own slow sync begins can still be replaced, as P3 demands (`onset-before-a-proposal.md`).

**Tests.** In `slow_clusters`: `syncs_that_suddenly_take_six_seconds_end_at_most_one_view`, `syncs_that_turn_slow_while_a_backup_is_ahead_end_no_view`. Two more check that a hostile primary gains nothing: `silent_primary_is_replaced_in_time_although_the_disks_turn_slow`, `primary_that_only_announces_its_proposals_on_slow_disks_is_replaced`.

**Since fixed** by [the rule table](../watchdog-rule-table.md). The test that was expected to fail passes.
