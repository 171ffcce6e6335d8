# An invalid payment's status gave the reason `zero_amount`

**Found by** a model that read the status of refused transactions.

**How it showed.** The first answer named the fault, and a later status read said `zero_amount`.

**Cause.** The gateway has the ledger reject an invalid transaction by submitting it without an amount, and a read passed that reason on.

**Fix.** A read gives `invalid_transaction`, or `FF01` in XML.

**Tests.** `status_of_a_forwarded_or_invalid_payment_is_its_own`.
