# Damage that a query found waited for the hourly scrub

**Found by** a model that tested the clients (`clients2`).

**How it showed.** With a damaged segment on 3 of 4 nodes, a feed was unavailable for the 60 s observed.

**Cause.** Only the executor could move a segment to the front of the scrub.

**Fix.** A query or a peer's request that meets damage does so too, unless the scrub already knows that segment.

A model that tested it found that one failed repair then waited for an hour, since the pass ended without counting it. A pass now repeats while any damage is known.

**Cost.** The running pass continues from that segment.

**Tests.** `history::damage_that_a_query_meets_is_repaired_next`, and `pruned_history::repair_that_a_query_starts_*` in `dimora-node`.
