# Ledger time comes from the batches

## Problem

Expiry and the id window need a time that all nodes derive alike, that f nodes can neither advance
nor freeze, and that does not block a re-proposal after a long stall.

## Options (argued, not measured)

| option | fault |
|---|---|
| the primary stamps the proposal; voters compare it with their clocks | a re-proposal after a stall fails the check for ever, or must be exempt; a primary can lag time within the tolerance |
| the proposal names 2f+1 statements and takes the median of their clocks | a hostile node sends the primary a statement that nobody else has, and every voter must fetch it on every proposal: one more round trip, charged to a correct primary |
| the proposal carries those statements | 11 KB per proposal instead of 0.6 KB, five instances, twelve receivers |
| **each batch is stamped by its owner, and ackers refuse the future** | none found |

## Choice

The last one. The primary has no say, so there is nothing to check in a proposal. A hostile owner can
only stamp its own batches early, and the block takes the maximum. Clocks need no signature, because
they enter no certificate; they travel in the progress announcements.

The owner uses the median and not the (2f+1)-th highest clock: with 4 nodes down the latter is the
slowest remaining clock, so one stepped clock would stop time.

Time advances only with batches. The idle heartbeat is therefore an empty *batch* and not an empty
proposal, which also sends it through all instances and the watchdog like any other.
