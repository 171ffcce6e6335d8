# A limit on each lane's rate

## Problem

`keep-full-lanes` passed in the simulator and failed on one host: waits of 26 to 36 s, and 25 GB written instead of 2. Those runs
prove little, because the reference load without an attack waited 27 s on the same busy host. So the attack was repeated with a
control: 4 nodes and the banks pinned to 2 cores, one hostile node, and each node's metrics read every second.

| requests/s | no attack, longest wait | attack |
|---|---|---|
| 3,000 | 0.28 s | 5.6 s |
| 6,000 | 2.1 s | 11.5 s |

- The hostile lane had about 300,000 transfers/s executed throughout. The executor's queue emptied again and again, and the share
  of execution follows the *least* delay of a second.
- The share bounds a queue, not a rate. Even its minimum passes a batch of 15,728 transfers per round trip.
- Correct batches were certified 0.1 to 0.8 s late, which the share does not see. Writes took 1 to 6 ms (in memory), and the queue of
  signature checks was empty, so the guess that disk or verifiers were the cause was wrong here.
- Correct nodes do see that delay, and refused their busiest banks. So the lanes that obey gave way to the one that does not.
- Banks waited much longer than a node took from admission to receipt (at most 3.5 s). The rest was spent in clients, which were refused,
  had to leave the hostile entry node, and were short of processor time themselves. These three were not separated.

The simulator's disks had no bandwidth, so only the executor could be short. `disk_time_per_byte` adds it.

## Attempts

Simulated: 7 nodes, 2 hostile, 40,000 transfers/s scaled by 1/50, one seed (`tests/sim/full_lanes.rs`). Each row adds to the one above.

| token bucket per lane, one limit for all | disks | longest wait without / with | real, 4 nodes |
|---|---|---|---|
| target 200 ms; the exempt rates are decaying peaks | 6 MB/s | 7.6 / 6.7 s | 11.5 / 13.2 s |
| the exempt rates are slow means | 6 MB/s | 7.6 / 6.8 s | |
| target 50 ms; banks resend as the client does | 6 MB/s | 4.2 / 2.6 s | the control failed too |
| a decrease needs two periods, and a lane above the minimum | 5 MB/s | 4.7 s and a replacement / 2.9 s | 5.6 / 2.9 s |

- **Peaks.** A queue makes correct lanes bursty. Their peaks were several times their means, and lifted the limit to the hostile rate.
- **200 ms.** The host was saturated with queues of about 100 ms, so the limit hardly fell. The target must also lie below the 100 ms at
  which owners refuse banks.
- **The simulated bank resends every request**, and its copies alone then fill the disk. The test drops them, as `held_lanes.rs` does.
- **One period.** A single hiccup on an idle cluster set the limit to its minimum, and it needs 8 s to grow back to 500,000.
- **A target of 10 ms with no allowance** lets withheld acks throttle a correct lane, and fails both tests.

Two more real pairs ran while other work took most of the 2 cores: 26 / 34 s and 33 / 18 s. They show only that the limit cannot
replace processor time. Links of 60 Mbit/s did not reproduce the fault with one hostile node (0.65 s without the attack, 0.86 s with it).

On 13 separate machines of 4 cores, with the last row's code, one run each:

| | before | after |
|---|---|---|
| attack, longest wait | 3.8 s, and over 4.4 s in another run | 3.4 s |
| attack, median wait | 0.77 to 0.86 s | 0.36 to 0.43 s |
| attack, executed transfers/s | 550,000 | 535,000 |
| no attack, 300,000 transfers/s from 40 banks, p99 | 311 to 457 ms | 339 to 499 ms |

## The cost to correct load in few lanes

Simulated, with an executor that does 125,000 transfers/s. Up to 120,000 from one or two banks the limit changes nothing. Under overload it
did, because the age of the oldest block stays high for a second after the rate has fallen. These are 160,000 offered by one bank:

| greatest decrease per period | served/s | attack at 5 MB/s, median wait |
|---|---|---|
| no limit | 123,000 | |
| a half | 74,000 | 1.52 s |
| a half, but none while the delay falls | 79,000 | 1.58 s |
| a fifth, likewise | 110,000 | 1.60 s |
| a tenth, likewise | 118,000 | 1.68 s |
| **a tenth to a half, in proportion to the light lanes' load** | 118,000 | 1.59 s |

A tenth needs 10 s to go from 130,000 to the minimum (computed), and the longest waits on real machines came in an attack's first seconds. So
the steep decrease stays where there are banks to protect. A bulk load beside the peak still pays for it. Real runs of this case were too noisy
to read: 52,000 / 34,000 and 22,000 / 24,000 served, without / with a decrease of a half.

## The final code

On the separate machines at 40,000 requests/s, in one run: longest wait 3.0 s, median 0.52 to 0.59 s, 565,000 executed transfers/s.

The 4-node runs at 3,000 requests/s found no quiet host again. The nodes got 0.6 to 0.9 cores in all, and the control needs 1.3.

| longest wait | run 1 | run 2 | run 3 |
|---|---|---|---|
| no attack | 5.8 s | 22 s | 3.1 s |
| attack, without the limit | 21 s | 30 s | 26 s |
| attack, with it | 15 s | 30 s | 29 s |

The nodes wrote 0.6 GB instead of 1.0 to 1.6, so the limit acted, but the waits did not fall. At this load the decrease is a tenth, so the
2.9 s above is not shown for the final code.

## Open

- A node with a light lane still refuses banks at four times a queue's target. Without that rule, a hostile lane full of uncertified
  bytes would make every correct lane look light, and switch admission control off.
- The share of execution remains, since it bounds the first burst and the queue of a slow executor. The two could become one.
- The gentle decrease did not converge on a starved host, and is gone (`bugs/full-lanes.md`).
