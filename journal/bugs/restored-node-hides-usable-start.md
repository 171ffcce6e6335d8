# A restored node hid the usable start of a pruned statement

- **Found by:** a model that tested large ledgers.
- **Symptom:** All 4 nodes prune, and one was restored from a snapshot. A statement then said only that the history is no longer stored, without a usable `--from` or `--after`.
- **Cause:** A usable start needs the time bounds of 2f+1 nodes. The restored node has none and answers `Pruned`. The client counted that towards 2f+1 failures, and gave up before the last node had answered.
- **Fix:** It waits for the remaining nodes while they can complete 2f+1 bounds, for at most four resend delays (2 s). The probes of the binary search do not wait. Fewer bounds cannot be used, since a hostile node could then name any start.
- **Cost:** With a restored node and another that is down, the error comes 2 s later, and still names no start.
- **Tests:** `history_queries::pruning_error_names_a_start_if_a_restored_node_answers_before_the_last_one` and `pruning_error_is_final_if_one_node_is_restored_and_another_is_down` in `dimora-client`.
- **A wait of 10 s is no bug:** A tester once saw it beside a restored and a paused node. On four running nodes that do not prune, 12 such statements took at most 3.7 s. With mock nodes it occurred in 5 of 20 cases, all where the other two had pruned differently. Only one reachable node then holds an entry that the search needs, so it waits for the paused one, and ends with a timeout.
