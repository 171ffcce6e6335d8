# A lagging node's list ended the fork comparison

- **Found by:** a model that tested the fix of `fork-comparison-ignores-timeout.md`, which caused it.
- **Symptom:** With former keys at one address, one correct node on an old disk and two current nodes 300 ms away, `status` stored a forked file.
- **Cause:** After half of the timeout, any f+1 lists sufficed, including the lagging node's empty one.
- **First attempt:** Only lists that reached the last adopted update counted for that early end. A hostile mock node then sent only the updates that the lagging node had, and its fork after the early end. The client stored it.
- **Fix:** The early end is removed. The comparison ends at 2f+1 lists, or when every node's attempt has ended.
- **Cost, open:** A stalled list may be the only current one, so the client waits 30 s for it. With a stale file, one node that stalls after its handshake and one dead address among four, `status` failed after 11 s and a payment timed out after 14.5 s. `cluster update` with its default timeout stored the update after 30 s. With a current file, or only one of the two faults, all three succeeded within 5 s.
- **Tests:** `updates::list_of_a_lagging_node_does_not_end_the_comparison` and `fork_that_follows_a_copy_of_a_lagging_list_is_refused` in `dimora-client`. `stale_file_is_updated_in_time_beside_a_stalled_list_and_a_dead_address` is expected to fail.
