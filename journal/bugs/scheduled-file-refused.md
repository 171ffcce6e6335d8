# A file that was written ahead of its value date was refused

- **Found by:** a model that tested the clients on running nodes.
- **How it showed:** every row had today's date, the file was 8 days old, and `transfer import` advised `--allow-old-file`, which drops the dates that make a repeat safe.
- **Cause:** the age was checked even if the modification time dated no transfer.
- **Fix:** it is not read if the file states a date for every row. Counting version 7 ids as dates too paid twice, as another tester showed: an id that is too far ahead at first dates its transfer later.
- **Test:** `import_dates::old_file_is_paid_if_every_row_has_a_current_date`.
- **Cost:** An old file whose rows all have current dates is no longer refused for its age.
