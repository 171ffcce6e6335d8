# A repair out of turn starved another one, and shortened the scrub's pass

**Found by** a model that tested the core on real nodes.

**How it showed.** A node that replayed its log never repaired a segment if the first page of the next was damaged too, and two such nodes of four stalled the ledger.
After a query had met damage, the pass ended as clean although another segment was damaged, and a rebuild hung on that one.

**Cause.** The repair out of turn moved the pass's own cursor, once a second while execution waited. So the pass never reached the next segment, whose start proves the repair,
and it skipped the segments in between. The rebuild told nobody of the block for which it waited.

**Fix.** The cursor is restored afterwards. Such a repair begins with the last of the following segments that have lost their start; an outage ends that search. Any execution reports a damaged block.

**Cost.** One more read of a segment's first page for each such repair. Damage that a query meets is followed by a whole pass, not a part of one.

**Tests.** `history::an_awaited_block_is_repaired_although_*`, `a_pass_skips_no_segment_after_a_repair_out_of_turn` and `damage_that_the_rebuild_meets_is_repaired_next`.
