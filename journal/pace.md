# The pace of batches, acks and proposals

## Problem

At 2,500 transfers/s the nodes used 9.6 cores and sent up to 38 Mbit/s, against targets of 2.5 and 8. The profile was flat: a quarter of the
core thread was the kernel, mostly context switches, and no function of ours had over 3%. What was constant was the count of events: about 290 group commits and 97 blocks
per node and second, whatever the load. At 40,000/s a trace showed that each of six hops also waited for the links' 5 ms frame clock.

All figures are from a 32-processor virtual machine without AVX-512, in runs of 10 s. Options were switches in one binary, and ran next to each other. Runs in which
other tenants took the host are left out; they had a p99 of up to 11 s under any option.

## At 2,500/s

| option | p50 / p99, ms | cores | Mbit/s, mean and busiest node | runs |
|---|---|---|---|---|
| fixed intervals of 5 and 10 ms | 212 / 249 | 9.6 | –, 38 | 1 |
| intervals up to 20 and 40 ms | 234 / 267 | 5.9 | –, 23 | 1 |
| **and no frame clock** | 230 / 263 | 5.3 to 5.5 | 15.5, 24 to 26 | 3 |
| and wake-ups every 1 ms | 234 / 265 | 5.3 | 15.1, 24 | 1 |
| and wake-ups every 2 ms, signature rounds every 10 ms | 243 / 277 | 4.2 | 14.9, 23 | 1 |
| and intervals up to 40 and 80 ms | 282 / **333** | 3.3 | 10.9, 20 | 1 |

The last breaks the limit of 300 ms and still misses both targets. Slower wake-ups were not adopted: they cost the peak load the same 10 ms, unless a second
mechanism passes the pace to four threads.

A node's 15.4 Mbit/s are 7.8 of vote vectors, 3.9 of batches, 1.3 of announcements, 1.2 of other peer messages and 1.2 of receipts. The busiest node sends its
large banks' requests to 12 peers, which takes about 13 Mbit/s alone.

**Deltas.** A prototype counted the bytes in which each vote vector differs from the one before: 3.0 Mbit/s instead of 7.8. It was not built further. Over QUIC a delta
against the previous vector waits for every lost packet before it, which separate streams exist to avoid. A base that the peer has acknowledged is a round trip
old, and by then every digest has changed.

## At 40,000/s

| option | p50 / p99, ms | cores | runs |
|---|---|---|---|
| fixed intervals, frame clock | 231 / 257; 246 / 327; 260 / 330 | 18.0 to 18.9 | 3; the last two were the first on their machine |
| frame clock of 2 ms | 229 / 256 | 18.4 | 1 |
| no frame clock | 224–227 / 251–258; once 242 / 276 | 18.6 to 18.9 | 4 |
| and no lock of a backup in the journal (unsafe prototype) | 225 / 253 | 18.8 | 1 |
| **no frame clock, intervals times 1.6** | 223–227 / 252–263; in disturbed runs up to 273 / 341 | 16.8 to 17.2 | 4 |
| the choice with the best-connected region first in the cluster file | 221 / 247 | 16.5 | 1 |
| fixed intervals, TCP | 215 / 235 | 17.4 | 1 |
| the choice over TCP | 220 / 252 | 14.7 | 1 |
| the choice with QUIC's window floor at 120 Mbit/s instead of 30 | 230 / 260–263 | 16.8 to 17.1 | 2 |
| intervals times 2.2, wake-ups every 1 ms | 234 / 267 | 14.3 | 1 |

The backups' locks were 69% of the journal's bytes and none of the time, so the redesign that would make it safe to drop them was not built. The order of the cluster file
is the operators' choice and needs no code.

## The rule

The slowdown is 12 MiB/s over the bytes that all lanes have stored in the last 200 ms, from 1 to 4. Proposals are also at most two thirds of a quorum's ping apart, so a
cluster on one host never slows down. A recovery counts proposals, and ends the slowdown.

**A wrong turn.** The first bound was the admission baseline. That later came to include three of the intervals, so the slowdown fed itself, and a loopback cluster
made 56 blocks/s with a p50 of 59 ms instead of 91 and 47. A simulated test now covers both networks.

The simulator's scripted tests first kept the fixed intervals, and half of the seeds slow down. With the slowdown forced on,
seven scripted tests failed. Four of them count blocks or wait for a fixed number of milliseconds, by their assertions. `lowered_share_does_not_make_a_request_wait_for_two_primaries`,
`resend_is_ordered_although_a_hostile_owner_abandons_its_certified_batch` and `fast_clock_beside_f_hostile_claims_is_named_and_stalls_the_ledger_until_it_is_set` were not traced. In the last,
three requests waited over 5 s while every correct lane flowed.

## The scripted tests at the production pace

The scripted tests now run with the slowdown. Those three passed unchanged by then; which change cured them is unknown. Six others failed:

- `flipped_bit_in_the_last_journal_commit_is_reported_and_changes_no_answer` showed a bug. A node answered a recovery request without the requester's newest vote vector if that still
  waited for its signature check, so the requester missed its loss. The slowdown lengthens that wait. A node now checks the waiting vote vectors first, and that change alone makes the failing seed pass.
- Five count blocks or sample fixed milliseconds, in `catch_up.rs`, `catch_up_speed.rs`, `evidence_after_power_loss.rs`, `rejoining.rs` and `repair_traffic.rs`. They keep their conditions through `with_full_pace`,
  which is production's pace under a high load. So do the watchdog's study and the search for coalitions.

`hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound` passed with the slowdown, until the rate limit, the credit and the client changed as well. A request then waited over 4.2 s.
The cause was [the share of execution](lane-share.md).
