# An interrupted `resume install` could not be repeated

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** After a kill during the move to `rolled-back-*`, every repeat said that the target must be empty.
- **Cause:** The move had no durable intent, and the remaining files counted as neither a ledger nor nothing.
- **Fix:** The subdirectory's name marks an unfinished move, which the next run completes. Leftover files, or a checkpoint beyond the log, start a new move.
- **Cost:** None known.
- **Test:** `resume::sources::installation_continues_after_an_interruption_*`.
