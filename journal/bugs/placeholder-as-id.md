# A second payment with the id `NONREF` read `settled` and paid nothing

**Found by** a model that reused ids within the id window.

**How it showed.** Two equal payments, or returns, both had the placeholder as their id.

**Cause.** The second has the bytes of a retry.

**Fix.** `NONREF` and `NOREF` are refused as new ids. A repeat of an earlier payment under them still gets its outcome, and no id's derivation changes.

**Tests.** `deduplication::new_ids`.
