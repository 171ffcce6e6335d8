# Where requests wait in an overload

## Problem

On separate machines an attempt's p99 was 4.5 s in `single-150-percent-retried` and 7.5 s in `batched-300-percent`, against 600 ms, and small banks were refused.
See [the baseline of the admission window](admission-baseline.md).

## Method

13 nodes on one host, each pinned to one core, with their data in memory. `batched-300-percent` ran at a load factor of 0.5 and `single-150-percent` at 0.3, both cut to 13 s.
A temporary trace printed each node's window, baseline and queues every 100 ms. **Each figure is one run**, and the host's speed varied by up to half between runs.
The service's limits were not scaled down, so this is harsher than four cores.

## Queues

| queue | how it showed | change |
|---|---|---|
| The client's, from before it had found 2f+1 nodes full. It was never refused, and it took the whole queue limit | refusals at 7.5 s, which is where a request counts as expiring, and the p99 on separate machines | An overload counts from the start of the queue, and only an outage's backlog is exempt |
| The fair queue. A busy bank has about one request at each node, so it arrived at an empty queue and tied with small banks, and the lower id won | small banks were refused after 200 ms at one node after another (by reading) | A member keeps 1,024 of its unused share |
| The sockets. Credit covered the whole level beyond what the node had read, and no signal saw unread requests | the largest banks waited 6 to 9 s and the others 1 s; in a flood, a window was a third full while its level was the greatest | Credit is at most 300 ms of the read rate |
| The executor's, at the onset. Pings and sync times contain the waits for a processor | the baseline rose from 110 to over 600 ms, the window saw no delay and tripled, and 3 s of work queued | none here |

## Runs

| scenario | change | goodput/s | attempts' p99, s | small banks' transfers refused |
|---|---|---|---|---|
| batched | the old queue is refused after two periods: dropped, since that includes an outage's backlog | 199,000 | 3.2 | 5,600 |
| | the overload starts with the queue, and older requests stay exempt | 176,000 | 8.2 | 24,300 |
| | the same, with the samples' baseline held at 140 ms | 196,000 | 4.1 | 0 |
| | **the first two changes** | 208,000 | 2.7 | 3,200 |
| | and that baseline, and twice the window for small banks: dropped | 197,000 | 2.1 | 0 |
| single | the first two changes | 32,600 | 8.2 | 0 |
| | **all three** | 42,000 | 3.3 | 0 |
| | and no resends at all, to size their cost | 49,200 | 4.3 | 0 |

None of these replaced a master. A fixed baseline cannot stay, because a distant quorum or a slow sync would then count as a queue.
On two cores each, at the full load and beside builds, a slower growth and a steeper decrease of the window with that baseline lowered the goodput from 210,000 to 134,000/s, left the p99 at 5 s, and had one replacement.

The simulator shows no gain: its p99 stays at 9 to 10 s. It reads all sessions in one order, where a node gives them turns, and it does not scale a connection's first credit.

| `dimora-sim trouble single-150-percent-retried --transport quic` | goodput/s | longest wait, s | small banks' errors, % |
|---|---|---|---|
| before | 22,100 | 11.3 | 0.6 |
| the first two changes | 21,600 | 17.2 | 0.7 |
| and no lookups: dropped | 23,700 | 16.1 | 3.2 |
| and no fair rate: dropped | 22,000 | 12.3 | 0.4 |
| and a refused request keeps its priority for its retry | 21,700 | 17.4 | 0.7 |
| all three, with that priority | 21,500 | 14.1 | 2.7 |

The longest wait there is worse than before, probably because the oldest requests are now refused, and its banks retry in no order.
In `narrow-pause`, duplicates went from 2.0 to 2.6%, and in `banks-cut-off` from 5.4 to 1.9%.
That priority was first dropped for lack of a gain. Seed 284 then waited over its bound of 15 s, so it is kept. The real run with all three changes had it too.

`held_lanes.rs` failed with only the first two changes: one request from 1.05 s before a stall's end waited for both primaries, against a limit of 1 s. It passes with all three.

## What stays missed

The p99 is about 3 s. The nodes admit the whole offered load for the first second, and that backlog drains over the next five. Even then a receipt takes 550 to 700 ms at the median:
the usual 230, the window's target, the admission queue, and the waits for a processor in ordering and replies, which by design close no window.

`flooding-bank` is the same overload. The bank spreads over all nodes and gets 210,000 transfers/s at first, so the others share those waits. With the first two changes their p99 was 1.3 s on a saturated host.
