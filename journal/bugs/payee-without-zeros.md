# A member id that lost its zeros paid another bank

- **Found by:** a model that tested the clients, as a lead.
- **How it showed:** with the member ids `2` and `002` in one ledger, a CSV row to `002` that a spreadsheet had saved as `2` paid the other bank.
- **Cause:** both are valid aliases, and the row shows no change.
- **Fix:** a CSV payee of digits is refused if another bank's member id or name is the same with more leading zeros (`payee_variants.rs`). That includes banks that were registered after the cluster file was written.
- **Cost:** a CSV file with such payees takes one more read, and up to two for each later bank. Where both ids exist, a CSV file must name the bank of the shorter one by its name or BIC.
- **Test:** `import_agents::payee_that_may_be_another_member_id_without_its_zeros_pays_nothing`.
