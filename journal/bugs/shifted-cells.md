# A short row paid another cell as its amount

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** the invoice number 4711 was paid instead of 12.55.
- **Cause:** a short row was refused only if some amount of the file ended in 0.
- **Fix:** a short row needs a validated cell, its currency or a date, after its id, payee and amount. Without one, no free text may precede them and all rows must be equally short.
- **Tried and dropped:** accepting a short row whose amount is quoted, or has all its decimals. The property broke both, the second with `100` and `25.00` joined. It remains only before a reference.
- **Cost:** some hand-written files need their empty cells. The documented column order is not affected.
- **Test:** `csv_damage::short_row_is_refused_if_a_missing_cell_could_change_its_payment`, and the property in `csv_mutations.rs`.
- **Second find**, by a model that tested this fix: `Inv,4711,1250` paid 4711 and took 1250 as the note. A whole amount between unquoted text and a note that is only a number is now refused. Before a column such as `invoice no` the same row is an ordinary one, and is paid.
