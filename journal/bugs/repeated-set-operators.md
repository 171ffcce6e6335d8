# A repeated `set-operators` never returned its result

- **Found by:** a model that tested administration on running processes.
- **Symptom:** With over 32 signatures in the file every repeat exited with 3. An operator whom the command had removed got "unknown key".
- **Cause:** A decided command was sent with all its signatures, those of the new operators too, and a list holds 32.
- **Fix:** Every submission carries the signatures of the operators in office at its number. If no client can be made, a proven update of that command gives the result.
- **Not taken:** Sending no signatures. Nodes that have pruned the command take it from a repeat, and need them.
- **Cost:** None known.
- **Test:** `admin::repeated_change_of_operators_returns_its_result_to_new_and_removed_ones`.
