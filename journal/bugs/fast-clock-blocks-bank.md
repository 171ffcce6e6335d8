# A program with a fast clock blocked its resumed bank

- **Found by:** a model that tested the clients, by reading.
- **How it showed:** a suspended bank passed the record limit with transfers dated 4 minutes ahead. After `resume-bank`, `transfer send` got `record_limit` until that time.
- **Cause:** the closed range reached into the future, and [the second request](record-limit-blocks-dates.md) was dated at ledger time, inside it.
- **Fix:** after `record_limit` the CLI and the gateway read the suspension. Once it has ended, they date the second request 5 minutes after ledger time, the latest time that executes. While it lasts they send none, since that would close those 5 minutes for the bank's other programs.
- **Left then:** a range that ended over 5 minutes ahead, which [rule version 5 has fixed](times-ahead-close-the-present.md). A program on the client library must choose the later time itself.
- **Cost:** one ordered read after `record_limit`, and such an id is kept 5 minutes longer.
- **Test:** `import_dates::clock_that_is_minutes_ahead_does_not_block_a_resumed_bank`.
