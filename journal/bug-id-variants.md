# A file that lost its leading zeros was paid again

- **Found by:** models that reviewed the importer.
- **How it showed:** a file with the ids `0042` and up was saved by a spreadsheet, or read with another `--encoding`, and its repeat paid every row again.
- **Cause:** the changed ids are well-formed, and derived ids may not change.
- **Fix:** such a change hits a whole file, so the import reads the status of every other spelling of a few ids (`id_variants.rs`). It refuses the file if one has paid the same amount to the same payee. That also covers a first run by an earlier release.
- **Rejected** (argued): a marker record for every numeric id. It must be read before the payment, which doubles the requests and the id records of such files.
- **Cost:** one round of up to 19 ordered reads for each sampled numeric id (one in an ascending file, at most 20), 47 for each decimal one, up to 26 for an encoding, and usually 25 to 45 for an id that looks like a date. Each writes a short-lived record. A new id that is such a spelling of a paid one, with the same payee and amount, is refused (`new_id_that_is_another_spelling_of_a_paid_one_is_paid`).
- **Second find**, by a model that converted files with LibreOffice: `17.20` became `17.2`, `2027-1-1` became `2027-01-01`, and `1/27` became `01/27/27`. A decimal id is now looked up with more zeros, ISO dates are no longer exempt, and a date is looked up without its year (`file_whose_decimal_ids_have_lost_their_zeros_is_not_paid_again`).
- **Third find**, by the same model: after an interrupted import, the first id had had no zeros to lose, and the shortest had not been sent. Now each id that is shorter than all before it is looked up, which includes the first that lost a zero (`partly_paid_file_that_has_lost_its_zeros_is_not_paid_again`).
- **Fourth find**, by a model that tested these fixes: `18.15` became `18,15`, and an ISO date took the place of the local one that had changed. Both separators, and one date of each kind, are now looked up. It also found `12-3-10` refused after `12-3`, so a date is looked up without its year only if that is about the current one. And an unchanged file with `5.90` before `5.9` could not be resumed, so a spelling that is an id of the file itself is skipped (`partly_paid_file_with_two_spellings_as_ids_is_resumed`).
- **Still open:** `17.10` that becomes `17.1` after `17.9`, which only a lookup of every row finds (`row_that_has_lost_a_trailing_zero_is_not_paid_again_after_a_short_id`); `JAN-1` that becomes `01/01/27`, whose lookup needs the months' names in each language and case (`id_that_a_spreadsheet_has_completed_to_a_date_is_not_paid_again`); a changed id that is not sampled, as in a file that starts with new rows, and one in XML, JSON or `transfer send`. A new `MsgId` without a UETR stays a new payment, as the guide defines it: standing orders repeat all other identifiers.
- **Tests:** `id_variants::file_that_has_lost_its_leading_zeros_is_not_paid_again`, `file_whose_ids_have_become_dates_is_not_paid_again`, `file_is_not_paid_again_in_another_encoding`.
