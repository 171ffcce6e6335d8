# A repeat across the upgrade from 96ac404 was a conflict

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** The same JSON body was a `conflict` if its reference had leading spaces or decomposed letters. The ledger matches only trailing spaces.

**Cause.** The earlier gateway sent the reference as written, and this one normalizes it.

**Fix.** After a conflict the gateway sends the reference as written, if that differs. The id has an outcome, so this pays nothing.

**Test.** `repeat_of_a_reference_that_was_sent_as_written_is_no_conflict`.
