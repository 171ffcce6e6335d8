# The rewrite of a paid id was called new

**Found by** a model that tested the fixes of messages and files, before their release.

**How it showed.** `OKT-1` had settled, and a spreadsheet saved it as `01.10.2027`. The import refused that as a new ambiguous id and advised a prefix, under
which it would pay again. 0.3.0 had answered `similar_id`.

**Cause.** The check of [convertible-id.md](convertible-id.md) asked the ledger for the id, and not for its guards.

**Fix.** It looks up the guards of each unknown id, and sends a row that one stops. If the file also has ambiguous ids that nothing recognises, the error says
that it may be a rewritten repeat.

**Tests.** `rewrite_that_a_guard_recognises_is_a_conflict_and_no_new_id`.
