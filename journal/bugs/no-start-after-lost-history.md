# After damage on all nodes, a refused statement named no usable start

**Found by** a model, on real nodes. With the history runs of four pruning nodes overwritten, a statement got only "the node no longer stores the requested history".

**Cause.** The client derives the start from the nodes' bounds on the entry's time, and a node had a bound only for a pruned entry.

**Fix.** An entry that no rebuild can restore is bounded by a later stored entry of its account or, if there is none, by the last block of the recorded loss.
A query now records a loss up to the end of the damaged run instead of the log, so that this bound does not move with each query.
The bound is the block's corrected time, because after a fall of ledger time its own can be before the entry's. On the same nodes the error names a `from` and an `after`, and both work.

**Cost.** The error says that entries 1 to N are not stored, although some before a hole may be. A later hole can refuse a later page, with another start.
An account without a later entry has no bound while the log still holds blocks from before rule version 3. A bound takes about one lookup per bit of the account's length.

**Tests.** `history::every_lost_entry_has_a_bound_*`, `history::a_query_records_a_loss_*`, `history::a_block_under_slow_clocks_*`, and `pruned_history::statement_names_a_usable_start_*` in `dimora-node`.
