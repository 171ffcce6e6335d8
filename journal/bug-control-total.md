# A control total was skipped unless it had the plainest form

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** a cut file paid 700 of 1,200 rows under `Number of payments,"1,200"`.
- **Cause:** whatever did not parse was dropped.
- **Fix:** a title is split into labels and values, a value may match with either decimal separator, and a label without a number is refused. A sum is compared in files of several currencies too.
- **Cost:** a total in the row below its label is refused.
- **Test:** `csv_damage::control_total_is_compared_in_any_spelling_or_refused`.
- **Unknown forms.** `Total,7,12.00` checked only its first number, and `Totaal: 12.00` none. Now each number after a word that was already listed must be a total, and any other number in the form of an amount may not exceed the sum. Requiring that one to be a total too refused rates, fees, versions and subtotals, as a model that tested it showed. `Balance: 50000.00` is still refused, unless `--ignore-column` names it. A whole number after an unknown label cannot be told from `Batch: 12`. Test: `amount_in_a_title_must_be_a_total_whatever_its_label`.
