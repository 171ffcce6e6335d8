# The backlog of an overload stays in the client

**Problem.** No file of `scenarios/overload/` met its limits on real processes. Small banks waited up to 4 s, large ones 10 s for a refusal, and less settled the more was offered.

## Where a small bank's seconds went

4 nodes on 2 cores, 1,200 banks, one transfer per request, with each node's gauges read every second. The host was busy, so compare only within a row.

| place | evidence | fix |
|---|---|---|
| The runtime of the `banks` thread | A node's gauges stood still for 5 to 10 s, and in one second it sent no receipt. Tokio serves tasks that another thread has woken once per 31 polls. Blocks and refusals arrive that way | every second poll |
| The thread's share of a core | It had the low priority of the verifiers, got 10% of a core, and its rounds took 0.3 to 1 s. With the priority of the votes, small banks' median fell from 2.7 s to 0.8 s | that priority |
| Sockets | A client sent without a limit until its first refusal, which came last in the socket | the send window |
| Handshakes | Overflow and copies opened a further connection per bank. On the quiet host `accept` took 2 core-seconds of the first seconds | f+2 standby connections |

From admission to the receipt a request took 250 to 450 ms meanwhile, so none of this showed in the controllers. The window that followed the thread's rounds is removed: it shrank admission for small banks too, and freed nothing that the priority does not.

## Decision

A **barrier** follows the client's requests through the socket and the node's fair queue. The client keeps a round trip and 80 ms of what the barriers show in flight per node, and the rest waits in the client.

| option | why not |
|---|---|
| A window on receipts | A slow master could throttle the load that exposes it |
| A share that the node announces | It needs a further controller with a delayed feedback, and does not see the bank's own link |
| Not reading a bank whose queue is full | A released client would never be refused |
| Delaying pongs instead of a new message | A stall would look like a slow uplink to large requests |

The client fails a request only while its backlog keeps reaching new maximums. So a burst, the backlog of a stall and a caller with a fixed concurrency wait, as they did before the two controllers.
A node without a quorum holds a barrier, which ends the client's back-off of up to 2 s as soon as it can order.

## A steady rate under a sudden delay

The admission window took slower syncs or a longer route for a queue. Requests now pass at 1.5 times the lane's recent rate while a gap between certificates explains the delay.
Simulated with the real client; cells are the failed attempts and the longest wait.

| | without | with |
|---|---|---|
| syncs of 80 ms, 7 nodes, 4,000/s; the first version, at 1.25 times | 3,415; 3.2 s | 45; 2.1 s |
| syncs of 200 ms, 4 nodes, the same | 18,872; 5.7 s | 0; 2.5 s |
| round trips 200 to 1,000 ms longer, 2,000/s | not run | no refusal |

It costs the start of an overload: at 1.5 times the capacity a small bank's longest wait rose from 0.77 to 0.95 s, together with the other changes of that commit.

## What failed

- **Counting refused bytes as admitted**, twice, kept the window at ten times its share. Refusals halved once they were deducted.
- **A window that a refusal closed** had no barrier in flight, and stayed shut for 5 s.
- **A full window that is never late** let one hostile node keep requests in the client for 3.6 s. A model that attacked the change found it.
- **Opening the last connection on demand** was the storm of handshakes above.
- **The steady rate without a bound on the node's own verifier** grew that queue to 1.5 s, since it shows in no certificate. For gaps of over 1 s it doubled small banks' waits in a flapping partition.
- **Not moving unconfirmed requests** in an overload changed nothing. A saturated uplink settled 1,028 requests of 2,560, and about 2,300 once further nodes started with a small window.

## Figures

A quiet host without AVX-512, two clusters at once, each with 4 nodes on 4 virtual processors and 2,400 banks. One run each, presigned. The new build still had the storm of handshakes, the closed window and the unbounded verifier.
**The capacity there is about 55,000 single transfers/s, not the 75,000 that the files assume**, so they offer 2 and 4 times the capacity without a load factor.

| scenario | before: settled/s; small banks' longest wait; the large ones' p99 | after | lateness, ms |
|---|---|---|---|
| `half-more-single` | 26,400; 3.4 s; 6.5 s | 33,900; 2.3 s; 1.5 s | 11, 6 |
| `threefold-single` | 17,200; 10.0 s; 10.1 s | 32,900; 6.3 s; 2.1 s | 27, 108 |
| `half-more-batched` | | 480,000; 1.1 s; 1.4 s | 2 |
| `threefold-batched` | | 443,000; 2.3 s; 1.6 s | 13 |
| `spike` | | 51,800; 5.8 s | 178 |
| `flapping-partition`, any bank | | 8.6 s | 12 |
| `banks-return`, any bank | | 2.97 s | 126 |

The final build, on 2 shared cores with 1,200 banks and 66,000/s offered, about 3 times their capacity. One run each; the generators were at most 21 ms late.

| the 200 largest banks | settled/s | banks beyond rank 600: first 2 s, then | large ones' p99 |
|---|---|---|---|
| use the window | 15,000 to 42,000, as the host's load fell | 1.2 s, 0.9 s | 1.7 s, 1.2 s |
| send no barriers, like a released client | 16,000 to 25,000 | 1.3 s, 1.1 s | 2.9 s, 1.3 s |
| ignore refusals too | 10,000 to 23,000 | 1.1 s, 1.0 s | 1.5 s, 1.4 s |

Under 0.2% of the ordered requests were duplicates in the last two. A ramp from 0 to 25,000/s in 3 s, with a Zipf exponent of 1.7, had no refusal and a longest wait of 383 ms. `half-used-uplink` was normal after 1.25 s.

The files themselves, on the same cores at a load factor of 0.33, while the host was saturated and the generators 140 to 270 ms late: small banks waited 4.6 s in `half-more-single`, 6.6 s in `threefold-single` and 4.7 s in `spike`,
any bank 9.5 s in `flapping-partition` with 1.3% duplicates, and 2.5 s in `banks-return`. `control-single` had passed just before. **The final build has not run on a quiet host.**

## What stands in the way

- **Substitutes.** The window keeps certificates about 100 ms late, which is what calls substitute verifiers. An overload had 3.3 signature checks per settled request against 2.07, and the checks are half of the nodes' time. In the simulator the verifiers settle either 3,100 or 2,400 of 3,000/s at 1.5 times their capacity, and small changes flip that.
- **The first 2 s.** Each busy bank overshoots by about 200 ms on each of f+2 nodes, and each small one sends a round of copies before its pongs return. In the simulator the acks also run ahead of an executor whose speed is not known yet.
- **Fairness changes the mix.** A request of a small bank has its own read, write and key. The same nodes settled 55,000/s of the Zipf load, 79,000/s of the largest banks' backlog, and about 45,000/s of a fair share for all.
- **A share is per node.** A bank between one node's share and f+2 times that must find further nodes, which takes it over 1 s at first.
- **Duplicates after an outage** are 3.6 to 4.4% in the simulator. Most pairs are in lanes on different sides of the partition, within a few blocks.
- **Banks that return** after 8 s at a third of the capacity cannot all be served in 3 s: the backlog alone takes 2.7 s, a receipt 0.25 s, and a handshake as long. With fair shares it is 4 s.

`overload-onset.md` continues this.
