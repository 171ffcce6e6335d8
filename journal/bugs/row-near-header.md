# A row in or above the header was dropped

- **Found by:** a model that tested payment files on running nodes. The property test found the lost line end.
- **How it showed:** a file of two rows gave `1 settled`, with exit code 0.
- **Cause:** the header's quotes were not checked, and any row above it that failed to parse was a title.
- **Fix:** the header gets a row's quote checks. A row above it with three of id, payee, amount and currency is refused. No row may omit an unknown column, which is what a header makes of the first row when its line end is lost.
- **Cost:** a title such as `Run,January,2027` is refused.
- **Test:** `csv_damage::transfer_in_or_above_the_header_is_refused`, and the property in `csv_mutations.rs`.
