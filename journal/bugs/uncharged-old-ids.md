# Resolutions, returns and reads of old ids were not limited

**Found by** a model that read the limit on old ids (`../old-id-limit.md`). It covered only a transfer's own id. So a bank could make every node read a cold disk 5,000 times per second and entry node with reads,
and 250,000 times with resolutions, while all other banks waited.

**Fix.** The estimate also covers the original of a return, the key of a resolution and that of a read of a transfer. So large requests of these are prefetched too. The charge for a resolution
is refunded when it ends a reservation. Otherwise a payee could hardly accept reservations whose ids are old, and hostile payers could use up its limit.

The first fix charged resolutions only after over 400 per second had had no effect. A model that tested it on a cold disk sent 500,000 before the first outcome, which those very reads delayed, and all banks waited 13 s.
Resolutions with a false signature had no outcome at all.

**Open.** A hostile node can still order old requests again in its own lane, which no entry node sees. Reads of guards are not estimated.

**Cost.** A bank reads or returns about 400 old transfers per second and entry node from a cold disk, and 4,000 from the page cache (computed). It can have 40 ms of old resolutions in flight per entry node, plus one request.

**Tests.** `tests::old_ids` in `dimora-service`, and `admission_estimates_the_old_ids_of_resolutions_returns_and_queries` in `dimora-storage`.
