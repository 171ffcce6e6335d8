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

## What each change gains

Cores of all nodes at 2,500/s, as pairs of simultaneous runs without and with the change. The generators were about 1 ms late at p99, and 5 ms in the last pair of the signature rounds.

| change | three pairs | gain | p50 |
|---|---|---|---|
| **the core polls every 3 ms instead of 1.5** | 5.27 → 4.34, 5.42 → 4.60, 5.67 → 5.04 | 11 to 18% | +6 ms |
| **a small round of signatures waits 6 ms instead of 3, and wakes its thread once** | 5.60 → 5.28, 4.88 → 4.64, 5.71 → 5.57 | 2 to 6%; a quarter of `verify` | +2 ms |
| **no pause of length 0; a compact table of the tallies' heights; buffers allocated once** | 6.55 → 6.53, 6.07 → 6.35, 5.57 → 5.48 | within the noise | none |
| not kept: the backups propose every 40 ms | 6.08 → 6.08, 6.04 → 5.89, 4.82 → 4.76 | 0 to 2% | none |

The third row halves the wake-ups of `links` and takes a third of those of `banks`. The tallies' share of the samples fell from 3.7 to 2.5%.
All four rows together take 9 to 12% at 40,000/s: 15.84 → 14.38, 15.23 → 13.41 and 15.01 → 13.35, for 5 to 7 ms.

**Wrong guesses.** We expected 5% from the backups and 8% from the third row. Most of the cost is cache misses, and a miss that one function avoids moves to the next that reads the data.
Only fewer wake-ups and fewer messages help. A separate waker for a link's timers cost as much as it saved, and was not kept. The slower backups also start each batch's clock 10 ms later, and three simulations failed with them, which was not traced.

Longer intervals of the protocol, in single runs of 8 s on a host of 32 processors without AVX-512, on disk, with the client library. All rows but the first have backups at 60 ms and rounds of 6 ms or more:

| | cores at 2,500/s | p50, ms | cores at 40,000/s | p50, ms |
|---|---|---|---|---|
| before | 5.31 | 208 | 12.2 | 228 |
| polls every 1.5 ms | 4.99 | 210 | 11.1 | 230 |
| polls every 3 ms, proposals every 30 ms | 3.98 | 220 | 10.3 | 239 |
| and acks every 15 ms, batches and rounds every 10 ms, and `banks` and `links` at half their rate | 3.63 | 228 | 9.3 | 254 |

## A heavy load must not wait longer

At first the pause stayed at 3 ms, and a batch of 32 KiB or a round of 256 signatures ended it. At 250,000/s on the reference network the core woke as often as before, but in bursts,
and p50 rose from 199 to 206 ms in one pair of runs. So the pause also falls with the size of the last block, to the former 1.5 ms at 4,096 transfers, and 128 signatures wait the former 3 ms. One further run then had 200 ms.

A block of 1,024 transfers is now prepared while it is being synced. That can save the 0.35 µs per transfer of that stage, or 2 ms at 250,000/s. A busy host could not resolve it:
seven pairs of 4 nodes at 200,000/s in requests of 100 differed by -11, -3, -2, -1, +1, +15 and +65 ms, the last two with a later generator.

## Not built

| option | why not |
|---|---|
| executing a block before its sync | It saves one commit in four. Every reader and checkpoint relies on the log holding each executed block |
| timing the acks to arrive just before a proposal | The margin for syncs and jitter is as long as the present wait |
| holding the replies to distant peers until the next write | About 3%, and a node that is distant from all would get every reply late |
| checking a statement's signature only when its certificate is sent | A lock and an accepted tip must be provable before the vote |

## The result

dbe3830 on a host of 32 processors without AVX-512, in runs of 8, 8 and 12 s, with one transfer per request. Other tenants disturbed the first run of each row. The earlier build was not run on this
host, which compiled the program 1.5 times as slowly as the host of the previous table, so the two tables do not compare. **All three targets are missed.**

| | cores | p50, ms | p99, ms | saved/s | generator's lateness, ms |
|---|---|---|---|---|---|
| 2,500/s | 5.17, 5.08, 4.82 | 306, 226, 220 | 384, 253, 242 | | 8, 1, 1 |
| 40,000/s | 14.0, 11.5, 11.8 | 949, 238, 238 | 3,312, 305, 284 | | 117, 2, 2 |
| 160,000/s, presigned, in memory | 23.1, 26.4, 26.5 | 2,776, 736, 633 | 11,426, 5,301, 5,623 | 106,500, 142,800, 143,400 | 164, 92, 39 |

## What stands in the way

At 2,500/s the `core` threads take 2.7 cores and the syncs 0.9, for 2,500 writes and 180 group commits per node and second. Proposals every 30 ms gave 3.98 cores, at 220 ms.

At 160,000/s the host's processors are exhausted. `verify` takes 14.5 cores, or 20 µs per required check, against a floor of 9 to 11.5. We did not count how much of that is substitutes' checks.

Eight cores at 40,000/s were not reached even with 26 ms more latency. Without IFMA the 200,000 checks per second take at least 2.3 cores, at 4.5 µs for the square root of R, 6 for the
multiplication and 1 for hashes, and they take 3.4. The other work per request has a floor of 2.4 µs on each node and 15 on the entry node, or 1.8 cores. A cluster under a light load already takes about 4.
That sums to 8.1 with every stage at its floor.
