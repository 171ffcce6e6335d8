# A node that cannot keep up

The rows that [the admission window](admission-baseline.md) had left open, with their traces. "Real" runs are from one shared 32-core host with data in memory,
at a raised priority while builds ran beside them, so their latencies are high even before a fault. Each figure is one run.

## Full links replaced a correct master

**Trace.** In `dimora-sim trouble full-links-80`, the primary knew of a certificate 200 to 370 ms after the lane's owner, and another node 20 to 100 ms after.
A node could count an ack only once it had the batch. A queue on the primary's downlink thus made it late, its peers forwarded certificates, and it fetched more.
Those took 20 to 26 of its 80 Mbit/s, at a higher priority than the batches, so the queue stayed. The owners did not slow down, since they follow the fastest 2f+1 nodes.

| simulated | seed | goodput/s | longest wait, s | replacements |
|---|---|---|---|---|
| before | 1 | 25,500 | 6.0 | 1 |
| a tally that keeps two pending votes per node, as before, but in a queue | 1 | 31,500 | 3.1 | 0 |
| 32 pending votes, and the two rules on signature checks below | 1 | 28,700 | 5.0 | 1 |
| and intervals up to a third of the quorum's ping: dropped | 1 | 24,700 | 5.4 | 1 |
| **owners send the primary each batch's link** | 1 to 4 | 32,700 to 34,200 | 3.0 to 3.8 | 0 |
| the same with two pending votes | 1 | 32,800 | 3.8 | 0 |
| links to all nodes | 1 | 33,800 | 2.4 | 0 |

The first four rows differ by chance: the trace above is from the second, which was as near to a replacement as the others. With links the primary was at most 100 ms late.
Links to all nodes cost twelve times the messages at every load, for a gain that one seed does not establish. Peers still forward about 9 Mbit/s, because the primary's claims are stale.

A real run of `full-links-80.toml` on the final code carried 26,600/s with no replacement, a longest wait of 4.5 s and 0.4% duplicates. A node was over 32 blocks behind for 32 s.

## Four nodes down, and a fifth on a third of a core

Wrong guesses: that the votes alone exceed a third of a core, and that the testbed's limit is too coarse. The node did **one group commit per second**, also when pinned to one processor.

- The end of a group commit waited in the core's inbox behind every peer's window. The node announced that wait as its sync time, which its peers count three times in their baseline, so they admitted more.
- The core thread got 0.03 to 0.08 of the 0.33 cores. A nice value does nothing under a quota, and the signature checks worked through seconds of batches that needed only this node's ack.
- With those fixed, the node read batches at once and votes up to 3.7 s late, since there are more of those. Its acks were on time, so the owners admitted three times what the master committed, and `deadline` replaced the master.

`four-down-starved-fifth.toml`, shortened to 10 s of starvation. Each row adds to the last one that was kept.

| real | goodput/s | replacements |
|---|---|---|
| before | 1,800 | 1 |
| the node pinned to one processor: a control | 5,000 | 1 |
| the end of a group commit bypasses the inbox; at most 1,024 signatures per lane are queued; no check of what f+1 nodes have verified | 4,000 | 1 |
| checks, sessions and handshakes pause while the core has a backlog | 12,900 | 1 |
| only if the core also lacks a processor, so that a flood cannot pause the sessions | 9,600 | 1 |
| the baseline's ping capped at 150 ms: dropped, since it takes a distant quorum for a queue | 9,100 | 0 |
| a pause from one waiting event on, of up to 400 ms: dropped | 13,000 | 0 |
| **votes are read before batches** | 17,300 | 0 |
| and intervals up to 160 ms under a long ping: dropped | 16,100 | 0 |

The three changes of the third row were not measured apart. Duplicates were 8.6% in the bold row and 1.4% in the last. The longer intervals had no effect at first,
because the quorum's ping included the last pings of dead nodes. That is fixed. Over TCP, the two connections are still read independently.

The whole file on the final code carried 12,700/s with no replacement. It missed its limits with a p99 of 8.7 s, 8.2% duplicates and a recovery of 3.75 s.

The p99 stayed at about 8 s in all rows that had no replacement. In the first 2 s the owners admit the full load, since a longer ping widens their windows, and certificates then take 1.5 to 2.5 s.
The longest wait grows by a second per second from the onset, as in [an overload](admission-baseline.md#what-stays-missed).

## Full lanes on slow processors

Four nodes, one of them filling its lane, at 3,000 requests/s, for which a node needs 0.28 cores.

With the nodes, the banks and the link proxies all on 2 processors, the longest wait is still 20 to 26 s in five runs. But the banks themselves were then 1.2 to 3.1 s late in sending.
With only the correct nodes limited, to 0.4 cores each (`scenarios/watchdog/keep-full-lanes-slow-nodes.toml`), they were at most 7 ms late:

| real | longest wait, s |
|---|---|
| before | 3.0 |
| with the changes above | 5.3, 2.9 and 4.1 |
| and the limit halves from 2,000 light operations/s on, instead of 16,000: dropped | 2.4, 3.7 and 3.9 |
| and it also falls under a shrinking queue, and counts the ping: dropped | 2.5 |

The ranges overlap, and a steeper decrease [costs a correct bulk load](lane-rate.md#the-cost-to-correct-load-in-few-lanes) up to 40%.
With 13 nodes on the busy host, `keep-full-lanes.toml` waited 21.8 s.

The hostile lane keeps 50,000 to 150,000 transfers/s, far above the least limit. The limit rises by a quarter in each period without a queue, and at this load it fell by a tenth at most.

## Four hostile nodes, and a fifth with slow syncs

The fifth node always has a group commit in flight, so its ack takes 600 ms on average, and its prepare and commit 800 ms each. A bank that meets a hostile entry node
needs a lookup and a fence first: 0.35 + 0.9 + 2.2 s at the least (computed), against the target of 2.7 s. Only a copy to f+1 nodes at once would meet that, at f duplicates per request.

| simulated | longest wait, s |
|---|---|
| before | 4.8 |
| a slow disk pauses for 30% of a sync, so that the answers to its votes join the next one: dropped | 5.2 |
| "absent" counts after 1.5 fences instead of 3: dropped | 4.3 |

A real run with the changes above carried 38,800/s, with a median of 2.4 s and a longest wait of 9.8 s. The excess over the simulator is not traced.

## An empty disk on 150 Mbit/s

| `narrow-empty-disk.toml`, real | behind for, s | goodput/s | longest wait, s | replacements |
|---|---|---|---|---|
| before | 27 | 31,200 | 33.2 | 1 |
| the changes above, except the order of reading | 30 | 35,800 | 26.1 | 0 |
| all of them, and the [faster catch-up](lossy-links.md) | 15 | 35,400 | 26.5 | 0 |

The p99 is 1.2 to 2.1 s before the fault, and the wait keeps growing after the node has caught up. So on this host those links carry less than the load, and the largest bank, which
is refused first, accumulates the difference. The node also received about 120 Mbit/s for 10 s while it executed 16,000 transfers/s; what it discarded is not traced.
In the simulator it catches up in 11.6 s, and the longest wait is 0.80 s, as without the fault.

## All simulated rows

`dimora-sim trouble --transport quic`, seed 1. The link model and the fetcher changed between the two runs as well. Misses are bold.

| case | longest wait before, s | after | duplicates before, % | after |
|---|---|---|---|---|
| `banks-cut-off` | 21.18 | 21.42 | **5.4** | **5.6** |
| `colluding-entries` | 1.34 | 1.30 | 1.9 | 1.7 |
| `flapping-partition` | **7.02** | **5.88** | **8.8** | **5.8** |
| `four-down-distant-fifth` | 1.44 | 1.45 | 0.2 | 0.1 |
| `four-down-narrow-fifth` | 0.75 | 0.75 | 0.3 | 0.2 |
| `four-down-starved-fifth` | 0.76 | 0.58 | 0.2 | 0.2 |
| `four-hostile-slow-fifth` | **4.80** | **4.72** | 0.0 | 0.0 |
| `full-links` | 1.33 | 1.15 | **4.8** | **5.1** |
| `full-links-80` | 5.98 | 3.23 | **3.9** | **2.0** |
| `hostile-entry` | 0.76 | 0.77 | 0.1 | 0.0 |
| `long-round-trips` | 0.99 | 0.99 | 0.0 | 0.0 |
| `master-cut-off` | 1.69 | 1.71 | 0.6 | 0.9 |
| `master-frozen` | 1.79 | 1.75 | 0.0 | 0.0 |
| `master-frozen-in-cooldown` | 3.83 | 3.73 | 0.0 | 0.0 |
| `master-without-power` | 1.77 | 1.75 | 0.0 | 0.0 |
| `narrow-empty-disk` | **0.83** | **0.80** | 1.4 | 0.4 |
| `narrow-kill` | **2.50** | 1.25 | 1.4 | 0.9 |
| `narrow-pause` | 1.51 | 1.74 | 2.0 | **3.4** |
| `narrow-rolling-restart` | 0.87 | 0.98 | **2.1** | 1.6 |
| `narrow-site` | 0.48 | 0.42 | 0.0 | 0.0 |
| `narrow-steady` | **0.83** | **0.80** | 1.8 | **2.4** |
| `steady` | 0.28 | 0.28 | 0.0 | 0.0 |

`narrow-empty-disk`, `flapping-partition` and `banks-cut-off` also miss their limit on recovery.
