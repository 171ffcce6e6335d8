# Instant payments without polling

An instant payment is a two-phase transfer with a deadline. Its p99 from submission to outcome must stay under 1 s, and it has two waits: the payee's for the reservation, and the payer's for the decision. The feed polled one node for a hint and then made an ordered read, and a payer had to poll each transfer.

| option | verdict |
|---|---|
| poll faster | the ordered read after the hint still costs a block, and a node allows a bank 200 queries/s |
| a lookup per waiting payment | the load grows with the number of payments that wait for a slow payee |
| a node pushes entries | one node is not trusted, and a subscription is state that must survive reconnections |
| **a long poll of the account's end at 2f+1 nodes** | chosen. f+1 equal answers count, so f silent nodes delay nothing |

An answer carries up to 256 new entries, which saves the round trip of a history query. A client has one poll per node, which all its feeds and waits share, so 256 waiting callers cost the nodes what one does. Polls are paced, so a busy account does not cause one per block.

The payer learns the outcome from its own account: a settlement or a release that ends a reservation. A settlement looked like that of an immediate transfer, so it now carries the reservation's expiry.

## Measured

On loopback, with 4 nodes, two gateways and 256 callers on 4 cores of a busy host: 1,500 to 2,000 payments/s, p99 182 to 235 ms (three runs).

`benchmarks/instant_payments.py` measures the reference network, with payer and payee 80 ms apart, 64 callers and 500 other transfers/s. Here its 13 nodes shared 4 cores of a host with a load average of 100 to 110. Three runs, in ms:

| | p50 | p99 |
|---|---|---|
| a plain pacs.008 | 287, 349, 342 | 358, 449, 400 |
| an instant one | 738, 854, 789 | 862, 1,034, 1,190 |

So the target of 1 s is not shown: one run met it. At a load average of 175 to 220, p99 was 1.2 to 5.2 s. The median is two blocks plus 105 to 165 ms for both feeds, so what stands in the way is the time of a block on starved cores. It has not been run on a quiet machine.

Three later runs on 3 shared cores, at a load average of 64 to 78, had a p50 of 734, 1,060 and 1,217 ms and a p99 of 1,231, 1,205 and 2,768 ms. A plain pacs.008 had a p50
of 299 to 391 ms. None met the target, and the quiet machine was not available.
