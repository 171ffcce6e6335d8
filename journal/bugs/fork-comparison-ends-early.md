# `status` stored a forked cluster file at a round trip of 400 ms

- **Found by:** a model that tested the fixes for slow links. The two siblings were found by a model, by reading.
- **Symptom:** With a stale file, one hostile node and three correct ones 400 ms away, `dimora status` stored the forked file and exited with 0. The false ledger then settled a payment. `cluster update` and `transfer send` did the same at 1.8 s.
- **Cause:** The comparison with each node had the command's timeout, which is 2 s for `status`, and takes up to seven round trips. It counted as done however few nodes had finished.
- **Siblings:** A connection that closed before the end of its list was skipped. A refusal, such as that of a rate limit, counted as an empty list that agrees.
- **Fix:** The handshake has no overall timeout. Each of its round trips has at least 4 s, and the list at least 30 s. If f+1 nodes connect but do not finish, one of them is correct. Unless f+1 others have finished, the comparison then starts again with 30 s more, and nothing is stored or reported. Hostile nodes alone cannot cause a repeat.
- **Result:** The tester's script refuses the fork in all three commands at 100, 400, 1,000 and 1,800 ms (one run). With 269 missing updates on downlinks of 250 to 10,000 kbit/s, all 16 runs refuse it, where 5 of the 8 below 1 Mbit/s had stored it.
- **Not kept:** Longer timeouts alone. With 10 s per page, 1 of 8 runs on the slow downlinks still stored the fork. With only 64 s in all none did, but a timeout, a refusal or a close still accepted the updates.
- **Cost:** Once per stale file, a command can exceed its timeout: `status` took 2.6 s at 400 ms and 11 s at 1.8 s. If fewer than 2f+1 nodes finish, a hostile one can add 30 s to its handshake. While f+1 nodes keep failing after their handshakes, the client waited without a limit (see `fork-comparison-ignores-timeout.md`).
- **Open:** A node whose handshake stalls for 4 s looks unreachable, and up to f unfinished lists look like those of hostile nodes. If no other correct node answers, that is the open case of `stale-file-forks.md`.
- **Tests:** `updates::short_timeouts_do_not_end_the_comparison`, `comparison_is_repeated_if_the_lists_of_the_correct_nodes_are_interrupted` and, for the bound, `hostile_node_that_never_ends_its_list_does_not_block_the_comparison` in `dimora-client`.
