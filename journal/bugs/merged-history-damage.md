# A merge dropped damaged history for good

**Found by** a model, testing the core (area `core`).

**How it showed.** After one flipped bit in a history run of three nodes, a statement by time exited with 0 and had 8,192 of
18,432 rows. No problem was reported.

**Cause.** The merge skipped the damaged buckets and wrote a run with valid checksums. An absent chunk then passed for a pruned
one.

**Fix.** The merge's loss is recorded before a checkpoint lists its output, which starts the rebuild. A start counts the chunks,
so it also finds the holes of an earlier release, and so does `verify ledger`. The scrub reads the runs. Only a node that has
pruned calls an entry pruned.

**Cost.** Each scrub pass also reads the history. On a node that prunes, a hole from an earlier release still passes for pruning.

**Test.** `history::a_merge_that_drops_damaged_entries_has_them_rebuilt`.
