# A restart loop slows a recovery on an idle cluster (open)

- **Found by:** a model that tested the core on running processes.
- **Symptom:** After 45 kills in its recovery, a node had 500 of its 1,024 blocks after 120 s, where one attempt takes 15 s.
- **Cause:** Each start sets new floors, and the attempts use up the peers' budget of empty batches, which then grants 2% of the time.
- **Attempt, undone:** Commit `7b934f6` journaled the floors, so that the attempts added up. It derived new ones if the journal was damaged, a peer showed a newer statement, or the node's lane had a new epoch. After the 45 kills the node voted within 1 s of its last start. It passed 10,000 seeds, and 600 runs with returns to a copy from the recovery.
- **Why it was undone:** A model that tested it killed all nodes about 20 ms after the recovery had ended, and put such a copy back. The peers had forgotten the node's statement, and in 6 of 10 runs it voted on its old floors. No conflict was seen, but new floors are safe there, and a slow recovery is the smaller fault. A copy cannot prove that its node has signed nothing since.
- **Not tried:** A new budget per start would let a hostile node keep an idle cluster busy. A growing delay before each attempt only moves the problem to longer loops.
- **Cost:** None, since no change remains.
- **Test:** `interrupted_recovery::restarts_do_not_use_up_the_empty_batches_of_a_recovery` in `dimora-sim` is expected to fail. `rejoining::copy_from_an_earlier_recovery_gets_new_floors` guards the safe behaviour.
