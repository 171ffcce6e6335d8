# A late primary that hid its votes beside a slow voter still lowered the load

- **Found by:** a model that tested the fix for late primaries, on running processes.
- **Symptom:** In the cooldown, a primary that was 950 ms late and hid its votes, beside one voter with syncs of 450 ms, saved 73% of 24 MB/s and kept its view. Release 0.3.0 saved 42%.
- **Cause:** A lane gets no allowance once the master has stalled. That limit left out the round of the voter that the master must await, although the rules tolerate it.
- **Fix:** The limit includes that round, as the rule `deadline` does. In the simulator, at 14,000 transfers/s, 100% is saved instead of 25%. A primary that is 1,100 ms late is now replaced, where it used to stay and save 30%.
- **Cost:** A master that stalls while it awaits a slow voter collects a larger block, within the same seven budgets. Not timed.
- **Test:** `late_primaries::lag_beside_hidden_votes_and_a_slow_voter_does_not_limit_the_load` in `dimora-sim`.
