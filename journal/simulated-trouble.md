# Ordinary trouble in the simulator

## Problem

On separate machines, a full link, a distant node or an overload made banks wait 30 to 100 s, and no seed had shown it. The simulator had
its own small banks, unlimited uplinks and free processor time, so delay never turned into resends that cost anything.

## Decision

The simulator drives the production dispatcher and bank service. Peers and banks share each node's link, each connection has a congestion
window under loss, and messages, signatures, execution and syncs take time. To keep a case at 40,000 requests/s affordable, 60 banks
stand for 2,400 and each request costs 40 times its bytes and processor time. Batches and votes are four times rarer and larger, except where a
case limits p99 to less than 600 ms.

Random seeds stay cheap: with the old flow control, seeds 0 to 999 took 254 s of processor time, which is 7 core-hours per 100,000, and none failed.

## The old flow control

`dimora-sim trouble --transport tcp`, seed 1, one run each, with this simulator applied to commit `97d0b1d`. The client still has its separate
detectors and the node its separate admission limits. The fetcher with bounded responses is already in. **31 of 38 cases miss a limit.**
A run ends 20 s after its trouble, and an attempt times out after 10 s, so the long waits are lower bounds.

| case | goodput/s | longest wait, s | p99 of attempts, ms | duplicates, % | replacements | normal after, s | missed limits |
|---|---|---|---|---|---|---|---|
| `banks-cut-off` | 0 | 40.22 | 10,044 | 22.1 | 0 | > 18 | duplicates, recovery, wait |
| `batched-150-percent` | 57,936 | 10.03 | 10,048 | 25.2 | 0 | > 18 | duplicates, goodput, p99, recovery, small_bank_errors |
| `batched-150-percent-retried` | 57,936 | 29.38 | 10,048 | 26.6 | 0 | > 18 | duplicates, goodput, p99, recovery, small_bank_errors |
| `batched-300-percent` | 127,664 | 10.04 | 10,049 | 22.4 | 0 | > 18 | duplicates, goodput, p99, recovery, small_bank_errors |
| `batched-300-percent-retried` | 127,664 | 29.66 | 10,049 | 22.2 | 0 | > 18 | duplicates, goodput, p99, recovery, small_bank_errors |
| `colluding-entries` | 39,273 | 0.95 | 757 | 0.0 | 0 | 0.0 | none |
| `flapping-partition` | 31,784 | 39.23 | 10,026 | 32.8 | 0 | > 18 | duplicates, recovery, wait |
| `four-down-distant-fifth` | 25,244 | 29.49 | 10,046 | 23.2 | 0 | > 18 | duplicates, goodput, recovery, wait |
| `four-down-narrow-fifth` | 39,303 | 0.72 | 449 | 0.2 | 0 | 1.8 | none |
| `four-down-starved-fifth` | 39,553 | 0.71 | 376 | 0.2 | 0 | 1.8 | none |
| `four-hostile-slow-fifth` | 6,787 | 49.84 | 10,049 | 19.0 | 0 | > 18 | duplicates, goodput, recovery, wait |
| `full-links` | 13,887 | 10.03 | 10,044 | 28.0 | 1 | > 18 | duplicates, goodput, recovery, replacements |
| `full-links-80` | 5,550 | 10.04 | 10,048 | 22.3 | 1 | 14.1 | duplicates, goodput, recovery, replacements |
| `hostile-entry` | 39,460 | 0.82 | 614 | 0.7 | 0 | 0.0 | none |
| `long-round-trips` | 39,953 | 0.75 | 717 | 43.2 | 0 | 0.0 | duplicates |
| `loss-empty-disk` | 18,433 | 5.73 | 5,288 | 10.9 | 0 | 3.3 | duplicates, goodput, recovery, wait |
| `loss-master-site` | 38,233 | 3.84 | 2,810 | 20.2 | 1 | 0.3 | duplicates, p99, replacements, wait |
| `loss-one-per-mille` | 38,227 | 0.69 | 548 | 2.1 | 0 | 0.2 | duplicates, p99 |
| `loss-one-percent` | 10,573 | 7.12 | 6,228 | 10.8 | 0 | 4.5 | duplicates, goodput, p99, recovery, wait |
| `loss-reordering` | 9,380 | 7.07 | 6,751 | 12.6 | 0 | 4.8 | duplicates, goodput, p99, recovery, wait |
| `loss-three-percent` | 1,507 | 9.63 | 7,716 | 17.4 | 1 | 7.1 | duplicates, goodput, p99, recovery, replacements, wait |
| `master-cut-off` | 39,607 | 1.83 | 1,676 | 2.1 | 1 | 0.0 | duplicates |
| `master-frozen` | 39,693 | 1.90 | 1,674 | 1.3 | 1 | 0.0 | wait |
| `master-frozen-in-cooldown` | 39,973 | 3.99 | 3,827 | 3.2 | 2 | 0.0 | duplicates |
| `master-without-power` | 39,253 | 1.87 | 1,675 | 1.4 | 1 | 0.0 | none |
| `narrow-empty-disk` | 33,826 | 18.80 | 10,038 | 18.5 | 0 | > 18 | duplicates, goodput, recovery, wait |
| `narrow-kill` | 33,876 | 18.27 | 10,041 | 18.2 | 2 | > 18 | duplicates, goodput, recovery, replacements, wait |
| `narrow-pause` | 34,760 | 11.97 | 9,764 | 18.1 | 0 | > 18 | duplicates, goodput, recovery, wait |
| `narrow-rolling-restart` | 31,882 | 34.29 | 10,046 | 23.4 | 1 | > 18 | duplicates, goodput, recovery, replacements, wait |
| `narrow-site` | 39,737 | 0.41 | 306 | 0.0 | 0 | 0.0 | none |
| `narrow-steady` | 34,488 | 13.53 | 6,420 | 18.7 | 0 | > 18 | duplicates, goodput, recovery, wait |
| `one-bank-bulk` | 37,353 | 2.32 | 1,099 | 20.7 | 0 | 11.1 | duplicates, goodput, p99, recovery |
| `random-stalls` | 39,493 | 1.06 | 762 | 4.8 | 0 | 0.3 | duplicates |
| `single-150-percent` | 16,052 | 10.04 | 10,048 | 17.2 | 0 | 16.0 | duplicates, goodput, p99, recovery, small_bank_errors |
| `single-150-percent-retried` | 16,052 | 25.75 | 10,048 | 26.0 | 0 | > 18 | duplicates, goodput, p99, recovery, small_bank_errors |
| `single-300-percent` | 16,192 | 10.04 | 10,049 | 22.8 | 0 | > 18 | duplicates, goodput, p99, recovery, small_bank_errors |
| `single-300-percent-retried` | 16,192 | 29.62 | 10,049 | 26.8 | 0 | > 18 | duplicates, goodput, p99, recovery, small_bank_errors |
| `steady` | 38,656 | 0.28 | 263 | 0.0 | 0 | 0.0 | none |

Every collapse has 10% to 33% duplicates in correct lanes. A healthy master is replaced on full links and under loss, as on real machines.

## Where the model differs from real machines

These differences are not traced. A pass of these cases says little, and the testbed's scenarios decide.

- `narrow-steady` collapses with no fault at all, while real machines carry the load at 150 Mbit/s until a pause. The busiest simulated uplink
  needs over 131 Mbit/s. So the other cases at 150 Mbit/s do not isolate their own fault.
- `narrow-site`, `four-down-narrow-fifth`, `four-down-starved-fifth` and `colluding-entries` pass, and failed on real machines.
- The loss of the master costs 1.8 to 1.9 s, against 2.5 to 3.2 s.
- An empty disk catches up in 2.2 s, but it lacks only 10 s of blocks.

## Scripted tests that the real client changed

- Two tests of repair traffic fill one lane with 1.6 million transfers/s. The bank service stops that at 0.7 MB, so their load now also goes
  straight to the core (`Load::injected_node`). Wrong guess: that the rate limit stopped it; it was the byte window.
- `Misserve` sent its unsolicited responses under the next fetch ids. Those ids can go to the same node, and a wrong response to one is
  rightly counted as invalid. It now uses the preceding ids that it has not received.

## The first run with credit and lookups

With commit `3be31ae` and `--transport quic`, all loss cases and `narrow-steady` pass. Both changed at once, so this does not separate their gains.
`banks-cut-off` (40 s), `flapping-partition` (27 s), `four-hostile-slow-fifth` (19 s) and all overload cases still miss by far, and both
`full-links` cases replace a healthy master. The service's window is not divided by the scale of 40, which may cause some of that.

Three scripted tests failed with this client. Each made correct nodes silently drop every resend, which modelled the old client. The two
tests in `full_lanes.rs` lose that filter. In `resend_is_ordered_although_a_hostile_owner_abandons_its_certified_batch` the client now resends
after the abandonment, so one correct node admits that resend. Their limits, loads and seeds are unchanged.

`hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound` still failed: one bank was refused again and again, and waited over 4.2 s.

## Why the window starves beside full lanes

Hostile lanes fill the disks' queue and never back off. A correct node reads that delay as its own queue and drains six times, from a window of 469 to
the floor of 16. Wrong guess: that the unscaled idle window caused it. Dividing that by the scale fixes neither the test, nor `banks-cut-off`, nor
`single-150-percent`. A floor of 128 passes the test, but only because the test's load is 1/50 of the real one.

The window now always passes half the busiest lane's rate, up to the rate that the core grants every lane (`fair_share.rs`). An unconditional floor at
that rate was not built: 13 lanes would admit 53,000 single requests/s on any link. One run each, with `--transport quic`:

| case | before | after |
|---|---|---|
| the test, longest wait | over 4.2 s | 3.2 s |
| the test with seeds 2 to 6 | not run | 3.4, **over 4.2**, 3.8, 3.4 and 2.9 s |
| `flapping-partition`, longest wait | 12.4 s | 9.5 s |
| `four-down-distant-fifth` | 2.8 s | 1.9 s |
| `four-hostile-slow-fifth` | 22.7 s | 15.1 s |
| `one-bank-bulk` | 2.4 s | 1.9 s |
| `narrow-kill` | 1.4 s | **2.0 s** |
| `batched-150-percent`, goodput/s | 100,100 | 107,100 |
| `full-links` | 18,600 | **17,900** |
| `full-links-80` | 9,000 | **7,100** |

So the floor reduces the starvation but does not remove it, and it costs goodput on full links.

With the floor, the test in `held_lanes.rs` counted 2 requests that waited for two primaries, while its filter still dropped every resend. Without
that filter it counts 7 with no floor, and none with a floor of a third, a half or three quarters.

## The bound on waits after healing

Random seeds also draw stalls, link limits, packet loss and the transport, and charge processor time and syncs. Each request that is pending when the
faults heal must get its receipt within 15 s: 8 s for a message that a fault has delayed, 5.8 s for hostile primaries, and a margin.

Of seeds 0 to 1999 the median wait was 0.58 s and the 99th percentile 7.5 s. Eight seeds exceeded 15 s, all with a lane budget of 10 to 16 KB.

| change, for those eight seeds | still fail |
|---|---|
| a pending table 100 times as large | 5 |
| a window floor of 256; of 1,024 | 4; 3 |
| a lane budget of 8 MiB | 1 |
| that budget and a floor of 256 | 0 |

So the main cause is a capacity that the seed itself has reduced, and the window's floor adds to it. Seeds with a small budget keep the bound of 60 s.

Seeds 0 to 3999 then took 1,312 s of processor time on commit `b8205ce`, which is 9.1 core-hours per 100,000. Two failed:

- **1556**, `Progress`. Two formerly hostile nodes of seven restart on empty disks. One votes, but its own lane stays in recovery for 60 s. The first guess was
  the floors. In fact the node had signed a mutated vote vector with the sequence number 2^64 - 1. Its later ones saturated at that number, so every peer ignored
  them, its request for a new epoch included. Rejecting high numbers does not help: a hostile node signs the highest that is allowed. Now a vote vector with the greatest
  number replaces any other. Such a number cannot show that a disk is current, so each start of that node counts as a loss of data.
- **3937**, `Wait`, a fault of the simulator. Packet loss met a link delay of 3 s. The loss model fixes a message's times when it is sent, from the round trip of that
  moment, so a retransmission took 16.8 s although the faults had healed. A real node replaces a control connection after 4 s of silence. The model now follows a
  round trip up to 1 s, and delays a message by at most 4.5 s. Drawing each retransmission at its own time would be exact, but needs a queue per ordered stream.

Both seeds pass on commit c32f5fa with only these two changes. Seeds 0 to 4999 had no other failure there.
