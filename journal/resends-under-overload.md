# Resends under overload

## Problem

On 13 separate 4-core machines, 500,000 transfers/s were offered in requests of 100. A node executed
about 330,000/s, and the banks got receipts for about 180,000/s. After an outage on one host, a backlog
drained so slowly that 17,846 requests were unanswered after 40 s, with the nodes half idle.

## Causes and fixes

| cause | fix | effect |
|---|---|---|
| A resend was recognised only until its batch entered a block. Under overload most of the wait is *after* that, in the executor's queue. | Recognise it until the block is executed. | 180,000 to 265,000 receipts/s, one run each |
| The client sent its backlog oldest first. With a queue longer than the timeout, each request went out just before the client gave up on it. | Requests in the last quarter of their timeout go last. | in the client's model, receipts for 1,902 of 3,860 executed requests before, and over 95% after |

## The collapse with one transfer per request

On those machines a steady 90,000/s held for 4 s. Then one hiccup took latency over the 500 ms resend
delay, and throughput stayed near 60,000/s. The same happened to the plain reference scenario on one
host, when a package installation ran beside its first second: p50 2.4 s, and no recovery in 8 s.

Per-thread CPU and the nodes' counters showed three loops, each of which turns a delay into load.

| loop | evidence | fix |
|---|---|---|
| 2,400 banks open 4 connections each, time out, and close idle ones after 3 s | 9,261 failed handshakes; generators 1.1 s late | standby connections (`client-failover.md`) |
| every node verifies every lane once a verifier is 75 ms late | 440,000 checks/s instead of 200,000 | substitutes (`signature-verifiers.md`) |
| a resend of a stored but uncertified request is ordered again, up to 4 times | 46,000 receipts/s for 27,000 saved | hold it (`replica/resends.rs`) |

The three were built together, so their separate gains are not known. Longest waits at 40,000/s, one run
each:

| scenario | before | after |
|---|---|---|
| 0.75x master with 3 colluding backups | 1.8 to 7.2 s | 1.4 s |
| master cut off | 6.2 s | 2.5 s |
| four silent masters in a row | 16.6 s | 16.4 s |

The last row did not move, and had three causes of its own.

| cause | fix | longest wait |
|---|---|---|
| The first block after a stall had over 100,000 outcomes, which was the limit on those that wait for replies. Nodes dropped it, and 155,000 requests were resent. Also, a half-full table shrank every share to 512 bytes. | a limit of 2^20, and the table rule of `overload-admission.md` | 8.4 s |
| Nodes finish a large block at different times. One bank took that for a withheld receipt, closed the connection and resent 12,000 executed requests, which waited for the next master. | the allowance grows with the latency, and a demoted node's connection stays open | 4.95 s |

**Wrong guess: a fixed hold of 300 ms.** Under four flooding nodes it added 300 ms twice to every bank
that had to leave one of them. The hold now lasts as long as the node's own batches are late. If they
are not, the fault is that one lane's, and a second copy is what the bank needs.

Refusing resends first under congestion was rejected: a resend is also how a bank escapes a censoring
entry node, and hostile nodes can cause congestion.

## Twice the capacity

At 270,000 single transfers/s the nodes ordered 140,000/s, and the banks got 82,000 receipts/s.
`verify ledger` counted 6.05 million ordered transfers for 3.53 million settled. I guessed at the samples,
since 2,400 banks with four samples of four copies each are 38,000 requests per round. Counters in the
client showed 0.9 million copies of samples, and 8.2 million requests that were moved by a demotion.

One run per row unless two are shown, cumulative. The generators ran 3 to 7 s late in all of them.

| change | saved/s | duplicates among the ordered |
|---|---|---|
| none, host with 3% of its time stolen | 82,491 | 42% |
| time in the client's own queue does not make a request overdue | 130,941 | 32% |
| not kept: new samples at most every 500 ms | 135,863 | 30% |
| the margin for "overtaken" grows with the carrier's latency | 136,323 | 32% |
| late refusals change the entry node, but move no admitted request | 105,237; 129,043 | 29%; 25% |

Before the first change, a request that left the queue after 500 ms went to five nodes at once. The pause
between samples was dropped because a censor gains the same 500 ms. The margin was my second wrong guess:
7.0 of the 8.3 million moves came from late refusals, which are late because the client reads them late.
The last two changes cut duplicates, and their effect on the rate is within the noise.

The fourth run also had a false replacement under `lag`, with all 32 processors saturated.

Three alternating runs on another host, 486ce4f against 4ba4ba2, saved 78,883, 96,174 and 92,290/s before, and
112,368, 106,794 and 96,726/s after. One run before and two after had a false replacement. On separate machines
about half of what is ordered at twice the capacity is still a duplicate. The next step would be to answer a
resend from the outcomes of recent blocks, since a client that reads late resends what has been executed.
