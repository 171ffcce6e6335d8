# Valid payment files were refused

- **Found by:** a model that tested payment files on running nodes. Earlier reviews found the rest.
- **How it showed:** an `AppHdr` in the envelope's namespace, two `TxId` of `NOTPROVIDED`, column names in a title, two `Ustrd` of 70 characters, `12:34:56 +0000`, `Amount (EUR)`, Ctrl-Z, `Creditor Name` 3, "Miles & Sons Ltd", and over 400,000 names.
- **Cause:** each had its own rule that was too narrow or too wide.
- **Fix:** each is read. Only input that was refused gets a new id or reference. Names go to a spool, and are compared with the cluster file from there.
- **Cost:** temporary disk space for each name.
- **Test:** `csv_columns::ordinary_text_around_the_rows_refuses_nothing` and `amount_column_may_name_its_currency`; `pacs_import::two_full_remittance_lines_fit_the_reference` and `later_transaction_with_placeholders_gets_its_position`; `pacs_elements::header_elements_may_be_in_their_own_namespace`; `import_agents::any_number_of_customer_names_is_compared`.
