# Third review of the ways into the core

It read the fixes of the [second review](review-trust-2.md), and ran the two cases that were only argued there.
Tests are in `crates/dimora-sim/tests/sim/`. The votes of the correct nodes in the hostile certificates are scripted.

| suspicion | test | control | result |
|---|---|---|---|
| A node that knows a key's replacement, but not its revocation, replies for an abandoned proposal | `node_that_has_executed_the_key_replacement_signs_no_abandoned_proposal` | an updated cluster file, on the old code | Real: with f hostile replies, a false block certificate verified under the current keys, above `last_height`. Fixed |
| The same at a node that knows neither | `node_that_has_missed_the_key_replacement_needs_an_updated_cluster_file` | an updated cluster file | Real. Not fixed |
| Hidden locks stall the ledger if nodes have not executed the replacement | `hidden_locks_stall_the_ledger_if_one_node_has_missed_the_key_replacement` | no revocation; no lagging node | Real, and one such node of 7 suffices: no progress in 30 s. Not fixed |
| A node with a new key and an empty disk gets no floor, since it refuses its peers' locks | `node_with_a_new_key_and_an_empty_disk_recovers_in_an_idle_cluster` | no key change | Refuted: the next empty batch brings a new lock. It votes up to 0.8 s later |
| f hostile nodes halt a correct node through the check of its log | none | | Refuted by reading. It needs a commit certificate under the node's keys, and an old true one names the stored block. A missed revocation makes it possible, as it does through forged blocks |
| f hostile nodes stop a voter through announced heights | none | | Refuted by reading: the new rule only lowers each claim, and f+1 are needed |
| A probe response without its own statement lowers a floor | none | | Refuted by reading: it does not count towards the 2f+1, and is requested again |

## Commit certificates under a retiring key

The documented check, that every node has executed the replacement, did not prevent the false receipt: a node
only had to lag behind the revocation. Now a retiring key counts in no commit certificate that a node signs on.

| option | why not |
|---|---|
| Adopt a peer's certificate, and only withhold the replies | A hostile node could add the key to each certificate and send it first, and no node would reply |
| Also refuse a certificate from the node's own tally | One vote from before the replacement could keep it from committing. It executes the block, and replies after the next commit |

The cost is that the replies for blocks in flight at a replacement can wait for the next commit.

A node that knows nothing of the replacement cannot tell the key from a sound one. Both remaining limits have that
one condition, so the threat model counts such a node as faulty and gives the steps that avoid it.
