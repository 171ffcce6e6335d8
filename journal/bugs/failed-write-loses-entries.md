# One failed write lost a regained history, and statements omitted it

**Found by** a model that checked a record of requests against the promises.

**How it showed.** A joined node met one ENOSPC as it stored fetched entries. It reported no problem, and called them pruned. With two such nodes of four, a statement had 0 of its 640 entries.

**Cause.** A flush that failed kept its entries in the frozen memtable, and the next flush replaced that. The executor stops at such an error, but the fetch and the rebuild only log it.

**Fix.** A failed flush gives its entries and its obsolete runs back, and a flush asserts that the previous one has ended. The search for other errors that are only logged found that
a pruner which could not delete a segment went on to the next, so that a later start saw lost blocks. It now tries the same one again.

**Cost.** None.

**Tests.** `transient_errors` in `dimora-storage` fails the disk at each operation of the fetch, a repair, a rebuild and the pruning.
