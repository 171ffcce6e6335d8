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

On loopback, with 4 nodes, two gateways and 256 callers on 4 cores of a busy host: 1,500 to 2,000 payments/s, p99 182 to 235 ms (three runs). `benchmarks/instant_payments.py` measures the reference network.
