# A test run could end without starting the testbed's tests

- **Found by:** a model that ran the checks, which reported 2,293 of 2,313 tests as run, although `fail-fast` is off.
- **Symptom:** The 20 missing tests match the testbed's 20. An earlier run had skipped 7.
- **Cause:** Inferred, and not traced in nextest: only these tests had `threads-required = 2`, inside a group of tests that need one. A group's queue seems to advance only when one of its own tests ends, and then only if enough of all threads are free.
- **Fix:** The testbed's tests have a group of their own, and every test needs one thread.
- **Test:** None. The summary of each run states both counts.
