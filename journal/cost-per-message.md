# What 13 nodes spend per message

## Problem

Thirteen nodes took 5.4 cores at 2,500 requests/s and 12 at 40,000/s, against targets of 4.5 and 8. `fewer-votes.md` had found a flat profile.

## Method

Thirteen nodes do not fit on 4 cores, and a saturated cluster batches by itself, which hides the cost of a wake-up. So a preloaded library slowed every clock and timeout of the
testbed and the nodes by a factor of 4 to 14. The counts per simulated second are then those of a large host, and the latency is that of waits alone. Two builds ran at the same time on the same 4 cores, so that other
tenants affected both alike. The build had no AVX-512 and its data was in memory. Caches are colder than on a large host, so these runs give ratios, not totals.

Shares of the nodes' processor time before the changes, with the rates per node at 2,500/s:

| item | per second | 2,500/s | 40,000/s | 160,000/s |
|---|---|---|---|---|
| the banks' signatures | 250 rounds | 9% | 26% | 34% |
| the peers' signatures | 1,700 statements, 200 proposals, 50 sets of replies | 11% | 6% | 2% |
| the control connections: system calls, TLS and tasks | 2,500 writes, and as many reads | 23% | 11% | 5% |
| decoding on the core's thread | 3,400 messages | 5% | 4% | 1% |
| `advance` | after each poll and each check | 9% | 5% | 2% |
| the core's sleeps | 750 | 6% | 3% | 2% |
| group commits, without a disk | 180 | 8% | 6% | 4% |
| the banks' connections | 500 wake-ups | 7% | 14% | 13% |
| the bulk connections | 220 wake-ups | 2% | 5% | 10% |
| execution | 50 blocks | 6% | 14% | 22% |

On a disk the group commits take 18% at 2,500/s.
