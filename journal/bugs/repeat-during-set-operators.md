# A repeated `set-operators` exited with 2 although it had executed

- **Found by:** a model that tested the core on running processes.
- **Symptom:** `admin submit` was killed and repeated at once. It called the submitter's current key unknown.
- **Cause:** The first attempt executed between the repeat's update of the file and its read of the next number, which it signed under its former index. Only a failure before that read looked for the command among the updates.
- **Fix:** A failed read does so too, and first waits for the update of a `set-operators`.
- **Cost:** A refused read before `set-operators` takes `--timeout` to fail. Such a repeat writes no receipt, and warns.
- **Test:** `admin::repeat_exits_with_0_if_the_change_of_operators_executes_during_it` in `dimora`.
