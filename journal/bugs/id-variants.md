# A file that lost its leading zeros was paid again

- **Found by:** models that reviewed the importer.
- **How it showed:** a file with the ids `0042` and up was saved by a spreadsheet, or read with another `--encoding`, and its repeat paid every row again.
- **Cause:** the changed ids are well-formed, and derived ids may not change.
- **Fix:** such a change hits a whole file, so the import reads the status of every other spelling of a few ids (`id_variants.rs`). It refuses the file if one has paid the same amount to the same payee. That also covers a first run by an earlier release.
- **Rejected** (argued): a marker record for every numeric id. It must be read before the payment, which doubles the requests and the id records of such files.
- **Cost:** one round of up to 20 ordered reads for each sampled numeric id (one in an ascending file, at most 20), 47 for each decimal one, up to 26 for an encoding, and usually 25 to 45 for an id that looks like a date. Each writes a short-lived record. A new id that is such a spelling of a paid one, with the same payee and amount, is refused (`new_id_that_is_another_spelling_of_a_paid_one_is_paid`).
- **Second find**, by a model that converted files with LibreOffice: `17.20` became `17.2`, `2027-1-1` became `2027-01-01`, and `1/27` became `01/27/27`. A decimal id is now looked up with more zeros, ISO dates are no longer exempt, and a date is looked up without its year (`file_whose_decimal_ids_have_lost_their_zeros_is_not_paid_again`).
- **Third find**, by the same model: after an interrupted import, the first id had had no zeros to lose, and the shortest had not been sent. Now each id that is shorter than all before it is looked up, which includes the first that lost a zero (`partly_paid_file_that_has_lost_its_zeros_is_not_paid_again`).
- **Fourth find**, by a model that tested these fixes: `18.15` became `18,15`, and an ISO date took the place of the local one that had changed. Both separators, and one date of each kind, are now looked up. It also found `12-3-10` refused after `12-3`, so a date is looked up without its year only if that is about the current one. And an unchanged file with `5.90` before `5.9` could not be resumed, so a spelling that is an id of the file itself is skipped (`partly_paid_file_with_two_spellings_as_ids_is_resumed`).
- **Fifth find**, by a model: `17.10` that became `17.1` after `17.9`, and `42` among new rows, were not sampled and paid again. Now every id with other spellings is looked up, up to 250; of more, the 250 with the lowest hashes are, beside the earlier samples. The reads in flight are [limited](lookups-on-a-slow-uplink.md) (`row_that_has_lost_a_trailing_zero_is_not_paid_again_after_a_short_id`, `row_that_has_lost_its_leading_zeros_is_not_paid_again_among_new_rows`, `rows_that_have_lost_their_zeros_are_found_at_the_end_of_a_large_file`).
- **Cost of that:** 4,750 reads for 250 or more numeric ids, and 11,750 for decimal ones. In single runs on a loaded host with 4 nodes, comparing a test build with the release before, 250 numeric rows took 0.9 s instead of 0.1 s, 100,000 took 2.4 s instead of 1.0 s, and 100,000 decimal ones 5.4 s instead of 1.5 s; 100,000 text ids, which need no read, took 1.7 s instead of 1.1 s. With 13 nodes, 250 numeric rows took 6 s instead of 0.8 s on an uplink of 1 Mbit/s, and 30 s instead of 1.6 s on 256 kbit/s. Without the bound, 100,000 numeric rows would need 1.9 million reads.
- **Sixth find**, by a model: `JAN-1` became `01/01/27`. Its origins depend on the language, so they are not looked up. Instead an unquoted CSV id that is a date of three two-digit parts with `/` or `.` is refused (`unquoted_id_in_the_short_date_format_of_a_spreadsheet_is_refused`, `id_that_a_spreadsheet_has_completed_to_a_date_is_not_paid_again`). The cost: a true id of that form needs quotes, which keep its derived id. Three ids in `file_whose_ids_have_become_dates_is_not_paid_again` are now quoted, so that they still reach the lookup.
- **Seventh find**, by a model: the only sampled row had been rejected, so its other spelling did not count, and the other 49 rows were paid again. The lookup of 250 ids covers that file. In a larger one, a rejection with the row's payee or amount now refuses the file too (`file_that_has_lost_its_zeros_is_not_paid_again_after_its_first_row_was_rejected`). The cost: over 250 rejected rows cannot be sent again under ids that differ only in their zeros.
- **Dates with hyphens or a long year.** `2027-01-01` and `27-01-01` are ordinary ids and cannot be refused. A date within a year of the current one is now looked up with the English name of its month, at up to 16 more reads for each date that it can mean (`id_that_has_become_a_date_with_a_long_year_is_not_paid_again`).
- **Sorted files**, found by a model: an import of 600,000 rows was interrupted after 1,000. The file then lost its zeros and was sorted by amount, and in 2 of 9 runs those rows were paid again. The lowest and the highest numeric id are now sampled, at 40 more reads, which covers a file that was in the order of its ids (`partly_paid_file_that_has_lost_its_zeros_and_its_order_is_not_paid_again`). The expected failure below now uses the id 1001, since 1999 is found.
- **More spellings**, found by the same model with LibreOffice: `+4711` became `4711`, `27-01-05` became `2027-01-05`, and `10:30` gained seconds, also after a date. Each is now looked up, at one more read for such an id, so 250 numeric ids need 5,000 reads. The times and sizes here were measured with 4,750 (`id_that_has_lost_its_plus_sign_or_gained_a_century_or_seconds_is_not_paid_again`).
- **Cost on the nodes**, measured by that model: the reads are ordered, so they add about 0.5 MB to each node's log for a file of 250 numeric ids. 220 banks that imported one at once took 28 s and 118 MB per node, against 5.7 s and 2.3 MB with the smaller sample. It was not reduced.
- **Not attempted:** looking up `17.2` for `17.20` would refuse the ordinary counter `5.10` after `5.1`. Looking up the local forms of an ISO date would multiply its reads. Rounded digits and lost seconds have too many origins.
- **Still open:** spellings that are not looked up, such as `17.20` after `17.2`, `2027-01-05` after `1/5/2027`, `100000` after `1E5`, or `-42` after `-0042` (`id_in_a_spelling_that_is_not_looked_up_is_not_paid_again`); changed ids outside the sample of a file with more than 250 (`single_row_that_has_lost_its_zeros_is_found_in_a_large_file`); a month's name in another language or spelling that is saved in quotes, with hyphens or with a four-digit year (`id_with_a_german_month_that_has_become_a_date_is_not_paid_again`); and a changed id in XML, JSON or `transfer send`. A new `MsgId` without a UETR stays a new payment, as the guide defines it: standing orders repeat all other identifiers.
- **Tests:** `id_variants::file_that_has_lost_its_leading_zeros_is_not_paid_again`, `file_whose_ids_have_become_dates_is_not_paid_again`, `file_is_not_paid_again_in_another_encoding`.
