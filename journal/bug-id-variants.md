# A file that lost its leading zeros was paid again

- **Found by:** models that reviewed the importer.
- **How it showed:** a file with the ids `0042` and up was saved by a spreadsheet, or read with another `--encoding`, and its repeat paid every row again.
- **Cause:** the changed ids are well-formed, and derived ids may not change.
- **Fix:** such a change hits a whole file, so the import reads the status of every other spelling of up to four ids (`id_variants.rs`). It refuses the file if one has paid the same amount to the same payee. That also covers a first run by an earlier release.
- **Rejected** (argued): a marker record for every numeric id. It must be read before the payment, which doubles the requests and the id records of such files.
- **Cost:** one round of up to 19 ordered reads for each of two numeric ids, up to 26 for an encoding, and usually 20 to 40 for an id that looks like a date. Each writes a short-lived record.
- **Still open:** a changed id that is not sampled, as in a file that starts with new rows, and one in XML, JSON or `transfer send`. A new `MsgId` without a UETR stays a new payment, as the guide defines it: standing orders repeat all other identifiers.
- **Tests:** `id_variants::file_that_has_lost_its_leading_zeros_is_not_paid_again`, `file_whose_ids_have_become_dates_is_not_paid_again`, `file_is_not_paid_again_in_another_encoding`.
