# The longest waits come from queues that are not fair

**Problem.** Small banks waited 2 to 3 s in a real overload, and three simulated cases had become worse: a stalled master, a hostile lane and large requests.
Only the fair queue serves a small bank first. Each cause was a backlog behind it, or lost capacity.

## The simulated cases

4 nodes that execute 3,000 transfers/s. Each node's limits were printed five times per second.

| case | cause | fix |
|---|---|---|
| A stalled master | An idle executor allowed acks at twice its speed. The successor's first block held all of that | After 1 s without a block, with 1 s of work waiting, acks fall to a quarter of the speed |
| Large requests | A running block counted in full until its end, so acks ran at 60% of an executor that was often idle. The lane's window took further large requests meanwhile, and their copies were 31% of the ordered transfers | A running block counts for its remaining time. The window is at most the lane's share of the acks, less its debt |
| The onset of an overload | The steady rate took the first late certificates for a pause, and admitted 95 KiB beside a window of 34 | A lane that lacks credit has no steady rate, and the window above |
| A hostile lane | The executor's speed was overestimated four times, since it had only executed reads. Three hostile batches made a queue of 1.6 s. Banks whose entry node was the hostile one then waited 1.5 times that for their resend, and again for the queue | A late block lowers the estimate before it ends, and a queue of over 1.5 s drains faster. The resend's delay stays |

Cells are the small banks' longest wait in seconds. A change by itself has one seed. The last row has three, and is from before the rule for a queue of 1.5 s.

| | large requests | stall at 80% | stall at 150% | hostile lane | 3 times | 3 times, batched |
|---|---|---|---|---|---|---|
| before | 3.1 | 6.7 | 8.9 | 4.6 | 1.71 | 1.54 |
| acks in a stall, at an eighth | 3.1 | 5.1 | 5.9 | 4.6 | 1.71 | 1.54 |
| the remaining time | 2.6 | 6.7 | 9.2 | 4.0 | 1.69 | 1.71 |
| the estimate of a late block | 1.6 | 6.7 | 9.3 | 4.4 | 1.67 | 1.59 |
| no steady rate | 4.1 | 6.7 | 8.7 | 4.5 | 1.42 | 1.43 |
| the window of the share | 3.1 | 6.7 | 9.0 | 4.5 | 0.96 | 1.03 |
| all | 0.8 to 1.3 | 5.4 to 5.5 | 6.1 to 6.2 | 3.3 to 3.9 | 0.98 to 1.04 | 1.05 to 1.10 |

Without the client's send window the stall at 150% cost 7.4 s, so that window caused half of this regression. The protected rate and the doubling of the limit had no part in any case.

**The cost.** At 80% of the executors' capacity, more requests of large banks fail as `overloaded`: 2,968 instead of 1,673 after a pause of the primary of 2 s, and 708 instead of 189 after all nodes pause for 0.6 s. At 50% none does.
A primary that orders a trickle evades the rule for a stall, and still costs 6.5 and 8.9 s. A rule on the waiting work alone would let a primary at 0.8x keep its lag near the watchdog's margin.

## Real processes

`threefold-single` at a load factor of 0.73: 4 nodes on 4 virtual processors, presigned, one transfer per request. The nodes' gauges were read every 50 ms.

| place | evidence | fix |
|---|---|---|
| The node's own signature checks | Half of the window waited there, first in and first out, for up to 350 ms | That queue holds 50 ms |
| Substitute verifiers | An overload keeps certificates late, so they came for every lane | While a node's certificates and checks are both late, every busy lane counts as heavy |
| A share per node | The largest banks had one on each of three nodes. Ranks 201 to 400 were below a fair share of the cluster, but above that of their one node | A bank's executed requests of all lanes count, up to f+2 times what the node has served |

The machine was quiet but ran two clusters at once, and its capacity differed by half between runs. Each cell lists all runs of fb057842, which still had the four rules that were taken back. The generators were 1 to 34 ms late at p99.

| | longest wait beyond rank 200, s | beyond rank 800 | settled per second |
|---|---|---|---|
| 7360c0b | 2.5, 3.4 | 1.4, 2.7 | 42,700, 29,900 |
| all | 1.6, 1.6, 1.5 | 1.1, 1.0, 1.0 | 44,600, 60,200, 48,500 |
| without the bound on the own checks | 2.5 | 1.7 | 39,900 |
| without the later substitutes | 2.1 | 1.5 | 29,000 |
| without the share across lanes | 1.9, 2.0, 1.5 | 1.2, 1.2, 0.7 | 40,600, 36,800, 55,300 |
| without the small overflow window | 1.9, 1.5, 1.8 | 1.3, 0.9, 1.4 | 43,800, 47,500, 48,500 |
| without the fewer barriers | 1.9, 1.6, 1.5 | 0.9, 0.8, 0.8 | 42,800, 47,300, 52,500 |

The gain of the share across lanes is within the noise. `spike` went from 2.4 to 1.1 s, and `threefold-batched` from 2.3 and 1.7 to 1.4 and 1.6 s.

**What remains** is the first 1.5 s. The `banks` threads then read and refuse twice the capacity, with the priority of the votes, and the verifiers get what is left of the same processor.
Later a small bank's median is 370 ms. Ranks 201 to 400 send about as much as the fair share, so their longest wait stays near 1 s.

## The scenarios

14 otherwise idle cores with AVX-512 of a busy host, presigned and in memory. One run each, with the versions in turn. The load factor is 0.73, and 0.8 with 100 transfers per request.
Both controls passed, and no primary was replaced. These cores settle over 80,000 single transfers/s, so the single rows offer only about 1, 2 and 1.3 times their real capacity.

| scenario | figure | target | 7360c0b | now | settled per second | duplicates | normal after, s | lateness p99, ms |
|---|---|---|---|---|---|---|---|---|
| `half-more-single` | p99 of all attempts | 1 s | | 0.69 | 81,800 | 0.00% | 0.25 | 13 |
| `threefold-single` | small banks' wait | 1 s | 1.34 | 0.85 | 87,700 | 0.00% | 0.25 | 3 |
| `half-more-batched` | p99 of all attempts | 1 s | | **1.07** | 430,000 | 0.03% | 0.25 | 1 |
| `threefold-batched` | small banks' wait | 1 s | 1.73 | **1.37** | 374,000 (was 413,000) | 0.12% | 0.5 | 5 |
| `spike` | small banks' wait | 1 s | 1.44 | **1.36** | 64,700 | 0.00% | 0.75 | 70 |
| `flapping-partition` | any bank's wait | 6 s | 4.46 | 4.64 | all | 0.82% | 1.5 | 94 |
| `banks-return` | any bank's wait | 3 s | 3.25 | **3.15** | all | 0.43% | 2.25 | 252 |

In `spike` the longest wait of a large bank rose from 2.4 to 4.3 s, and in `threefold-batched` from 2.4 to 3.0 s. On a machine about 1.7 times slower, with only 4 processors for the generators and no control,
`flapping-partition` waited 30 to 34 s in three runs, with 4 to 7% duplicates. A load of half the capacity leaves nothing for the backlog, and the simulator then shows 20 to 24 s with and without these changes.
There `half-used-uplink` was normal after 0.25, 0.25 and 1.0 s, and `loss/catch-up` waited 0.8 s, or 1.1 s without BBR. The files of `loss/` with the reference load did not run.

## What failed

| change | commits | why it was taken back |
|---|---|---|
| An initial send window of 16 KiB | c1f50d9b, 29475fef | It halved the reads at the onset, but colluding entry nodes held a burst for 3.9 s instead of 1.9 s |
| A window of 8 KiB only on the nodes that take an overflow | 90f549dc, 5d672466 | One hostile node that seems to queue has the same effect: 3.2 s. It did fix the burst on a half-used uplink |
| Fewer barriers in a small window | 7cb64a65, 0ff6db12 | No gain |
| Failing a request at its second refusal | 620fc7eb, 47aa2c22 | It shortened the longest attempt from about 5 to 3 s, but seemed to fail small banks beside very large requests. Five seeds later showed as many such failures on 7360c0b, so it may deserve another trial |
| Acks at a quarter of the speed for any queue | ba64751e, 53c39ea3 | A pause of 2 s at half the capacity failed 269 requests |
| Heavy lanes whenever certificates are late | b3f736da, 6f69df74 | Hostile verifiers that were 150 ms late kept that state going |
| An eighth of the speed in a stall | not committed | 3 to 24 requests of small banks failed |

## The largest bank

One bank could hold half of `pending_bytes`, which the largest reached at 450,000/s on 13 machines. It may now hold four fifths. A larger table would outgrow the lane's budget, and the core would then refuse small banks in a stall.

After the silent loss of its site on 13 machines, that bank waited 7.3 s against 5.0 s on 7360c0b, in one run each. The quorum then needed a node that lacked processor time. At a twentieth of the scale, the simulated wait
follows that node: 2.9 to 3.2 s with its syncs 60 ms longer, and 4.4 to 4.6 s with 150 ms. Without the window of the share, the bound on the own checks, the share across lanes and the four fifths it is 2.9 to 3.2 s and 5.2 to 5.4 s. So the difference did not reproduce.
