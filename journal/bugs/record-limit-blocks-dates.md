# A resumed bank could not pay what was dated during its suspension

- **Found by:** three models, which tested payment files, the clients and a record of requests.
- **How it showed:** after 16,384 transfers of a suspended bank, every file of that day and every affected version 7 id got `record_limit` for good.
- **Cause:** the ledger closes the range of those creation times, and the CLI and the gateway always sent the input's own time.
- **Fix:** `record_limit` proves that the id has no outcome and that its time is in the id window. The transfer is then sent again, dated [by ledger time](fast-clock-blocks-bank.md), so its record outlasts the first time's window.
- **Tried and dropped:** an earlier time, which needs the range's start, and no answer has it.
- **Cost:** a second request for each that gets `record_limit`.
- **Test:** `import_dates::resumed_bank_pays_what_is_dated_during_its_suspension`.
