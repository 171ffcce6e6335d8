# A correct primary that starts late in the cooldown is replaced

**Found by** a model that simulated restarts of all nodes in the cooldown.

**Symptom.** A primary that connects over 3.75 s after a quorum votes is replaced under `unreachable`, against P4.

**Cause.** Until it connects, it cannot be told from one that stays down, for which banks may wait at most 5 s (`../watchdog-cooldown-gaps.md`).

**Open.** A longer timeout would break that bound.

**Test.** `primary_that_starts_5_s_late_after_a_restart_stays` is expected to fail. Its control starts 4 s late.
