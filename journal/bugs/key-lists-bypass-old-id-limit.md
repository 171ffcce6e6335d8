# Lists of keys and guards bypass the limit on old ids

**Found by** a model that sent 400 `Query::Transfers` per second with 128 old keys each, beside 30 million ids and a cold page cache.

**Symptom.** The other banks' p99 rose from 60 ms to between 1.4 and 3.9 s, and the limit had no hit.

**Cause.** The estimate's match had a catch-all arm, which took the new query and `Query::Guards`. A transfer's guards counted only if its id was old, so a new id with four old guards was free too.

**Fix.** `list_operation_keys` matches every operation and query by name, and serves the estimate and the prefetch. A request's distinct guards are sampled apart from its ids. In one rerun the worst second's p99 is 571 ms, and no other bank's transfer is refused.

**Cost.** A new payment whose guard an old one has written counts as an old id, as a monthly payment with a text id and an unchanged payee, amount and reference does. It causes the same read. That was not timed. Keys that only the permanent log holds are still not estimated.

**Test.** `lists_of_old_keys_and_old_guards_are_estimated_and_prefetched`.
