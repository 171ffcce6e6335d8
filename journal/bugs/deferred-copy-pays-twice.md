# A deferred copy paid twice

**Found by** a model that tested the fix of `bulk-order-after-closed-time.md` on real processes, before its release.

**How it showed.** `INV-007` settled. Its copy `inv 7` was created inside the id window and sent after it, behind a transfer with a closed time. The copy settled too.

**Cause.** The ledger deferred it with `record_limit` before it read its guards. The gateway then gave it a new creation time, for which the guard no longer counted.

**Fix.** A transfer that conflicts with a guard is not deferred. It moves no money, so its order does not matter.

A second tester showed that a copy whose own time is closed paid twice too, also before that change. It now gets `similar_id` as well.

**Left.** The ledger can record nothing for a closed time. So that `similar_id` cannot be read by its id, and the copy pays if the bank itself sends it again with a time after the first's id window.

**Cost.** A deferred transfer reads its guards.

**Test.** `a_closed_time_defers_no_conflict_with_a_guard`.
