# The baseline of the admission window

## Problem

The [first window](flow-control.md) inferred its baseline from its own certification delay. It needed a drain phase, a rule for jumps, a rule for silences
and a least window of 128, and still took slowness for a queue. With syncs 120 ms slower everywhere it settled 19,000 of 40,000 transfers/s at a median
of 9.3 s, against 1.5 s without flow control. The core had a second baseline, which stopped at 300 ms.

## Decision

The core measures the baseline beside the queues, and is the only source of it, for the window and for the pacing of acks.

- A peer's baseline is its ping, two of its syncs and one of the owner's. Announcements overtake batches, so their echo is the ping.
- The load signal is the lateness of the (f+1)-th latest ack against that baseline, plus the waits for signature checks and for the executor.
- The window is a rate x (baseline + target). A longer path widens it at once. The rate doubles in a round trip without a queue, and settles where the target is queued.
- The target is 100 ms, or a third of a longer baseline.

The group commit's pause was the other suspect for the slow syncs. It is unchanged, and the median is back at 1.6 s, so the window was the cause.

## Options

| question | option | result |
|---|---|---|
| which ping | the least of the last 10 s, as first designed | Not built. A quorum that moves 400 ms away would count as a queue for those 10 s. |
| | **the newest** | It follows a distance in one round trip. It also contains the queue of a full link, up to 1.5 s as measured, so a longer baseline widens the window only while no ack is late. It counts up to 600 ms. |
| which quorum | the baseline of the nodes in the certificate | Not built. Four hostile nodes that ack just before the last correct one would set it. |
| the window's state | a size | After syncs became slow it needed 2.5 s to grow, since it doubles once per round trip of 0.7 s. |
| | **a rate** | See the table below. |
| the sample | the newest certified batch | It was often the empty batch of a fence, which was sealed later. The baseline was 600 ms short, and the simulated slow fifth node got 8,000/s. |
| | **each batch with requests, and the least of 100 ms** | A burst that drains by itself no longer counts. |
| sync or load | the bytes of a group commit at 64 MB/s are load | A disk of 5 MB/s looked like a slow sync. Beside hostile lanes that fill it, four of six seeds waited over 4.2 s. |
| | **a regression on consecutive group commits** | 3.0 to 4.2 s on six seeds, and 3.3 to 4.4 s with the status rule below. The first window had 2.9 to over 4.2 s. |
| | counting group commits without a sync | At 2,000/s they reset the estimate, and the longest wait was 7.0 s. Without them it is 1.6 s. |
| the fair rate | only at the target delay | Beside those hostile lanes, two of six seeds waited 4.2 and 4.7 s with an exact disk speed, and none at the measured delay. |

## One host

One run each, of 11 to 16 s, with 13 nodes and the banks on 32 shared cores. The host was near its limit: the generators were 44 to 230 ms late, and the
last column is from a build without link-time optimization that used 17 to 20 cores. "Before" is from separate machines.

| scenario | before | first version | final |
|---|---|---|---|
| `slow-syncs`, settled and median | 19,000/s, 9.3 s | 39,500/s, 1.6 s | at 2,000/s: 1.4 s |
| `four-down-distant-fifth`, longest wait | 18.7 s | 3.3 s | 3.1 s |
| `four-hostile-slow-fifth`, longest wait | 13.3 s | 6.4 s | 12.8 s; the host carried only 32,000/s before the disk became slow |
| `full-links-80`, goodput and replacements | 18,100/s, 1 | 11,500/s, 1 | 26,900/s, 0 |

## Full links

Wrong guess: that refused requests and repeated batches fill the link. In the simulator, at 80 Mbit/s, the averages per node were:

| traffic | Mbit/s |
|---|---|
| vote vectors, whatever the load | 30 to 36, and 13 since the [intervals follow the load](pace.md) |
| forwarded certificates | up to 13, and all of them go to the master's primary |
| fetched batches and certificates | 1 to 3 |
| lookups, their answers and refusals | 4 to 14 |

A queue makes the primary's announcements stale, so all twelve peers forward certificates that it already holds, and its downlink makes it late.
A node now pauses after a certificate, for three times the excess of its ping over 100 ms.

`dimora-sim trouble full-links-80 --transport quic`, seed 1, one run each:

| change | goodput/s | longest wait, s | replacements |
|---|---|---|---|
| the first window, at fixed intervals | 9,000 | 10.0 | 1 |
| this window | 12,700 | 9.0 | 1 |
| and intervals that follow the load | 23,500 | 6.4 | 1 |
| and the status rule: the oldest uncertified batch closes the window before a delivery does | 27,200 | 5.9 | 1 |
| and the pause after a forwarded certificate | 31,600; seed 2: 25,100 | 3.5; 5.6 | 0; 1 |
| and fetches that wait for twice the link's queue: dropped | 30,000 | 3.4 | 1 |
| and no fair rate: dropped | 28,000 | 5.3 | 1 |

The status rule first applied in a stall too, so requests waited for two primaries in `held_lanes.rs` (5, 115 and 0 on three seeds). It now needs a recent delivery (0 on four).

The remaining simulated replacements are under the lag rule: the primary's proposals are 200 to 350 ms late for a second.
On real nodes the testbed also let the banks' streams take the link from the peers' packets. That was corrected between the two columns above.

The [plot](../docs/node.md#overload) is from a release build on one host:

| Mbit/s | 50 | 80 | 100 | 150 | 300 | 1,000 |
|---|---|---|---|---|---|---|
| goodput/s | 9,900 | 27,700 | 35,100 | 38,900 | 39,900 | 40,000 |
| longest wait, s | 10.2 | 7.8 | 3.7 | 1.8 | 0.7 | 0.5 |
| duplicates, % | 14.7 | 1.5 | 1.2 | 1.8 | 0 | 0 |

No run replaced a master. The point at 150 is a second run. The first gave 23,100/s and 10.4 s, while the nodes got 10.8 cores instead of 18.7 and the generators were 430 ms late.

## The bound on waits after healing

Seeds with a lane budget of 10 to 16 KB had a bound of 60 s instead of 15, because eight of seeds 0 to 1999 exceeded 15 s with the first window.
With this window and 15 s for all, seeds 451 and 1230 failed among about 1,300. The cause is the capacity that those seeds have drawn, and not the window:

| seed | offered requests/s | answered after healing, per second | backlog at the healing | longest wait, s |
|---|---|---|---|---|
| 451 | 20 | 31 | 186 | 15.0 |
| 1230 | 50 | 59 | 263 | 22.3 |

The bound of 60 s now holds only where the load is over twice the rate that the lanes are granted. That is about 6% of the seeds (computed), instead of half.

## Separate machines

13 nodes and 4 bank machines of 4 cores, one run each, with the first version of this window: before the regression, the status rule, the longer target and the
pause after a forwarded certificate. The client, the links and the intervals changed at the same time, so the gain is not that of the window alone.

| scenario | before | now | target |
|---|---|---|---|
| `slow-syncs`, median and settled | 9.3 s, 19,000/s | **1.47 s**, all | 0.96 s |
| `four-down-distant-fifth`, longest wait | 18.7 s | **2.61 s** | 2.5 s |
| `four-hostile-slow-fifth` | 13.3 s | **6.5 s**, median 2.0 s | 2.7 s |
| `full-links-80` | 18,100/s, one replacement | 20,400/s, **one replacement** | 18,000/s, none |
| `single-150-percent-retried` | 160,000/s, attempts' p99 3.3 s | 138,000/s, **4.5 s** | 117,000/s, 0.6 s |
| `batched-300-percent` | 563,000/s, 1.7 s | 368,000/s, **7.5 s**, **one replacement**, **42,600 transfers of small banks refused** | 288,000/s, 0.6 s |

Both overload rows are worse than before.

## What stays missed

A [later entry](slow-receivers.md) traces the full links, the two fifth nodes and the empty disk.

**Slow syncs.** The median is that of the pipeline: it is 1.4 s at a twentieth of the load.

**The slow fifth node.** In the simulator, a request with a correct entry node waits 2.0 s at the median and 2.55 s at most. The longest waits, 4.7 s there, are in the first
seconds. On separate machines they belong to small banks throughout. That fits a bank's first meeting with one of the four hostile entry nodes: its lookup starts after up to 1.4 s,
"absent" needs a fence of about 1 s, and the resend takes the usual 2 s. Wrong guess: that the journal's rotation stalls the node every 10 s. That was the simulator, which charged its four concurrent syncs in a row.

**The starved fifth node.** On one host the cluster nearly stopped, at under 3,100/s, and replaced its master; before it settled 7,000/s on separate machines. A node uses half a core at
2,000/s, so a third of one may not even carry the votes, which no admission limit reduces. The simulator does not charge for votes, and passes. The bound of 600 ms on the ping
was added after this run, since that node's own queue can be part of its ping. Neither the cause nor that change is confirmed by a run.

**The empty disk on 150 Mbit/s.** On one host the node voted again after 23 s at the full load, with a p99 of up to 2.3 s against 1.3 s before it. Those links are full without a
fault. When four more nodes were killed, nine uplinks had to carry what thirteen did, and the longest wait reached 8.7 s. No change was tried.

**Attempts in an overload.** On separate machines the p99 grows by a second per second from the onset, the worst banks are the largest, and latency is normal once their backlog ends.
That fits the client's queue from before it detects the overload, which stays and drains at the bank's fair share. It is inferred from the reports, and not from a trace.
The lower goodput of the batched case is not traced. Its primary used a quarter more processor time than the mean, since the primary's region verifies the most lanes.

In the simulator, `single-150-percent-retried` gets about half of its 41,000/s. Lookups and refused submissions take the processors, and their queue is in front of the service, where no signal sees it.

| attempt, one run each | goodput/s | attempts' p99, s |
|---|---|---|
| the first window | 20,100 | 10 |
| this window | 19,100 | 10 |
| the executor's priority in the model: kept | 22,100 | 8.9 |
| and a fair rate of at most the busiest lane's excess over the (f+1)-th: dropped | 21,900 | 9.1 |
| and a target of 50 ms, with a quarter of the window as spare credit instead of half: dropped | 21,600 | 9.4 |
| eight times the processor share for sessions in the model: dropped | about 13,000, since a refused request is sent again at once | not finished |
| no credit for 500 ms after a refusal: dropped. At 80 Mbit/s it gave 25,400/s instead of 27,500 | 22,000 | 9.0 |

Not tried: skipping the queued signature checks of a batch that is already certified.
