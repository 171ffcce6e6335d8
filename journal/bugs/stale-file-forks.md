# Former keys forked a stale cluster file

- **Found by:** models that reviewed the client.
- **Symptom:** Against four TLS mock nodes, one hostile node sent an update under former keys with a high number. The client stored it, skipped the true revocation as known, and took a forged rejection.
- **Cause:** Updates were compared by number alone, and the first valid list won.
- **Fix:** After its first updates, a client asks the nodes at the addresses of its own file for theirs (`forks.rs`), before it stores them or reports a receipt. If a valid list has a registration or a change of a node that the adopted one lacks, it drops all updates and refuses every node. One correct node suffices. True lists can differ in the other commands.
- **Second attempt:** A model that tested the fix put a false `set-bank-key` before the true updates, which then verified on top of it. Lists that differ must now lead to the same members (`false_change_of_a_bank_before_the_true_updates_is_a_fork`).
- **A fault of the first fix:** One hostile node could fake a fork, with an unsigned update under a number that the file had passed. The numbers must now ascend (`invalid_continuation_is_no_fork`).
- **Not taken:** Choosing one list: the forger can replace keys and raise numbers too. Comparing before the adoption: with more than f dead addresses, a short timeout would then fail on every run. An expiry for files would lock out idle banks.
- **Cost:** Once per stale file, a connection to each node, and up to two connect timeouts if more than f of its addresses are silent. Whoever holds the former keys and a node can stop a stale client until it gets a new file.
- **Open:** A client that reaches no correct node sees exactly the bytes of a cluster in which the false update is true, so no rule can help it. A client compares only once, and a node does not compare.
- **Test:** `updates::former_keys_cannot_fork_a_file_that_reaches_a_correct_node` in `dimora-client`. `former_keys_cannot_fork_a_file_that_reaches_no_correct_node` is expected to fail.
