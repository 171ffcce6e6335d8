# Calls waited for the fork comparison without a limit

- **Found by:** a model that tested the fix of `fork-comparison-ends-early.md`, which caused it.
- **Symptom:** With a stale file and a used-up query rate, commands ran for over 70 s, and a gateway held a settled payment for over 60 s. One stalled node and one dead address cost 30 s at a timeout of 2 s.
- **Cause:** Calls awaited the comparison itself. Each refusal restarted a list, and the comparison waited for 2f+1 lists.
- **Fix:** The comparison runs in the background. A call waits one timeout for it, and then fails with `timeout`. Whatever stores or trusts the file first calls `Client::check_comparison`. A refused page is requested again on its connection.
- **Undone:** After half of the timeout, f+1 lists sufficed. That let a fork be stored (`fork-beside-lagging-node.md`), so a call beside one stalled node and one dead address now fails with `timeout`.
- **Cost:** With a stale file, a short timeout on a slow link fails until it is raised. The fix caused `comparison-outlasts-its-wait.md` and `fork-beside-lagging-node.md`.
- **Tests:** `updates::unfinished_comparison_ends_a_call_with_a_retryable_error` in `dimora-client`. `stale_file_is_updated_in_time_beside_a_stalled_list_and_a_dead_address` is expected to fail. `short_timeouts_do_not_end_the_comparison` now repeats its call until the comparison ends.
