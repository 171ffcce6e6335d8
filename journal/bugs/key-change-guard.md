# `set-node-key` passed its check and stopped the ledger

- **Found by:** a model that tested administration on running processes.
- **Symptom:** With one node cut off, or with two such commands submitted together, the command was sent and left no quorum.
- **Cause:** The check counted each node's own role, and ran on the state before an earlier command that was still to execute.
- **Fix:** It counts as `status` does, and only nodes that have executed the block in which the next sequence number was read. A node that an earlier command stops never reports that block. The command is sent only under the next number.
- **Cost:** A refusal takes `--timeout`, 10 s. A `set-node-key` with a later number is no longer rejected for good by `submit`; another command under its number cancels it.
- **Test:** `margin::key_change_is_not_sent_while_another_node_receives_nothing` and `margin::key_change_is_checked_against_the_state_after_every_earlier_command`.
