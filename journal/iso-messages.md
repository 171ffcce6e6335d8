# One ISO 20022 message per request

A hub that sent each pacs.008 to `/v1/files` got 140 payments/s, a twentieth of the JSON rate, and 94% of 256 callers got HTTP 429. A file takes one of four slots and a signed request of its own.

| option | verdict |
|---|---|
| more file slots | each message still costs a signature and its own lookups |
| **parse in memory, and join the JSON path's batches** | chosen. A payment that waits for its payee holds no slot |

Lookups of banks are shared between messages for 1 s. With 256 callers the first version reached 0.40 to 0.45 of the JSON rate, at about 500 µs of gateway time per message against 60. Most of that was [the key exchange](customer-details-speed.md). It is now 0.68 to 0.86, at about 200 µs (three runs; 4 nodes, two gateways and the callers on 4 cores of a busy host).

## An invalid payment

Answering `RJCT` without the ledger would hide that an earlier copy of that id was paid. So an invalid payment with a usable id is sent as a transfer that the ledger rejects, after its duplicate check.

## Recalls

| option | verdict |
|---|---|
| a channel between gateways | banks would need each other's addresses, and a message could be lost |
| a new operation | it needs its own ids, deduplication, entries and encryption |
| **a transfer of zero with details and `return_of`** | chosen. It has all four already, and moves no money |

The ledger does not look the original up, so a recall also reaches the payee after the id window. A return does not, since the original's record holds the returned sum.

## The payee's reference to a payment

An id is unique only per payer, and a gateway stores nothing. So the `MsgId` of a delivered message encodes the payer and the id, and a pacs.002 that quotes it needs no table.

## Validation

The emitted messages of the tests validate against the official schemas with xmllint when `ISO20022_SCHEMA_DIRECTORY` is set. The schemas are not in the repository, so CI does not check that.

## Found by a test from the guide

A tester ran 1,965 payments, 1,812 returns and 186 recalls under 31 kills of gateways and 15 of nodes, and each ended exactly once. Four wrong results came from other inputs.

| find | cause | fix |
|---|---|---|
| a pacs.009 for a third bank arrived as the payee's own money | only a cover payment had details | every pacs.009 has them, so it needs the payee's details key too |
| an acknowledgement of a recall settled the pending payment | `OrgnlUETR` was used whatever `OrgnlMsgNmId` said | such a message is refused. Resolving it would need a second meaning for each identifier, and a resend already gives the status |
| the expiry of an incoming payment read as the rejection of the bank's own, if their UETRs were equal | an id is unique only per payer | that pacs.002 has the delivered `ClrSysRef`, the payer, and no UETR |
| two returns to two banks conflicted | the same | the derived id covers the receiver |
