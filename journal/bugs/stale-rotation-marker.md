# A stale marker made a later `details-key --rotate` succeed without a new key

**Found by** a model that tested the fix of the [repeated rotation](repeated-rotation.md) on real processes.

**How it showed.** A rotation exited with 3 but had executed. The bank saw key 2 with `details-key`, and did not repeat it. Its next `--rotate` printed key 2 and exited with 0.

**Cause.** Only a rotation removed the marker, and completing one had the output of a new one.

**Fix.** `details-key` without an option removes a marker of the current key. A gateway's start does not, since nobody has seen the key then. A `--rotate` that finds its key registered says on stderr that it has created none.

**Remaining.** A bank that neither repeats nor checks the rotation gets only that message from its next `--rotate`. No state tells that call from a repeat.

**Tests.** `details::{rotation_after_a_confirmed_one_registers_a_new_key, repeat_of_an_unanswered_rotation_registers_no_further_key}` in `dimora-client`.
