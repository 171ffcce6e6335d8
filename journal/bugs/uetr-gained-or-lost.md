# A payment that gained or lost its UETR paid twice

**Found by** a model that read the derivation of ids.

**How it showed.** A pacs.008 that was resent with a UETR added or removed had another id, and settled again.

**Cause.** Only a transaction without a UETR wrote a guard.

**Fix.** A transaction with a UETR writes the same guard, with a value that all UETRs share. So two UETRs do not stop each other, and either stops a copy
without one. See [payment-identity.md](../payment-identity.md).

**Cost.** One more record for each payment with a UETR. The times are in [payment-identity.md](../payment-identity.md).

**Tests.** `payment_that_gains_or_loses_its_uetr_is_one_and_two_uetrs_are_two`. After the id window, a copy without a UETR still pays again:
`transaction_without_a_uetr_keeps_its_id_in_another_message` is expected to fail.
