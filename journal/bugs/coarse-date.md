# A dated file was paid twice in a short id window

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** with a window under 48 hours, a value date or a local `CreDtTm` did not protect a repeat.
- **Cause:** the creation time was the date's end capped at now.
- **Fix:** the end is sent uncapped, and replaced as in [the future modification time](future-modification-time.md).
  A second model then paid such a file twice: past the record limit, the ledger answered `created_in_future` without retaining the id. From rule version 3 it answers `record_limit` there, which is never redated while the time is ahead. A date that ends over 24 hours ahead is refused.
- **Tried and dropped:** refusing the date without `--created-at`, which refuses nearly every pacs.008 in such a cluster.
- **Cost:** two requests instead of one, only in such a window.
- **Test:** `import_dates::repeat_after_the_id_window_pays_nothing`, `dates::day_stands_for_its_start_unless_the_id_window_is_shorter`.
