# Gaps of the watchdog in the cooldown, and the starved primary

All figures are simulated, with one seed, unless they name real processes.

## All nodes restart

**Problem.** The 5 s that a primary got to start voting also went to one that was dead: the first receipt came 6.2 s after the start. One with an empty disk
is connected, so it then got the 3.3 s of `lag` too.

| the primary | now gets | first receipt |
|---|---|---|
| announces `recovering` | nothing, since it can vote again only under another primary | 0.5 s after its own start |
| is not connected | 3.75 s after a quorum votes | 4.91 to 4.98 s |
| is connected and starting | 5 s, as before | |

The window is narrow. A quorum votes 0.9 s after the start, a successor that starts 4.5 s late must stay, and a view change with its first receipt takes 0.3 s.
The 3.4 s of 2d7b256 cannot be had together with that successor. A refused connection was considered and not built: a process that starts late is refused
exactly like one that never starts. Treating `recovering` as a closed connection left 1 s of waiting, and 5.8 s for a late return.

## A voter's disk turns slow beside hidden votes (P4)

**Problem.** The master needs three of that voter's syncs, 5.25 s at 1.75 s each. The backups waited for the master only once a slow sync was announced, and a lead of one
batch fires `request_age`. Excusing the master would break P3, in which ordered means committed.

**Kept:** in the cooldown the backups always wait for what the master has proposed, unless its primary is 1 s late. Syncs of 1.75, 1.95 and 3 s then ended no view at 30 requests/s,
with a primary 0, 150 or 600 ms away.

**Wrong guess:** that this gave a primary nothing that a false sync time did not give it already. A tester's primary stayed 900 ms late, which kept the backups waiting and started its
clocks late. A bank waited 4.73 s for a stall instead of 3.79, and 3.36 s for censoring instead of 2.43. A batch's clock now starts 150 ms after its certificate if the backups wait.
That gives 3.83 and 2.50 s, also with the false sync time, which had given 4.59 and 3.21 s before either change. A primary at 0.75x lasts 8.3 s in the cooldown instead of 7.8.

**Open:** a backup can commit a batch that the primary has yet to propose, if that is paused, or 300 ms late at a light load. Making the backups wait for those batches too closed the second case. But a silent primary
then outlasted P3 when all disks turned slow, because no backup had committed, so that was dropped.

## A silent successor beside a distant node (P3)

**Problem.** The bound of 15 s runs from a backup's first commit, and beside a slow voter the backups wait for the takeover. Only four rounds remained.

| attempt | round trip of 6 s |
|---|---|
| before | 32 s |
| two round trips in place of four | 29 s: a false sync time raises the round and not the round trip |
| a cap of 12 s at the nodes in the cooldown | 29 s: the replaced primary has not complained, so it is in none |
| a cap of 12 s at all nodes | 18 s, but correct successors were replaced when every round trip took 9 s |
| **kept:** 12 s and six syncs from 2f+1 view changes | 18 s, or 23 s if it withholds its view change |

At 9 s it is 21 and 30 s. The second is open: the distant node's view change and its vote take two round trips, and a correct successor may need a third.

## A wait of 5 s under four hostile primaries

Not reached; the written trial still takes 6.6 s. What the promises to correct nodes cost is already more:

| s | for |
|---|---|
| 0.8 | hostile entry nodes |
| 0.2 | the certificate and the start of the clock |
| 3.3 | the pause of 3 s that the cooldown tolerates |
| 3 × 0.5 | the time that a successor is promised |
| 0.25 | the last view change and the receipt |
| **6.05** | without the four exchanges of complaints and votes, of 0.11 s each |

So no faster mechanism reaches 5 s. Ending a successor's time at a backup's first commit in its view gave 6.59 s: with full lanes and hidden acks no backup is early.
The pause has no slack either. With 13 real nodes on 8 cores, 2 of 19 pauses in the cooldown ended a view, because the primary needed over 0.5 s for its backlog.

On real processes the stall follows the processor time. In three runs on 32 cores `replace-kill` stalled for 347 to 453 ms and `replace-unvotable` for 247 to 482 ms, with generators 2 to 71 ms late.
2d7b256 took 342 to 539 and 425 to 898 ms in the runs between. `replace-four-silent` waited 4.8, 6.6 and 7.3 s while the host took 2 to 3 cores, and missed its [stall](bugs/stall-behind-the-backlog.md) each time.

A primary at 0.6, 0.7 or 0.79x beside eight patterns of syncs of up to 3 s lasted at most 29.0 s in 96 runs, where P3 allows 30.

## A starved primary

Four real nodes settled 80,000 transfers/s in requests of 20, on a host with a load average of 60 to 200. The master's process was confined to one core beside busy loops,
either five at once or one more each second. Generators were 2 to 43 ms late.

| build | one more loop each second | five loops at once |
|---|---|---|
| 7360c0b, which hands over for slow execution | 4 handovers in 4 runs, and `lag` once in 3 runs that did not record handovers | stays in 3 of 3, with a p99 of 0.5 to 0.7 s |
| 1263f418, also for slow group commits | a handover in 1 run | a handover in 1 run |
| e7ebcb56 without 348eb91c | | 2 handovers and `lag` once |
| e7ebcb56 | `lag` in 3 of 3 | `lag` in 6 of 6 |

The control, a follower under the same loops, ended no view in three runs. With six loops at once a master was replaced under `lag` in two of three runs, and with 12 or 30 in all four. In the two of those that were traced, its core thread got almost no tick for 0.6 s or more,
which is a pause. No rule of its own can act then. The shorter polls of 348eb91c seem to bring that about with five loops.

A starved primary proposes fewer and larger blocks, so its execution need not trail by 12. Its group commits took 40 to 100 ms against its peers' 1 to 3, and the peers announce theirs already. So it now also hands over when its commits
exceed twice those of 2f+1 peers by 30 ms, for a net 1.5 s. Counting ticks in place of time never fired, since a starved node has half as many. The gain in latency was not separated from the host's noise.

## The search

With 4, 7 and 13 nodes, 960, 384 and 256 trials gave waits of 4.61, 4.72 and 6.32 s, and no complaint about a correct primary. In one trial a node did not complain within 1 s of the others.
Its strategy serves one node first, and the others only just reached the budget of `lag`. No bank waited over 1.5 s.
