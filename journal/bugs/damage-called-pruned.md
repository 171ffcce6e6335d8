# Damage that heals was reported as pruning

**Found by** models, in the areas `clients` and `record`.

**How it showed.** A flipped bit in the history of one keeping node ended a credit feed with "no longer stores the requested
history". Seconds later the same read succeeded.

**Cause.** The node answered every unavailable page with the final refusal `Pruned`.

**Fix.** It answers `NotReady` unless it has pruned the page's first entry. A node that lacks its first blocks after a restore or
a move has pruned nothing.

**Cost.** A read of history that is lost everywhere ends in a timeout instead of a refusal.

**Test.** `history::blocks_that_a_node_is_fetching_do_not_count_as_pruned`, and `a_gap_in_the_log_is_a_problem_*` and
`damaged_history_is_not_reported_as_pruned` in the node.
