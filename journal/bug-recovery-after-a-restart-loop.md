# A restart loop slowed a recovery on an idle cluster

- **Found by:** a model that tested the core on running processes.
- **Symptom:** After 45 kills in its recovery, a node had 500 of its 1,024 blocks after 120 s, where one attempt takes 15 s.
- **Cause:** Each start set new floors, and the attempts used up the peers' budget of empty batches, which then grants 2% of the time.
- **Fix:** A recovering node signs nothing, so its first floors stay valid. The journal now holds them, and the attempts add up. The disk could be a copy from a recovery that has ended since, so the node derives new floors if the journal is damaged, if a peer shows a newer statement than before, or if its lane has reached a new epoch.
- **Not taken:** A new budget per start would let a hostile node keep an idle cluster busy. A growing delay before each attempt only moves the problem to longer loops.
- **Cost:** A new journal record. A return to such a copy that none of 2f+1 peers can show now counts as one of the f faults, like a return to any other copy. A loop that empties the disk at each start still uses up the budget.
- **Test:** `interrupted_recovery::restarts_do_not_use_up_the_empty_batches_of_a_recovery` and `rejoining::copy_from_an_earlier_recovery_gets_new_floors` in `dimora-sim`.
