# A UETR that was reused for another customer was reported as settled

- **Found by:** a model that reviewed the importer.
- **How it showed:** the second message got `ACSC` with `DUPL`, and its creditor was never paid.
- **Cause:** the ledger compares a repeat only by payee, amount, currency and reference.
- **Fix:** each XML transaction is sent with a transfer of zero under a derived id, whose reference is a 32-bit hash of the customers (`customers.rs`). The ledger answers another hash with a conflict, which counts only if that record is from the block of the transfer's outcome.
- **Tried and dropped:** the hash in the reference, which makes every file from before the upgrade conflict with itself. The reserved flag 8 of a transfer, which older nodes cannot decode, and a client cannot tell which rules its cluster runs.
- **Tried for a first attempt without a record, and dropped:** a conflict for every XML repeat of it. That catches the other customer, but it answers the true repeat of every CSV, JSON or b6509b0 transfer with a conflict, since the ledger holds the same bytes in both cases.
- **Cost:** two id records and two executions per XML transaction, also against the record limit. A node can confirm a guess of all hashed values. A transfer that was first sent without a record is compared as before.
- **Test:** `repeats::reused_uetr_with_another_creditor_is_a_conflict`, `pacs_elements::customer_digest_depends_only_on_who_pays_whom`.
