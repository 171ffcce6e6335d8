# An import's retry deadline paid rows twice

- **Found by:** a model that tested payment files on running nodes.
- **How it showed:** with `--allow-old-file` and two interruptions, 24,000 of 60,000 rows were paid twice, although each run began before the deadline that the last one printed.
- **Cause:** the deadline was this run's start plus the id window, and an earlier run's ids expire earlier. No run can know of an earlier one.
- **Fix:** no deadline is printed. A run that only its own start dates says so before it sends, with the `--created-at` that makes a repeat safe. Only a run with a stable date promises at most one payment.
- **Tried and dropped:** requiring `--created-at` with `--allow-old-file`, which breaks every documented use.
- **Cost:** one more line on standard error.
- **Test:** `import_dates::repeat_after_the_id_window_pays_nothing` follows the advice after the window.
