# A pruned account switched off the check of a return's identifiers

**Found by** a model that read the fix of `recall-search-too-narrow.md`, before its release.

**How it showed.** A return of a payment without identifiers executed although it stated an `EndToEndId` that no recall had, if it stated the right amount and its bank had a dormant, pruned account.

**Cause.** The search for a recall ended at the first page with a pruned entry, and counted that account as not read back to the payment. The identifiers then counted as unknown. The payment's own account
had the same effect if pruning ended in the payment's page.

**Fix.** The search reads the unpruned rest of that page, and counts the account as read. The payment's entry has been found, so pruned entries are older.

**Cost.** Up to 12 more reads for each pruned account. If pruning passes a recall between the two searches, its return is refused. Not timed, and no tester has checked the fix.

**Test.** `return_with_another_identifier_is_refused_beside_pruned_entries`.
