# A fault's backlog waited for the node's own controllers

**Problem.** On 13 machines a lost site cost 4.9 s at 250,000/s, and a lost master 6.1 s at 450,000/s. Offered 750,000/s, the nodes settled 570,000 to 660,000 and refused the rest with 1 to 2.6 idle cores each.

## The trace

Each node's window, limit on acks, executor's rate and verifier duties were printed ten times per second. The simulator showed nothing at first: scaled by 1/25, its least windows are seven times too large.
It needed a slow node in the quorum. Real processes showed more, with 4 nodes at full lane rates and 13 nodes at 80,000/s.

| what held requests | evidence | change |
|---|---|---|
| The baseline was the least recent certification time, and rose by 1% of the elapsed time | 60 to 80 ms beside a real round trip of 190 to 330 | It is at least the round trip to the current quorum |
| Jitter counted as a queue | At 750,000/s certificates were 50 to 250 ms late with idle cores | The longest recent gap between certificates, up to 200 ms, is added to the window's target and, [among equally busy lanes](bugs/jitter-hides-hostile-lanes.md), deducted from the delay that lowers the limit on acks |
| The limit on acks fell to 1.25 times the lanes' means of the last 4 s, and rose by an eighth per period | 16,384/s per lane during the drain | It follows the rates of the last second, doubles every 250 ms from any value while more than f lanes wait, and falls only if a lane stands out |
| The same after a partition | 28,000 of 131,072/s for the first second | Late certificates do not count for 2 s after a quorum returns |
| Batches that a partition had lost came back highest first | Nothing was acked until 6 MB had crossed a new connection | Uncertified batches are answered lowest first |
| The table of pending requests | 10 to 11 of 12 MiB | It holds twice a lane's budget. What a node acks or stores of another lane is unchanged |
| Substitute verifiers | 6.5 to 6.9 checks per request instead of 5 | On a heavy lane they stay 100 ms instead of 2 s. Above 150,000 checks/s per node they come after 70 ms instead of 20 |
| A slow machine kept verifying | 340 blocks behind, with 1.4 cores on other lanes | A node whose executor lags checks no busy lane |

**One baseline does not replace the other estimators.** Hostile nodes can answer promptly and ack late, which only the least measured time shows. And an announcement reports a longer route a round trip later, so the refutation of a queue in `route_delay.rs` stays too.

## What they gain

Simulated, 13 nodes at 1/25 of 250,000/s, one seed. The master's site loses power, and a node that the quorum then needs is slow. Cells are the longest wait, and the refusals.
"After" has the first three rows above, the shorter stay of substitutes, and a successor that spreads its backlog over several cuts. They were not run separately.

| the slow node | before | after |
|---|---|---|
| syncs 120 ms longer | 4.6 s, 6,668 | 3.8 s, 1,098 |
| each step 40 ms longer | 2.9 s, 1,508 | 2.6 s, 13 |
| each step 70 ms longer | 3.7 s, 3,311 | 3.1 s, 13 |

Real processes on 16 shared processors, presigned, one transfer per request, one run each. Both have the larger table. "After" adds the first three rows, but for the rule on lanes that stand out, and the shorter stay of substitutes. The generators were 6 to 39 ms late at p99 before.

| longest wait | before | after |
|---|---|---|
| 13 nodes at 80,000/s; the site is paused, and one node runs for 30% of the time | 5.5 s | 4.2 s |
| 4 nodes; a step to 330,000/s | 2.7 s | 1.9 s |
| 4 nodes at 200,000/s; the master is paused, and one node runs for 40% of the time | 5.0 s | **7.5 s**; the p99 fell from 4.0 to 3.6 s |

In the last row the slow node executes about as much as is offered, and the quorum needs it. On 13 machines, together with the client's changes, the site cost 2.3 s and the master 2.27 s, in one run each.

With `--packets`, 4 nodes at 160,000/s lose their quorum for 3 s in every 6, twice. Each row adds to the one above, and has one run unless it lists two.

| | p99, s | longest wait, s |
|---|---|---|
| all other changes | 9.0, 8.9 | 10.8, 11.3 |
| answers lowest first | 6.6 | 9.3 |
| 2 s without late certificates | 6.2, 6.2 | 8.3, 7.2 |

The seconds after a healing settle 30,000, 170,000 and 580,000. A new connection takes about 0.4 s, and its slow start 0.6 s more for the lost 6 MB. Through the testbed's relay the same load waits 5.2 s.

The baseline exceeds the quorum's least round trip of minutes by at most 50 ms, unless the route is over 300 ms long. Otherwise a growing queue on an uplink would raise it.
`overload/one-payee.toml` waits 3.7 to 5.4 s with that bound (six runs), 3.0 to 9.3 s without it (ten), and 3.5 to 9.7 s with neither the quorum's baseline, the jitter nor the faster limit (seven). So its gain is within the noise.

## Large requests

[Their batches were fetched while still in transit](bugs/large-requests-ordered-twice.md). Letting small requests pass a window that one large batch fills gained nothing: 1.0 to 1.1 s against 0.8 to 1.0, and two simulated cases on slow executors failed. It was not committed.

## What stands in the way

- **A slow executor in a minimal quorum** sets the drain's rate, since each node acks only what it can execute. Receipts need only f+1 executors, but that node's own banks would wait for its whole lag.
- **New connections after a partition** use a third of a period of 3 s, as measured above.
- **Lanes far above the others.** A lane is acked at 131,072/s, or 1.5 times the (f+1)-th busiest, and at 1.25 times that under a lasting queue. This is the bound on hostile lanes, so it stays.
- **A lag of 1 s beyond 65 MB/s per lane.** At 100 MB/s it costs 15% (simulated). The bytes must be in memory for the whole lag, and twice the allowance on 13 lanes would be 2.3 GiB. The lanes' memory under a lag is their load times that lag, so it cannot fall either.
- **A route that grows by over 1 s** limits a lane for some round trips, since no signal of it arrives sooner.
