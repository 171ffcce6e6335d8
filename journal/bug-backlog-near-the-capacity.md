# Near the capacity, old requests were refused for over a minute (open)

- **Found by:** a model, with seed 231423 of the simulator.
- **Symptom:** `Progress` fails: 60 s after the last fault, up to 6 old requests have only had `overloaded`. Nothing stalls.
- **Cause:** The seed's lanes of 10 KiB, and a hostile primary that relays through one node, put the load near the capacity. The backlog falls from 678 to about 110, and about a quarter of the admitted copies are resends.
- **Fix:** None was attempted. The seed's limits and workload are unchanged.
- **Test:** `backlog_near_the_capacity_drains_in_time`, which is expected to fail.
