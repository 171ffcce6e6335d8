# A correct totals row above the header was refused

- **Found by:** a model that tested the fixes for control totals.
- **How it showed:** `Grand total,EUR,30.00` above `id,payee,amount,currency` was refused as a misplaced transfer.
- **Cause:** it has an id, a filled payee cell and an amount.
- **Fix:** such a row is a title if its id has a word for a total, its payee cell is empty or a currency, and its amount is exactly the sum of the rows. No word was added. A full stop after the currency no longer makes a sum a count.
- **Second find**, by a model: `Total 2026,30.00`, `Total amount (1 payment),30.00`, `Total amount - 30.00` and `Total amount: 30.00.` were refused. A year in the label's cell, a count before the amount, a dash between spaces and a full stop are now read as such, and the amount must be the sum (`total_whose_label_has_a_number_or_a_dash_is_accepted`). `Total,2026,30.00` and `Total amount -30.00` still state a wrong count and a negative sum.
- **Cost:** none known for correct files: the first rule applies only to rows that were refused.
- **Test:** `csv_damage::totals_row_above_the_header_is_a_title_if_it_has_the_sum_and_no_payee`.
