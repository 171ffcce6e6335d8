# The plan refused commands that had succeeded

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A funding between two changes of the operators, a retention rule with a height above the base, and a `set-node-key` that the cluster file lacked.
- **Cause:** The plan knew only the first and the last operators, the era checked the height, and the record's keys came from the cluster file.
- **Fix:** It uses the operators in office at each number, and the keys after the lost commands. Rule version 5 limits the height to the base.
- **Cost:** None known.
- **Test:** `resume::lost_commands::lost_retention_rule_*` and `lost_node_key_*`.
