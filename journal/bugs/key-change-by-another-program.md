# A node key change from another program stopped the ledger

- **Found by:** a model that reviewed the ledger, by reading.
- **Symptom:** With one of four nodes down, a raw client's `set-node-key` for another executed, and left two nodes.
- **Cause:** Only `admin submit` checked the margin.
- **Fix:** The node that receives the request checks it too (`banks/key_change.rs`): the number must be the next, and 2f+1 other nodes must vote and have executed the previous command. A decided number passes, so a repeat gets its result.
- **Second attempt:** A model that tested the fix broke the link between two other nodes, and the ledger stopped. The node now also needs 2f+1 of them to hear 2f+1 of them, which it reads from the echoes in their announcements (`node_key_change_is_not_ordered_while_a_link_between_two_others_is_broken`).
- **Not taken:** A ledger rule, with a change that takes effect once 2f+1 other nodes have confirmed it. It would stop a hostile entry node from ordering the command, but such a node can also confirm and then stop, with the same result.
- **Cost:** A `set-node-key` with a later number is no longer rejected for good, but not ordered. The refusal reads as a missing quorum, and only the node's log names the command: the one refusal with a text is final, which made a stall of a second fail the command.
- **Test:** `key_changes::node_key_change_without_a_margin_is_refused` in `dimora-node`.
