# A node counted as current for 3 s after a pause

- **Found by:** the model that wrote the check of a node's keys, by reading.
- **Symptom:** In a unit test, a node that resumed 2,000 blocks behind was not behind. It would serve a replaced bank key, and refuse the new one for good.
- **Cause:** It compared its height with the last ledger height that was at least 3 s old, however old that was.
- **Fix:** Heights over 3 s old are dropped, and without one the node is behind. After such a gap it ignores the heights of the first second, which come from the sockets' buffers (`monitor/execution_lag.rs`).
- **Second attempt:** A model that tested the fix read that a second pause within that second went unnoticed. The gap is now measured from the last report (`node_is_behind_after_a_second_pause_that_closely_follows_the_first`).
- **Cost:** After a pause or an outage of over 3 s, a node serves history and counts as voting one second later. Payments are not delayed.
- **Test:** `execution_lag::tests::node_is_behind_from_a_pause_until_it_has_executed_a_later_ledger_height` in `dimora-node`.
