# Four peers that flood

## Problem

In `scenarios/faults/hostile-flood.toml` four nodes send replayed, mutated and expensive messages as fast as they can. Correct banks should keep a p99 under 500 ms. Each link already had a window and a CPU budget, and the simulator, which does not model CPU time, passed. On real processes p99 was 2 s, and each correct node sent 1.1 GB in 30 s instead of about 0.15 GB.

## Steps

One run each, at 4,000 signed requests/s of one transfer, on a shared 32-core host with the data on tmpfs. Each row includes the ones above it.

| change | p50 | p99 | all nodes sent |
|---|---|---|---|
| none | 388 ms | 1,989 ms | 19.7 GB |
| a link that has used 10 ms of its CPU burst gets a window of 2 messages instead of 32 | 365 ms | 1,489 ms | 21.3 GB |
| a probe is checked against the fetch budget before its answer is built; certificates count 4 times in that budget | 291 ms | 734 ms | 20.0 GB |
| an invalid message costs its sender's links 20 ms of CPU budget | 245 ms | 592 ms | 5.9 GB |

The first guess was the window: eight hostile links could queue 256 messages ahead of every vote. It helped little. A profile then showed a fifth of a correct node's CPU in `BatchStore::find_link`: every probe was answered with a certificate of all lanes and their ancestors, and the answer was thrown away afterwards if the budget was empty.

## What remains

The third row is what a flood of valid messages only can still do, since the penalty does not apply to it.

From the sixth second of the flood on, p99 is about 330 ms. The rest of the tail is in the first seconds. The flooding nodes are entry nodes for about 30% of the banks, their lanes slow down with their links, and each of those banks waits for its 500 ms resend before it moves away.

At 40,000 requests/s on an idle host, three runs had a p99 of 454, 754 and 792 ms, so the limit is not met reliably. That tail has not been broken down.

## The first second

A history of that run, by bank and by 150 ms, showed that the tail is all in the first second, and only
at banks whose entry node floods. Their wait is 330 ms until the resend, 350 ms for its receipt, and
380 ms for the other requests after they have moved. Meanwhile they kept sending to the same node. The
limit fails when over 12,000 of the 1.2 million requests take 500 ms, and which banks are hit depends on
their keys, which are fresh in each run.

| client | requests over 500 ms | p99, ms |
|---|---|---|
| waits for the proof, host with 2% of its time stolen | 10,492; 13,545 | 455; 654 |
| diverts new requests while a sample is pending, same host | 9,851; 11,063; 12,178 | 402; 475; 577 |
| rotates within the region on any overdue request, quiet host | 7,641; 9,163; 10,506 | 335; 373; 371 |
| waits for the proof, quiet host, alternating with the next row | 6,202; 10,331; 10,280 | 316; 416; 383 |
| **rotates only if the entry node itself is overdue** | 6,296; 8,832; 5,713 | 327; 360; 324 |

Diverting failed because a flooding node's lane advances in bursts. It answered the sample itself, so the
bank returned to it and waited again. The first rotation had a second wave too: a request that had just
moved was still old, and rotated the bank away from the correct node.

The ranges overlap, and a later run of the chosen version had 646 ms with 3% of the host stolen. What
remains is the resend delay times the share of traffic behind hostile nodes: 0.5 s of half the traffic is
0.8% of a 30 s run. Only sending every request twice would remove it, at twice the signature checks.

Three alternating runs on an idle host gave a p99 of 664, 461 and 467 ms before these changes (f4e937f), and
333, 328 and 363 ms after them (8fe9917). With 6 to 7% of a host stolen, runs had 1,049 to 1,869 ms.
