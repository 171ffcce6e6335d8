# A status read was 200 for a transfer that never executed

**Found by** models that tested the `clients` and `record` areas on real processes.

**Symptom.** After `created_in_future`, the read had HTTP 200, `unknown`, a payee and an amount.

**Cause.** Every record gave 200, also one that only retains an id.

**Fix.** A record without an outcome gives 404 and no details. It keeps its reason, since `not_found` can be final.

**Test.** `status_of_a_transfer_that_was_not_executed_is_404`.

**Cost.** A program that expects 200 for such a read gets 404.
