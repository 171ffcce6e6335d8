# A control total was skipped unless it had the plainest form

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** a cut file paid 700 of 1,200 rows under `Number of payments,"1,200"`.
- **Cause:** whatever did not parse was dropped.
- **Fix:** a title is split into labels and values, a value may match with either decimal separator, and a label without a number is refused. A sum is compared in files of several currencies too.
- **Cost:** a total in the row below its label is refused.
- **Test:** `csv_damage::control_total_is_compared_in_any_spelling_or_refused`.
