# An expired instant payment read `ACSC`

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** An instant payment expired, and its payer reused the id after the id window. The payee's late acceptance of the first payment settled the
second, and read `ACSC`.

**Cause.** A decision names a payer and an id, which name another payment after the window.

**Fix.** A decision is compared with the reservation that the gateway delivered, and with the amount and times that it states. See
[stated-originals.md](../stated-originals.md).

**Dropped.** A height in the delivered `MsgId`. Hubs recognise a redelivery by it, and recalls quote it without knowing a height.

**Left.** A decision with only the delivered `MsgId` and a fresh `CreDtTm`, through a gateway that has not delivered the first payment, has the bytes of a
decision on the second. Only the first payment's existence could tell that it is ambiguous, and that is over an id window old:

| option | why not |
|---|---|
| search the account for an earlier entry under the id | The search has no bound, and precedes every such decision, which has 10 s. |
| a permanent marker for each expired reservation | A payer fills the permanent log with them, and the reused id could never be decided by its `MsgId`. |
| require the amount unless this gateway has delivered the payment | After a gateway's restart, all instant payments of a hub that follows the released guide would expire. |

**Tests.** `payment_that_reuses_an_id_never_confirms_the_expired_one`. `decision_with_only_a_reused_message_id_confirms_nothing_at_another_gateway` is
expected to fail.
