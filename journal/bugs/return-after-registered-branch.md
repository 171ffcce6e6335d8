# A settled return read `RJCT` after a branch had registered

**Found by** a model that checked its record of clients' requests against the promises.

**How it showed.** A return that named the payer by a branch's BIC settled. After the branch registered, the same message got `RJCT`. A resent recall reached
the branch as well as the head office.

**Cause.** The other bank was part of the derived id, and was looked up anew for each copy.

**Fix.** The gateway asks the ledger which of the banks that the BIC has named holds the original or an earlier copy, and uses that one. See
[payment-identity.md](../payment-identity.md).

**Tests.** `every_input_keeps_its_first_outcome_after_every_change`.
