# Resolutions, returns and reads of old ids were not limited

**Found by** a model that read the limit on old ids (`../old-id-limit.md`). It covered only a transfer's own id. So a bank could make every node read a cold disk 5,000 times per second and entry node with reads,
and 250,000 times with resolutions, while all other banks waited.

**Fix.** The estimate also covers the original of a return, the key of a resolution and that of a read of a transfer. So large requests of these are prefetched too. Resolutions are charged only while over 400 per second
of the bank's have had no effect. Otherwise a payee could not accept reservations whose ids are old, and hostile payers could use up its limit.

**Open.** A hostile node can still order old requests again in its own lane, which no entry node sees. Reads of guards are not estimated.

**Cost.** A bank reads or returns about 400 old transfers per second and entry node from a cold disk, and 4,000 from the page cache (computed). The limit was not run against a cold disk again.

**Tests.** `tests::old_ids` in `dimora-service`, and `admission_estimates_the_old_ids_of_resolutions_returns_and_queries` in `dimora-storage`.
