# A restart let a primary hand over by itself again at once

- **Found by:** a model that restarted real processes.
- **Symptom:** Three primaries with slow disks handed over within 32 s, where one in 10 minutes is promised.
- **Cause:** The watchdog's cooldown was journaled, and the time until the next self-handover was not.
- **Fix:** The journal record `HandoverCooldown` is written when a view ends and at each checkpoint.
- **Cost:** A new record in format 5. Time in which the node is down does not count, so it may wait longer than 10 minutes.
- **Test:** `self_handover::restarts_allow_no_second_handover_within_ten_minutes`.
