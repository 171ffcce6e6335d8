# After a pause the cluster acked 8,192 transfers/s for 8 s

- **Found by:** a model that paused real processes for 30 s under load.
- **Symptom:** For 8 s after the pause, most of 100,000 transfers/s failed as `overloaded` while the executors were idle. A partition of the same length had no such effect.
- **Cause:** The pause counted as the execution time of the interrupted block. It also counted as a group commit's duration, as a certificate's delay, and towards the timeouts for a resignation, a self-handover and a backup's rotation.
- **Fix:** `Environment::running_time` leaves out what a gap between two calls of the core has beyond 150 ms, as the watchdog's clock does. All of those use it. Leases and echoes keep the uptime, since a pause must expire them.
- **Cost:** One subtraction per input. A core thread that is starved for over 150 ms at a time overestimates its executor's speed.
- **Rerun:** On real processes, three pauses of 30 s refused nothing, and the last saved 99% of 100,000 transfers/s from 2 to 6 s after it.
- **Test:** `busy_executors::pause_of_all_nodes_does_not_limit_the_load_after_it`, which settles 980 of 2,250 transfers/s without the fix.
