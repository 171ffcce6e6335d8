# A cursor at a pruned entry missed a rollback, and the advised cursor was refused

**Found by** a model that read the code, and one that tested the clients on real processes.

**How it showed.** If the cursor's entry was pruned and the balance was the same, a feed skipped the new era's credits. And after a resumption, the "next usable cursor" of a pruning error failed with `rolled_back`.

**Cause.** Only bare numbers had an era, and the errors printed none.

**Fix.** Every position has its era, and prints it after the first. If its entry is pruned, a position from before a resumption is valid only if the entry is provably not after the base: the next entry is not, or the nodes still store the era's first block. A feed reports the cursor anew once it has verified it in the new era.

**Cost.** Two more characters per currency after a resumption. A valid cursor is refused if it stays unused until the era's first block is pruned, or if release 0.3.0 wrote it after a resumption, and its entry is pruned. The error names the cursor to use. A return to copied directories starts no era, and still needs a different balance.

**Tests.** `pruned_positions_keep_their_era` and `cursor_whose_entry_was_pruned_before_the_base_continues` in `resume::positions::running_feed`.
