# A split or cut amount paid its first part

- **Found by:** a model that reviewed the importer.
- **How it showed:** a cut file paid 125.00 for 12500. The rows `100,101` and `200,102`, and `"12",500.00`, paid the part before the comma.
- **Cause:** other rows were taken as evidence that a row was intact, so one numeric reference switched the check off.
- **Fix:** each row is judged alone. A whole amount before a cell that can continue it is refused, and so is a last amount without a line end that is the start of a longer one.
- **Cost:** a clean `100,25` must be written `100.00,25`, and a file that ends in a whole amount needs its line end.
- **Test:** `csv_damage::unquoted_delimiter_does_not_change_an_amount_or_an_id`, `truncated_file_is_refused_or_pays_the_same`.
