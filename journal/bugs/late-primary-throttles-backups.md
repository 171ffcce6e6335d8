# A late primary ordered 60% of the load and kept its view

- **Found by:** a model that ran real processes with large details.
- **Symptom:** In the cooldown, a primary that proposed 1 s late saved 61% of 28,000 transfers/s with 2,000 bytes of details, and one with syncs of 300 ms saved 53%. Outside it, a delay of 230 ms saved 59% of 31,000/s with 4,000 bytes. No node complained.
- **Cause:** Only execution freed a lane's budget, so the backups got no more than the master ordered. The search for siblings found that a primary that proposes in bursts also made the pacing of acks see an overloaded executor.
- **Fix:** What waits for the master counts against no budget, and a released backlog is not the executor's queue. [The design](../lag-and-throughput.md) has the alternative, what failed, and the cost.
- **Test:** `real_clients::late_primaries`, and `coalition::first_generation_of_the_search_finds_no_primary_that_limits_the_throughput`.
- **Changed checks:** The simulator's bound on a lane's memory rose from seven budgets to twelve. A hostile successor in the simulator now takes the heights that its view changes prove. Without that it missed a certificate in `held_lanes`, and never proposed the backlog as that test requires.
