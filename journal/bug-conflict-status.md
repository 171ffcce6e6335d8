# A reader of pacs.002 resent a conflict for ever

- **Found by:** a model that reviewed the importer, by reading.
- **How it showed:** a conflict had the status `PDNG`, which otherwise means that the file is to be sent again.
- **Cause:** `ACSC` makes a reader book the details and `RJCT` makes it pay again, so `PDNG` had been chosen.
- **Fix:** a conflict with a live transfer is `BLCK`, the ISO code for funds that are neither posted to the creditor nor returned to the debtor.
- **Cost:** a reader must know one more status.
- **Test:** `conflicts::conflict_with_a_live_transfer_is_neither_rejected_nor_accepted`.
