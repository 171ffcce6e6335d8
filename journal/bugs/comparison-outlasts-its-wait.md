# Silent addresses made the fork comparison outlast every wait

- **Found by:** a model that tested the fix of `fork-comparison-ignores-timeout.md`, which caused it.
- **Symptom:** With a stale file and at most f answering addresses, `status` and `watchdog history` failed at every `--timeout`, without a report. With former addresses in the file, so did `cluster update`.
- **Cause:** These commands use `--timeout` as their connect timeout. A silent address delays the comparison by twice that, and so does a silent former one, but the wait was one `--timeout`.
- **Fix:** The wait in `repeat_until_nodes_are_stable` covers both addresses, plus 1 s.
- **Not taken:** A shorter limit per address. It would skip slow correct nodes, and so accept more forks.
- **Cost:** Once per stale file with over f silent addresses, `status` took 4.2 s and `cluster update` 20 s, or 8.2 s and 40 s with silent former addresses. A call with a short timeout can wait 9 s for an unfinished comparison.
- **Test:** `updates::wait_for_the_comparison_covers_silent_addresses` in `dimora-client`.
