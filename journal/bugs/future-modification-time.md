# A file with a future modification time was paid twice

- **Found by:** two models, one that tested payment files and one that checked a record of requests.
- **How it showed:** an unmodified, undated file settled again after the id window.
- **Cause:** its creation time was the modification time capped at now, so the repeat had a later one than the first run.
- **Fix:** the time is sent uncapped. After `created_in_future` the ledger retains the id for that time, and the transfer is sent again, dated by the receipt (`redating.rs`). The ledger rations such records from 24 hours ahead, so that is refused.
- **Tried and dropped:** refusing every time over 5 minutes ahead, which refuses files from any ZIP archive of an eastern time zone.
- **Cost:** two requests instead of one while the time is ahead.
- **Test:** `import_dates::repeat_after_the_id_window_pays_nothing`.
