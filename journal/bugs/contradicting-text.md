# A row was paid although the text around it contradicted it

- **Found by:** a model that reviewed the importer, in several rounds.
- **How it showed:** `ON HOLD - awaiting approval`, `amount is in USD`, another member as `Account Name` and an envelope's test flag did not stop a payment. `--ignore-column currency` paid a USD row in euros.
- **Cause:** such text was compared only with lists of forbidden words.
- **Fix:** an envelope's values have an allowlist. No ignored cell or title value may name a third member or state another currency. The existing phrases apply to each clause of a note, and no word was added. **Other prose is still not understood.**
- **Tried and dropped:** refusing every filled note and every title unless an option names it. That is the only rule that needs no understanding. Of 144 readable spreadsheet variants of three files, 58 have a title or an ignored column, so it was counted and not built.
- **Cost:** a city that is also a member's name needs `--ignore-column`.
- **Test:** `pacs_elements::envelope_value_is_refused_unless_it_is_listed_or_ignored_by_name`, `csv_columns::clause_or_value_that_contradicts_its_row_is_refused`, `import_agents::ignored_cell_or_title_may_not_name_a_third_member`. `row_is_refused_for_any_note_that_withholds_it` is expected to fail.
