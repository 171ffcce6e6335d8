# A feed that was cancelled periodically delivered nothing

**Found by** a model that tested the `clients` area on real processes.

**Symptom.** Under a timeout of 100 ms around `read_credit`, no credit arrived in 20 s.

**Cause.** Each call restarted the waits and the read in progress.

**Fix.** The feed is a stream that holds its read across calls.

**Test.** `feed_that_is_cancelled_periodically_delivers_a_credit`.

**Cost.** A cancelled call leaves its read open until the next call, or until the feed is dropped.
