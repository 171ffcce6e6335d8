# A lost node key could never be replaced after repairs of other nodes

- **Found by:** a model that tested the core on running processes. The [guard](key-change-guard.md) of `set-node-key` had caused it.
- **Symptom:** One of 7 nodes lost its key, and two others were repaired meanwhile. `admin submit` then counted 4 voting nodes for good, while `status` showed 6.
- **Cause:** It skipped every node with a lane that it does not ack yet. An absent owner's lane stays so until the owner returns, which needed the refused command.
- **Fix:** Only the lanes of the other voting nodes count.
- **Cost:** None.
- **Test:** `margin::key_changes_while_a_repaired_node_awaits_the_lane_of_an_absent_one` in `dimora`.
