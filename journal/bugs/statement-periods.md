# Consecutive statements overlapped or missed entries

- **Found by:** the models that tested payment files and public bug reports.
- **How it showed:** a camt.053 without `--to` had entries at its `ToDtTm`, which the next had again. A CSV statement whose `--to` was after ledger time, or had microseconds, lacked entries.
- **Cause:** the read's own millisecond was included, nothing compared `--to` with ledger time, and bounds were rounded down.
- **Fix:** an open camt.053 ends 1 ms after its read, and a second read shows that this time has passed. A near `--to` is awaited. A later one is refused for CSV and marked in JSON and text. Bounds are rounded up.
- **Tried and dropped:** ending it before the read's millisecond, which can omit a transfer that already has its receipt.
- **Cost:** one more ordered read for an open camt.053.
- **Test:** the three in `statement_periods.rs`.
