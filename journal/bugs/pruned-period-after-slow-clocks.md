# A statement omitted pruned entries if the oldest block had slow clocks

**Found by** a model that tested the `clients` area, as a lead from reading. Shown against mock nodes only.

**Symptom.** A search by time counted pruned entries of the period as earlier, instead of refusing it.

**Cause.** Nodes bound a pruned entry's time by that of their oldest block, which is too early during a backward error of the clocks.

**Fix.** If ledger time has fallen within or after the period, the client also checks that the nodes still have the block before that fall.

**Test.** `period_with_pruned_entries_is_refused_although_the_oldest_block_had_slow_clocks`.

**Cost.** One more query, and a refusal where the nodes have pruned the block before the fall.
