# All that a message states about its original is compared

**Problem.** A decision, a return, a recall, an answer or a status request names its payment in up to six ways. The gateway used one and ignored the others.

**Rule.** One identifier selects the payment, and every other identifier, amount and status must agree with it. A difference refuses that transaction alone. A decision or a request then gets `PDNG`, since its payment is still open.

The record has the amount, and only the encrypted details have the `EndToEndId`. So a comparison takes an ordered read of the record, and a search of the account for the entry at its height. An instant payment has 10 s, so the gateway keeps the reservations that it has delivered in the last hour, and a decision on one needs no read.

## Options

| option | result |
|---|---|
| a height or a digest in the delivered `MsgId` | It would tell two payments under one id apart without a read. But hubs recognise a redelivery by that id, and a delivered recall must quote it without knowing a height. |
| a digest of the identifiers in the record | It enlarges every record, and payments of 0.3.0 lack it. |
| refuse the whole message | One payer's text could then make other payers' instant payments expire. |

## Cost

Measured as in [payment-identity.md](payment-identity.md#cost), in ms.

| request | 486e590 | now |
|---|---|---|
| a decision with an `EndToEndId` on a delivered payment | 27 | 29 |
| a pacs.028 with only a UETR | 27 | 29 |
| a pacs.028 with an `EndToEndId` too | 27 | 88 |
| a return with an `EndToEndId` | 27 | 87 |
| 2,000 such returns in one message | 124 | 681 |

Not covered: identifiers in details that the nodes have pruned, and a decision that states only the delivered `MsgId` of a reused id, through a gateway that has not delivered the earlier payment.
