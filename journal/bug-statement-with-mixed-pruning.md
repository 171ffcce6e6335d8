# No statement by date could be read with one node down

**Found by** a model that tested the clients and connectors in the last round.

**Symptom.** With nodes that prune differently and one of them down, every statement with `from` timed out. On healthy pruning nodes, callers at the query rate limit got a timeout after 0.2 s.

**Cause.** The search probed an entry outside the period, and waited for the dead node to confirm it. The query for a pruned entry's time was never repeated.

**Fix.** A probe counts as pruned once f+1 nodes say so, and the check of the last such entry verifies the result. Only if that fails does the search wait for every node. Both queries share one retry loop (`agreement.rs`).

**Test.** `search_needs_no_pruned_entry_from_a_node_that_is_down`, `query_for_the_time_of_a_pruned_entry_is_repeated_after_overload`.
