# The testbed reported pruned blocks as lost transfers

- **Found by:** two models that tested the core and the ledger at scale.
- **Symptom:** A correct run with pruning ended with "P1 lost transfer" for thousands of blocks, which would have hidden a true loss.
- **Cause:** The checker excused only the heights below the lowest block of any node. A node that was down, or had just joined, still held old blocks with a gap after them.
- **Fix:** A block that no node stores is lost if it follows all logs, or lies in the range that any node claims to hold after its pruning and its last snapshot. Without pruning the replay needs every block from 1 on, as before.
- **What failed:** The first fix excused every block that some node had pruned. A second model saw that one pruned or joined node then hid a hole in the others' logs. Excusing everything below each node's last unbroken range would also excuse a hole in all logs.
- **Test:** `block_that_no_node_stores_is_lost_unless_every_node_has_pruned_or_skipped_it` in `dimora-testbed`, which plants a hole and a lost end.
