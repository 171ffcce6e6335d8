# A reader of pacs.002 resent a conflict for ever

- **Found by:** a model that reviewed the importer, by reading.
- **How it showed:** a conflict has the status `PDNG`, and the OpenAPI document said to send a file again after any `PDNG`.
- **Cause:** `ACSC` makes a reader book the details and `RJCT` makes it pay again, so `PDNG` with `AM05` had been chosen. The OpenAPI text left out that exception.
- **Fix:** OpenAPI and the guide both say that `PDNG` with `AM05` is final. No other result has that code.
- **Tried and undone:** `BLCK`. The schema takes any four characters, but the external code set defines it as "previously reported with status 'ACWP' is blocked, for example, funds will neither be posted to the Creditor's account, nor be returned to the Debtor" (six public copies of the list agree). A standard reader would book as debited and frozen an amount that never left the account, and one that follows b6509b0's guide does not know the code.
- **Still open:** a reader that ignores the reason code goes on resending. That pays nothing.
- **Tests:** `conflicts::conflict_with_a_live_transfer_is_pending_with_am05`; `transaction_status_alone_shows_that_a_conflict_is_final` is expected to fail.
- **Cost:** None: only documents changed.
