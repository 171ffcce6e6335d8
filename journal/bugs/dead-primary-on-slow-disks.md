# A dead primary was left late on slow disks

**Found by** a model that tested the fixes for slow disks (`flow3`).

**How it showed.** With syncs of 2 s the next view began 11 s after the primary was killed, and its first receipt came after 35 s. The testbed reported that the node was "still the primary" after 25 s.

**Cause.** There were three parts.

| seconds | spent on | verdict |
|---|---|---|
| 6 to 7 | `lag`, since `unreachable` waited twice the excess latency | a fault: a reconnection needs no sync. At syncs of 6 s the view outlasted P3's 20 s |
| 4 | the votes for the view | one step, of two syncs |
| 24 | entering the view, the view changes, the proposal, two rounds of votes, and the block | six steps of two syncs. Any transfer takes 22 s on those disks |

The testbed ended a term with the successor's first receipt, so it charged the last part to the dead primary.

**Fix.** The limit for a closed connection leaves out the syncs. In the simulator the view now begins after 4 s, and after 15 s at syncs of 9 s. The testbed holds the entry into the next view to the same limits as before. After that it leaves out only the time in which a quorum needs a `slow_disk`, up to 12 such syncs. A first version allowed those 12 however brief the fault was, which a model that tested it found.

**Still open.** Beside a needed node with a round trip of 6 s, the view ends after 20 s and the first receipt comes after 36 s, which the testbed reports as a violation. The detection takes two of those round trips, and each step of the takeover waits for that node. Two attempts shortened the wait of `unreachable` for a closed connection, in the simulator:

| multiple of the links' latency | view ends | first receipt | verdict |
|---|---|---|---|
| 2, as it is | 17.5 s | 35.0 s | |
| 1 | 12.7 s | 30.2 s | still late |
| 0 | 6.5 s | within 25 s | with round trips of 1 s, four absences of 1.5 s ended four views, against none. A reset connection takes up to three round trips to return, so that gives up P4 |

Neither was kept. `receipts_resume_within_25_s_of_a_kill_beside_a_round_trip_of_six_seconds` is expected to fail.

**Cost.** None known: the limit is unchanged on slow links, and a disk does not delay a handshake.

**Tests.** `slow_clusters::killed_primary_on_very_slow_disks_is_replaced_in_time`, and the testbed's `slow_syncs_excuse_a_late_first_receipt_and_no_late_view`.
