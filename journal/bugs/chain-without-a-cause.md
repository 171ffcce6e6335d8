# A failed chain named no cause

- **Found by:** a model that tested the clients, by reading.
- **How it showed:** in a bulk request of a resumed bank, every member of a chain got `linked_transfer_failed`. No money moved, so the statuses were true.
- **Cause:** one member got `record_limit`, which rejected the others for good. The gateway dated it anew, and the second answer replaced the only one with the cause.
- **Fix:** that member's `message` names the `record_limit`. Leaving it `unknown` would have made a caller repeat a chain that cannot settle.
- **Cost:** none known: no request or status changes. A repeat gets the recorded rejection without that message.
- **Test:** `import_dates::chain_that_the_record_limit_has_failed_names_that_cause`.
