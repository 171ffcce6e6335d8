# A signal left a copy of the ledger in the scratch directory

- **Found by:** a model that tested the clearing house's reports on running processes.
- **Symptom:** After Ctrl-C, `ledger ... --data` left all balances and ids in clear in `TMPDIR`. `verify ledger` did too.
- **Cause:** Only a destructor removed the directory.
- **Fix:** A thread removes it at SIGINT, SIGTERM or SIGHUP, and ends the process with 3. SIGKILL still leaves it.
- **Cost:** One idle thread.
- **Test:** `ledger::interruptions::a_signal_leaves_no_copy_of_the_ledger` in `dimora`.
