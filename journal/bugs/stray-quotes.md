# Stray quotes merged two rows

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** with ditto marks as references, a payee got the next row's 9000.00 instead of 10.00.
- **Cause:** the check skipped a quoted cell's first line, and recognised only whole rows inside it. A quote in an unquoted cell was not checked.
- **Fix:** the first and last line of a quoted cell are read with the cells around them, as if the quotes were text. A quote without its pair is refused, in the header too.
- **Tried and dropped:** refusing every quote in an unquoted cell, which refuses company names in exports that quote nothing.
- **Cost:** an unquoted `Monitor 27"` is refused.
- **Test:** `csv_damage::stray_quotes_do_not_merge_rows_or_cells`, and the property in `csv_mutations.rs`, which found that a moved quote leaves a pair, as in `b"ank-2"`.
- **Second find**, by a model that tested this fix: with a comma in the quoted text, as in `"Smith, J`, the amount was no longer at its index, and the rows still merged. A line is now tried at every shift, and for the first line any number from the index of the amount on suffices, since a row may also omit its last cell.
- **Third find**, by a model that tested ordinary files: `"Main St 1⏎Floor 2",Berlin,10115` was refused, since its second line is also a short row. If the row has exactly the header's cells and the quoted cell has no delimiter, that line now needs a currency or a date to count (`two_line_cell_may_precede_a_text_and_a_number`). The cost: a stray pair of quotes from one row's text to the next row's id can hide that row, if it has no currency and omits exactly the right number of cells. A quoted line such as `Springfield, IL, 62704` is still refused (`quoted_line_that_resembles_a_transfer_is_accepted`).
- **Fourth find**, by a model: two stray quotes hid a short row whose payee was a member id. Digits without a space before them now count as a payee if the enclosing row's payee is a member id, and in a short row any further quoted line with a number at the index of the amount is refused (`stray_quotes_around_a_short_row_with_a_member_id_are_refused`).
- **Fifth find**, by a model that read the code: only the first and last line of a quoted cell were tried, so a row whose own cell had two lines was merged, and its payee got the next row's amount. Each of the last 8 line breaks is now tried as the boundary between two rows (`lost_quotes_do_not_merge_a_row_whose_own_cell_has_two_lines`).
- **Measured** on generated files of two rows: of 1,500 with two stray quotes, 212 were accepted before and none is now. Of 1,500 correct ones with lists and addresses of several lines, 3 are refused, and 6 were before.
- **Cost:** `Orders⏎71,72,75` is refused in a file that names payees by member id and has no currency column, and in any short row.
- **See also** `joined-short-rows.md`, which covers the stray pair of the third find.
