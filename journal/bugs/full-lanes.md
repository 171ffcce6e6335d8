# Hostile lanes kept a starved host's capacity, and correct nodes refused their banks instead

**Found by** models that ran the cluster on separate machines, and on one busy host. It was traced with four nodes on one core, one of which fills its lane, at 1,500 requests/s.

**How it showed.** Banks waited 8 to 29 s (7 runs), against 4.0 to 8.6 s on b6509b0 (4 runs). The hostile lane had 60,000 to 130,000 transfers/s executed throughout.

**Causes.**

- The rate limit never converged. Large batches make the delay alternate, and with little other load the limit fell by a tenth per bad period, and only if the delay was not falling. One good period added a quarter.
- New with the fixes for overload: one late turn of a session refused its bank. The hostile lane caused those pauses, and the refusals closed the windows of the busiest correct banks.
- Without a queue there was no limit at all.

**Fix.** The limit falls by up to half at any load, unless the delay has halved. It grows by an eighth, after two good periods, and to at most 131,072 operations/s. A session is behind only after two late turns in a row.

| attempt | longest wait, s |
|---|---|
| only the two turns | 10.5 |
| only the decrease by half and the two good periods | 5.5 |
| both, and a decrease unless the delay has halved, with a slow start | 4.1, 5.0 |
| **the fix** | 3.4, 3.6, 3.9, 5.2 |
| not kept: also a slow start, from 16,384 or 32,768 by doubling | 4.2, 4.2, 4.4 |

**Cost.** Up to f lanes carry at most 131,072 operations/s each while the others are idle. One bank's 100,000 transfers/s settle as before. One bank that offers twice the capacity got 0 and 9% less (two pairs), and 7% less with syncs of 120 ms (one pair).

**What remains.** With 13 nodes on 8 busy cores at 4,000 requests/s, the longest wait was 4.9 and 5.9 s, against 11.9 s before and 4.5 s on b6509b0; two drafts had one run each of over 10 s. There the limit is near its minimum, and the host is still full.
The longest waits come in the first seconds, and by their pattern are those of banks that must leave a hostile entry node while receipts take a second.
The dispatcher's model confirms that pattern: while receipts are late, the client takes a censor for a correct node with a longer queue (`estimate_queue_difference`), and at first moves only its samples. Two attempts lowered that estimate, and neither was kept. Neither ran on real processes.

| factor of the estimate | longest wait, s, at a latency of 0.7, 1 and 1.5 s | verdict |
|---|---|---|
| 2, as it is | 2.4, 3.3, 5.9 | `censoring_entry_node_in_a_slow_cluster_delays_a_bank_at_most_4200_ms` is expected to fail |
| 1 | 1.7, 3.3, 4.8 | still over the limit |
| 0 | 1.7, 2.3, 3.3 | a slow cluster of correct nodes gets 1,040 resends for 1,000 requests, against under 100. A busy machine settles 58 of 200 requests, against 110 |

Simulated banks that resend every request still double the load, and wait 9 to 14 s on six seeds, against 3 to 15 s before (`hostile_lanes_that_fill_the_disks_delay_no_resending_bank_beyond_the_bound`, expected to fail).

**Tests.** `recurring_queue_beside_little_other_load_lowers_the_limit_to_its_minimum`, `f_lanes_have_a_greatest_rate_without_any_queue`, `session_is_behind_only_after_two_late_turns_in_a_row`
and `hostile_lanes_store_no_more_than_the_window_of_their_bank`.
