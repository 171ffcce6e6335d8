# Reports read rolled-back segments from the archive

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** After a resumption, `ledger transfers --data --archive` failed for good on a directory that `verify ledger` accepted.

**Cause.** It took every segment of the archive, and not only those that the node has checked or would adopt.

**Fix.** It selects them as the backup and the verification do.

**Cost.** None.

**Tests.** `ledger_copy::archived_segments_of_another_chain_are_not_read` in `dimora-storage`.
