# A checkpoint overwrote a file of headers that it could not read

**Found by** a model, by reading, and reproduced on a simulated disk.

**How it showed.** After a read error that had passed, a node lacked the headers of up to 4,096 heights, and renewed no receipt of those without a certificate. If all nodes prune, that was final.

**Cause.** A save took an unreadable file for a damaged one, and replaced it with the new headers alone.

**Fix.** An unreadable file stays, and the file with the next number takes the new headers. A lookup reads both, and the next save that can read both merges them.
A rebuild empties the files that were unreadable before it began, so a bad sector causes one rebuild.

**Not chosen.** Keeping the new headers in memory, which loses those at a stop.

**Cost.** One more open per save and lookup. `verify ledger` fails on a file with a bad sector until the rebuild has ended or the node has pruned its blocks.

**Tests.** `headers::a_checkpoint_during_a_read_error_loses_no_header`, seen failing. `the_rebuild_replaces_the_files_of_headers_that_stay_unreadable` covers the lasting error.
