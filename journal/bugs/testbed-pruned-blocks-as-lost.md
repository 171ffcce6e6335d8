# The testbed reported pruned blocks as lost transfers

- **Found by:** two models that tested the core and the ledger at scale.
- **Symptom:** A correct run with pruning ended with "P1 lost transfer" for thousands of blocks, which would have hidden a true loss.
- **Cause:** The checker excused only the heights below the lowest block of any node. A node that was down, or had just joined, still held old blocks with a gap after them.
- **Fix:** A block that no node stores is excused only if some node has pruned it. Without pruning the replay needs every block from 1 on, as before.
- **Not taken:** Excusing everything below each node's last unbroken range would also excuse a hole in all logs.
- **Test:** `block_that_no_node_stores_is_lost_unless_a_node_has_pruned_it` in `dimora-testbed`, which plants a hole and a lost end.
