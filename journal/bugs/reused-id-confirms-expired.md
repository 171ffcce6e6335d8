# An expired instant payment read `ACSC`

**Found by** a model that sent ISO 20022 messages to a running cluster.

**How it showed.** An instant payment expired, and its payer reused the id after the id window. The payee's late acceptance of the first payment settled the
second, and read `ACSC`.

**Cause.** A decision names a payer and an id, which name another payment after the window.

**Fix.** A decision is compared with the reservation that the gateway delivered, and with the amount and times that it states. See
[stated-originals.md](../stated-originals.md).

**Dropped.** A height in the delivered `MsgId`. Hubs recognise a redelivery by it, and recalls quote it without knowing a height.

**Tests.** `payment_that_reuses_an_id_never_confirms_the_expired_one`.
