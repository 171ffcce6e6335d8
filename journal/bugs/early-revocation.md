# A revocation was sent while nodes could still be deceived with the old key

- **Found by:** the model that wrote the [key lease](reply-under-a-missed-key.md), as its two limits.
- **Symptom:** `admin submit` revoked a key although f nodes might have missed its replacement, or one was within its lease. The operators then counted the thief as no fault, while it could still complete a false receipt in the simulator.
- **Cause:** The check of the nodes' heights was a manual step, and the 10 s were none.
- **Fix:** `admin submit` needs 2f+1 other nodes that report the replacement. At most f-1 then lack it, so every quorum under the old keys has an informed correct node, even if f reports are false. Unless all report it, it then waits for one lease.
- **Not taken:** The same rule in the ledger. Until the revocation, the thief and f hostile nodes forge a receipt without deceiving any node, and one of them could block it for good by staying silent. For that reason `--allow-absent-nodes` skips the check. Putting the number of key changes into the state hash would let a client refuse the receipt, but shortens that hash, and the deceived nodes would still fork.
- **Open:** A revocation by another program or with that flag, and a node that misses several changes. The deceived nodes see exactly what they would if the others were down, so no rule in a node can refuse them and tolerate f crashes.
- **Cost:** 10 s per revocation while a node is down. With f other nodes down, which is one of 4, it needs the flag.
- **Test:** `margin::revocation_is_not_sent_while_f_nodes_may_have_missed_the_replacement` and `margin::revocation_waits_for_the_key_lease_of_an_absent_node` in `dimora`. In `dimora-sim`, `node_that_is_cut_off_signs_no_abandoned_proposal_after_its_lease` shows that the wait suffices, and `node_that_is_cut_off_signs_no_abandoned_proposal_within_its_lease` is expected to fail.
