# A restart took a commit whose sync had failed for durable

**Found by** a model, testing the operator's tools (area `operator`).

**How it showed.** The nodes' disk refused large writes for 20 s, and each node exited and restarted. 4,000 transfers then got
receipts. After a reboot their batch was in no log.

**Cause.** After a failed writeback Linux keeps the pages, marks them as clean and reports the error once. The next start read the
commit from the cache, and its `fdatasync` wrote nothing. The journal had the same code.

**Fix.** A start writes the last commit of the log and of the journal again before it syncs, from bytes that it has just checked.
Earlier commits need nothing, since a commit is written only after the one before it is durable. The scrub drops a segment from
the cache before it reads it. The other files are written under a temporary name, or again by the replay, as the id log is.

**Not chosen.** Dropping the cache before the scan: the advice may be ignored, and the start could not tell.

**Cost.** One commit is written twice per start. Each scrub pass evicts the log from the page cache.

**Test.** `device_errors::a_commit_whose_sync_has_failed_is_durable_after_the_next_start` and `the_scrub_reads_the_device`, on a
disk that keeps the pages of a failed sync.
