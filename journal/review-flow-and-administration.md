# Review of flow control, administration and customer payments

The review looked for a wrong, doubled or lost payment, a false answer, a leak and a permanent stall. It found two defects.

## Two hostile entry nodes could censor a bank

A transient refusal starts a node's back-off, and a `Credit` message ends it. A hostile node sent both. With two such nodes first in a bank's ranking, the request alternated between them. Neither held it long enough for a lookup, so neither was distrusted. By the code, a `Pong` ends the back-off too.

Longest wait of one request in the dispatcher's model, with refusals after 40 ms (`entry_nodes_that_end_their_own_backoff_cannot_keep_a_request`):

| hostile nodes | before | after |
|---|---|---|
| 2 that only refuse (control) | 280 ms | 280 ms |
| 4 that only refuse (control) | 520 ms | 360 ms |
| 1 that refuses and sends credit | 240 ms | 240 ms |
| 2 that refuse and send credit | no receipt | 280 ms |
| 4 that refuse and send credit | not run | 360 ms |

Ignoring `Credit` would leave the other messages, and a back-off that no message ends would delay the end of each outage. So each request records its `failed_holders`, and goes to one of them only if no other node can take it. The set is cleared at f+1 nodes, or one outage would fill it with every correct node.

Open: a quick refusal still causes no distrust, so hostile nodes can add up to f refusals to every request. Refusals just under half of `resend_delay`, and this attack during an overload, were not measured.

## One invalid transfer failed its whole group

`Coalescer` isolated only linked transfers. A two-phase return made the shared request invalid, so unrelated callers got its error. Nothing was sent. It now groups only a transfer that is a valid request alone (`invalid_transfer_fails_no_other_transfer_of_its_group`, which failed before the change). That costs one encoding and one hash per transfer.

By the code, a transfer larger than a request also made the grouping loop spawn empty groups forever. A group now has at least one item. The gateway validates transfers before it groups them.

## Suspicions checked only by reading

| suspicion | result |
|---|---|
| A refusal or an overload reads as a rejection | `TransferReport::from_error` always gives `unknown` |
| The import's retry pays twice | it resends the same ids and creation times |
| A chained or two-phase return avoids the limit on the sum | request validation refuses both |
| A resend resets the returned sum | the rewritten record keeps it |
| A redacted batch uses up a command's number | execution refuses it first |
| A failed batch has a partial effect | it is planned on copies, and the alias cache is reset |
| A bank reads the operators' ledger queries | they require an operator |
| The constant nonce encrypts two plaintexts | the key is a keyed hash of the context and the content |
| Bars leave no correct primary | at most f nodes are barred, and a batch cannot hold a bar |
| f nodes force a handover through relays | it needs f+2 silent peers |
| A cached absence of a payee's key exposes a reference | it does if a program calls `seal_payment` without `require_key` or `prepare_keys`, or if the payee registers its first key during an import. `send_payments` now reads the keys of such payees once per request, and seals again. A key that is registered within that one round trip still misses it |

Not read: the CSV parser of batch commands, daily closes, the operators' report commands, most of the pacs parser, and the watchdog's `overtake` rule, suspects and verdicts.
