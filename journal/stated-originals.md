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

## Speed

The first version read each record by itself, 256 at a time, then the accounts, and then the details in pages of 64, since their length was fixed when the read began.

| change | gain |
|---|---|
| 128 records per query; the first pages of entries together; pages of details that grow during a read (not timed apart) | 8,192 returns at 80 ms fell from 11.5 to 2.2 s, and decisions from 4.0 to 2.5 s (one run each, development builds) |
| a pacs.028 is answered from the record that was compared | 88 to 58 ms |
| the query of the records returns the accounts too | a pacs.028 from 58 to 38 ms, a return from 82 to 61. As a concurrent request, they mostly fell into the next block |
| an import fetches its settlement days outside its window | 20,000 payments at 80 ms from 1.93, 1.94 and 1.99 s to 1.46, 1.60 and 1.63 |
| an import derives its guards on several threads | none that three runs could show |

Four nodes and two gateways on 16 cores, in ms. Two runs, alternately with 486e590; that build has thin LTO, and this one none. The round trip of 80 ms is between the banks and the nodes.

| request | 486e590 | now | 486e590 at 80 ms | now at 80 ms |
|---|---|---|---|---|
| a pacs.028 with an `EndToEndId` | 24, 24 | 37, 39 | 98, 98 | 346, 346 |
| a return with one | 25, 25 | 61, 61 | 98, 101 | 444, 445 |
| 8,192 decisions | 149, 177 | 944, 976 | 227, 254 | 2,033, 2,047 |
| 8,192 returns | 293, 293 | 721, 828 | 392, 410 | 1,715, 1,792 |
| 8,192 status requests | 1,456, 1,622 | 715, 782 | 5,198, 7,510 | 1,872, 1,898 |
| a pacs.008 to an unregistered branch | 24, 25 | 50, 51 | 99, 99 | 199, 203 |
| an import of 20,000 payments with UETRs | 567, 633 | 691, 717 | 1,238, 1,261 | 1,490, 1,620 |
| a camt.053 with details | 969, 972 | 915, 944 | 5,297, 5,297 | 5,161, 5,199 |

**What stands in the way.** 486e590 compares nothing. A comparison is three dependent reads: the record, its entry and its details. The settlement day is a fourth.
A record that held the position of its details would save one, and enlarge every record. 8,192 keys also weigh 65,536 operations, which is half a second of a lane's rate (computed).

A payment to an unregistered branch waits for an ordered read, which shows that the branch has not just registered. The nodes' unordered list of updates lags
the receipt of a registration, so it cannot replace that read. A transfer could state how many banks its payer knew, but the gateway would then have to plan a refused message again. That was not built.

A statement at 80 ms reads one page of entries per round trip.

Not covered: [identifiers that the nodes have pruned](bugs/return-names-two-payments.md), and [a decision that states only the delivered `MsgId` of a reused id](bugs/reused-id-confirms-expired.md).
