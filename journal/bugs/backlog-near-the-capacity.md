# The rate limit slowed all correct lanes, and its own delay kept it low

- **Found by:** a model, with seed 231423 of the simulator.
- **Symptom:** `Progress` failed: 60 s after the last fault, up to 6 old requests had only had `overloaded`. The load seemed to be near the capacity.
- **Cause:** The limit on each lane's rate fell during the faults, when the lanes' mean rates were low. It then bound all five correct lanes. Their certificates were late by the peers' limits, which each node took for a queue. So the limit rose only with the mean rates, by 3% per period, and took 50 s to release the lanes.
- **Fix:** A lane without credit counts with the limit as its rate. A limit that binds more than f lanes, or the node's own, so rises by a quarter per period.
- **Cost:** One correct lane above the limit also raises it for f hostile ones, until it has credit again. Not measured.
- **Tests:** `limit_that_binds_more_than_f_lanes_rises_despite_the_delay`, and the seed in `seeds_that_have_failed_pass`.
