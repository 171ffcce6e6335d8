# A file that was dated ahead blocked a resumed bank

- **Found by:** a model that tested the fix of [the future modification time](future-modification-time.md), which caused it.
- **How it showed:** a suspended bank imported 10,000 rows, was resumed, and got `record_limit` for every payment until the file's time.
- **Cause:** the ledger merged the future time and the receipt's time into one closed range.
- **Fix:** before a request with a time ahead, an ordered read checks the suspension. A suspended bank's transfers are `not_sent`. The 8 requests in flight at a suspension have at most 16,000 such records.
- **Cost:** one more ordered read for each such request.
- **Test:** `import_dates::file_that_is_dated_ahead_does_not_block_a_suspended_bank`.
