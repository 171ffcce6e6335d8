# A node that was behind judged banks' keys

- **Found by:** models that tested administration and checked a record, on running processes.
- **Symptom:** A node that refilled its disk served a bank's history to its replaced key. In an outage, nodes that had missed the change refused the new key for good, which ended its feed.
- **Cause:** Both decisions used the members at the node's own height.
- **Fix:** A node serves history, or calls a key unknown, only while it hears a quorum, is under 3 s behind, and has executed every update that it or the client knows. Otherwise its refusal is transient. The executor now reports commands that it replays after a repair too.
- **Cost:** No history is served without a quorum; a statement needed one already. A node that is cut off can serve a replaced key for up to 3 s.
- **Test:** `node_that_has_missed_a_key_change_judges_neither_key` and `node_judges_no_key_of_a_client_that_has_a_later_update`.
