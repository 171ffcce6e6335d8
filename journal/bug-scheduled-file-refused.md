# A file that was written ahead of its value date was refused

- **Found by:** a model that tested the clients on running nodes.
- **How it showed:** every row had today's date, the file was 8 days old, and `transfer import` advised `--allow-old-file`, which drops the dates that make a repeat safe.
- **Cause:** the age was checked even if the modification time dated no transfer.
- **Fix:** it is read only for a file with an undated transfer.
- **Test:** `import_dates::old_file_is_paid_if_every_row_has_a_current_date`.
