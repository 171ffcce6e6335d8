# With a low catch-up rate, nodes got neither old blocks nor entries

**Found by** a model that tested resumptions on real processes.

**How it showed.** With `catch_up_mib_per_s` of 1 or 2 on the only holder, three nodes had no statement after 150 s.

**Cause.** One response with entries counted 8 MiB against the shared budget, so every other request waited for seconds, beyond its timeout.

**Fix.** Such a response takes at most 100 ms of the budget.

**Cost.** None at the default rate, where that is 10 MiB.

**Tests.** `pruned_peers::peers_with_a_low_budget_supply_the_history_in_small_responses` in `dimora-storage`.
