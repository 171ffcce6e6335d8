# A restart loop slows a recovery on an idle cluster (open)

- **Found by:** a model that tested the core on running processes.
- **Symptom:** After 45 kills in its recovery, a node had 500 of its 1,024 blocks after 120 s, where one attempt takes 15 s.
- **Cause:** Each start sets new floors, and the attempts use up the peers' budget of empty batches, which then grants 2% of the time.
- **Fix:** Not attempted. A new budget per start would let a hostile node keep an idle cluster busy; floors that survive a restart would not.
- **Test:** `interrupted_recovery::restarts_do_not_use_up_the_empty_batches_of_a_recovery` in `dimora-sim` is expected to fail.
