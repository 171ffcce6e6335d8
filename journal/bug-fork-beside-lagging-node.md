# A lagging node's list ended the fork comparison

- **Found by:** a model that tested the fix of `bug-fork-comparison-ignores-timeout.md`, which caused it.
- **Symptom:** With former keys at one address, one correct node on an old disk and two current nodes 300 ms away, `status` stored a forked file.
- **Cause:** After half of the timeout, any f+1 lists sufficed, including the lagging node's empty one.
- **Fix:** Only lists that reach the last adopted update count for that early end.
- **Cost:** If fewer than f+1 lists reach it and fewer than 2f+1 finish, the comparison waits for the other nodes' timeouts.
- **Open:** By reading, not run: a hostile node can send only the updates that the lagging node has, and its fork after the comparison. That is the open case of `bug-stale-file-forks.md`, in which no current node's list arrives.
- **Test:** `updates::list_of_a_lagging_node_does_not_end_the_comparison` in `dimora-client`.
