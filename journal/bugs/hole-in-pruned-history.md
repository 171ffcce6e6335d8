# After the upgrade, a hole in a pruned history passed for pruning

**Found by** a model that tested the operator's tools (`operator2`).

**How it showed.** A merge of b6509b0 had dropped damaged history on pruning nodes. After the upgrade, a statement by date exited with 0 and had 16,384 of 20,480 rows.
It also had 9,866 of 18,830 without any damage, on nodes that had pruned, fetched the blocks again and pruned less.

**Cause.** Format 2 recorded neither pruning nor such a loss, and the first start took every absent chunk of a pruned log for pruned.

**Fix.** Pruning takes each account's oldest chunks. The first start finds each account's oldest stored chunk by a binary search, and records a loss unless the index holds
exactly the chunks from there on. The absent entries are also older than the first completion of a stored chunk, and that height is recorded as lost.

A damaged bucket that held nothing but oldest chunks still looked like pruning, which a model found by reading and a test then showed. Nothing on the disk tells them apart.
So a node dates an absent entry by the earliest of the account's oldest stored entry, the end of its newest merged run and the upgrade, unless its oldest block is later.
A first version refused instead, and a model that tested it could not read even a new period of a quiet account.

**Not chosen.** Recording a loss on every upgraded pruning node: each would download the whole ledger, and refuse searches by date for days.

**Cost.** A few lookups per account, once. A node with little traffic can report `incomplete_history` without a loss, until it has pruned a few more blocks.
Until it has pruned the blocks from before the upgrade, it can also refuse a search for a date before the upgrade, for an account whose absent chunks end exactly at its last pruned entry: by the chunk size, about one quiet account in 64.

**Tests.** `history::a_hole_that_format_2_has_left_*`, `oldest_chunks_that_format_2_has_lost_*`, `a_pruned_chunk_is_bounded_*` and `blocks_that_format_2_has_pruned_and_fetched_again_*`.
