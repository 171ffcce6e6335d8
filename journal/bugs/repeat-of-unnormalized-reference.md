# A repeat across the upgrade from 96ac404 was a conflict

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** The same JSON body was a `conflict` if its reference had leading spaces or decomposed letters. The ledger matches only trailing spaces.

**Cause.** The earlier gateway and `transfer send` sent the reference as written, and these normalize it. Its file import normalized it alike.

**Fix.** After a conflict both send the reference as written, if that differs. At first only the gateway did. The id has an outcome, so this pays nothing.

**Test.** `repeat_of_a_reference_that_was_sent_as_written_is_no_conflict`.

**Cost.** A true conflict whose reference is not normalized takes a second request.

**Removed later.** The second request served only a retry that spans the upgrade from 96ac404, two releases back, within one id window. No promise
needs it: such a retry reads `conflict` with the first status, and pays nothing. The ledger still matches trailing spaces.
