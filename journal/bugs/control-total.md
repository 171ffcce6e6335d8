# A control total was skipped unless it had the plainest form

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** a cut file paid 700 of 1,200 rows under `Number of payments,"1,200"`.
- **Cause:** whatever did not parse was dropped.
- **Fix:** a title is split into labels and values, a value may match with either decimal separator, and a label without a number is refused. A sum is compared in files of several currencies too.
- **Cost:** a total in the row below its label is refused.
- **Test:** `csv_damage::control_total_is_compared_in_any_spelling_or_refused`.
- **Unknown forms.** `Total,7,12.00` checked only its first number, and `Grand total: 12.00` none. Now each number after a word that was already listed must be a total, and one after a phrase with such a word may not exceed it. Test: `every_number_after_a_total_label_is_compared`.
- **Tried and dropped:** comparing every number in the form of an amount, whatever its label. A model that tested it found six ordinary titles that it refused, and two remained when only amounts above the sum counted: `Available balance: 50000.00 EUR` and `Payroll: 2026.12`. So `Totaal: 12.00` is still not compared. `ordinary_title_or_row_is_not_taken_for_damage` keeps those files.
