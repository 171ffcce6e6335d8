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

## Not fixed

With one transfer per request, those machines reached 100,000/s on a ramp. At a steady 90,000/s they
held for 4 s. Then one hiccup took latency over the 500 ms resend delay, 2,400 banks opened connections
to four more nodes each and resent, and throughput stayed near 60,000/s. The likely cost is the
handshakes, the signature checks of the copies, and copies of requests that are not yet certified.

Refusing resends first under congestion would stop it, but a resend is also how a bank escapes a
censoring entry node, and hostile nodes can cause congestion. Holding a resend for a moment while its
batch is stored but uncertified looks safe, and was not built.
