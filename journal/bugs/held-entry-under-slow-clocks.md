# A statement omitted entries of slow clocks that only some nodes had pruned

**Found by** a model, on real nodes. Two nodes pruned and two did not, and all clocks had once been slow for 3 s. A statement from before that had 10 of 50 rows, and exited with 0.

**Cause.** A search skips an entry that f+1 nodes have pruned if f+1 nodes date it before the period. Nodes that still held the entry answered with its own time, and not its corrected one.

**Fix.** Every answer to that query is the later of the two times, as it already was for a pruned entry.

**Cost.** None was measured. The fix needs the nodes of this release, since f+1 older ones still give the earlier time.

**Test.** `stored_entry_under_slow_clocks_counts_at_its_corrected_time` in `dimora-node`.
