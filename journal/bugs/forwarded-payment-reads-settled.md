# A forwarded payment read as settled although it was never sent

**Found by** a model that forwarded delivered payments.

**How it showed.** A bank sent a payment on under the `MsgId` with which it had been delivered. A pacs.028 for it gave the status of the incoming payment.

**Cause.** A delivered `MsgId` names the incoming payment, whoever the request addresses.

**Fix.** A new payment under a delivered `MsgId` is refused, and the address of a pacs.028 is compared with the payment's banks.
A request without an address gets `PDNG` if the bank has had such a payment refused, which costs it one more ordered read.

**Tests.** `status_of_a_forwarded_or_invalid_payment_is_its_own`.
