# A share that follows what the node has completed

## Problem

With production's pace, `hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound` waited 4.28 s. The guess was that the [rate limit](lane-rate.md) rises faster than it falls.
It does oscillate, with a period of 6 to 7 s. But a trace showed what makes each overshoot expensive: every hostile lane then held the greatest share, 98,304 operations and a batch.

The share started at its maximum, and fell only after a whole second with a queue at the *executor*. A queue at the disk never lowered it. So the only bound on the
work ahead of a request was a constant, which took these disks over 2 s. The hostile lanes reached it within 0.5 s of the attack's start, before any controller had acted.

## The rule

A lane may have the least share outstanding, plus those of its operations that were **both acked and executed** within the last horizon. The node has just
done that much in one horizon, whichever resource is short. A lane with rate r and latency L from ack to execution has r L outstanding and may have
min + r (horizon - L), so L settles at half the horizon plus min / 2r (computed). No factor of increase or decrease remains, and nothing is saved while a lane is idle.

Counting everything *executed* within the horizon was rejected by reasoning: one large block would earn the next, however long it had taken.

## Attempts

Simulated, 7 nodes with 2 hostile ones and disks of 5 MB/s. The baseline is a certificate's time without a queue, about 125 ms here. In the bulk test one bank starts at 100,000 transfers/s.

| horizon | least share of the busiest lane | longest wait, s, by seed | median, s | bulk test |
|---|---|---|---|---|
| before | | 4.28, 3.89, 3.46 | 1.12 to 1.16 | passes |
| 6 baselines, at least 1 s | 1x | 3.89 | 0.90 | fails |
| 1 s | 1x | 3.74 | 0.91 | fails |
| 0.6 s | 1x | 2.65 | 0.70 | fails |
| 4 baselines, at least 0.5 s | 1x | 2.33, 2.87 | 0.70 to 0.75 | fails |
| the same | 3x | 3.03, 2.43 | 0.92 to 0.98 | passes |
| the same | 4x | 2.61, 3.07 | 0.91 to 0.99 | passes |
| **5 baselines, at least 0.5 s** | **3x** | 2.34, 3.02 | 0.92 to 0.95 | passes |

- **The bulk test** failed in its first second, while the share was still doubling: the bank changed its entry node. A greater initial share for one lane cures that, and does not grow with f.
- **4 baselines** leave no margin on a slower path: a lane got 81% of the executor in the unit test.
- **The baseline** rose to 450 ms for half a second under a full disk, and the horizon with it. The greatest share still applies then.

## Real processes

One shared host of 32 cores, data in memory, one transfer per signed request. The new rule's constants were switches in one binary.

| longest wait, s | before | 4 baselines, 1x | 4 baselines, 3x | 5 baselines, 3x |
|---|---|---|---|---|
| `keep-full-lanes-slow-nodes.toml`, raised priority, three clusters at once | 3.43, 3.43 | 2.28, 2.00 | 2.36, 2.31 | 2.53, 2.94, 2.42 |
| the same at normal priority on the busy host, data on disk | 8.0 | | | |
| `keep-full-lanes.toml`, compilers paused | 3.63 | | | 2.89, 3.70 |
| the same beside builds, at a load average of over 100 | | | **16.1** | |

The 13-node ranges overlap, so they show no gain. The p99 was 2.5 s before, and 1.7 and 2.0 s after.

In the last row the nodes got 16 cores, which is less than the banks' load [needs without an attack](pace.md#at-40000s) on a quiet host, and the banks sent 175 ms late at the p99.
The goodput was 32,700 of 40,000/s, so the backlog grew at the banks. A bound on the nodes' queue cannot replace that capacity.

## The cost to a bulk load

Simulated from a cold start, with an executor that does 125,000 transfers/s, 10 transfers per request and seeds 1 to 3. Served transfers/s, in thousands:

| offered | first 10 s, before | after | next 10 s, before | after |
|---|---|---|---|---|
| 120,000 by one bank | 111, 116, 120 | 100, 105, 114 | 118, 121, 121 | 118, 119, 115 |
| 160,000 by one bank | 109, 113, 113 | 100, 108, 103 | 120, 124, 121 | 123, 120, 122 |
| 160,000 by four banks (4 baselines) | 121, 120, 121 | 121, 120, 120 | | |

The capacity is unchanged, but one bank's start loses up to a second of it. The executor stays nearly as busy, so the loss is mostly duplicates. A busiest lane
with the greatest share loses as much, so the delay is probably in the other lanes to which the bank spreads.

## Open

- Hostile lanes keep their least share and 16,384 operations/s each, even where the banks need that capacity.
- While a master holds all lanes, each can still reach the greatest share.
- The share counts operations. A lane can earn it with cheap ones and spend it on expensive ones, up to its byte budget.
