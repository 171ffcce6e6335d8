# No statement by date could be read with one node down

**Found by** a model that tested the clients and connectors in the last round.

**Symptom.** With nodes that prune differently and one of them down, every statement with `from` timed out. On healthy pruning nodes, callers at the query rate limit got a timeout after 0.2 s.

**Cause.** The search probed an entry outside the period, and waited for the dead node to confirm it. The query for a pruned entry's time was never repeated.

**Fix.** If f+1 nodes have pruned a probed entry and f+1 know that it is before the period, the search needs no more of it. A first version repeated the whole search strictly after a wrong guess, which a tester made time out with 7 nodes. Both queries share one retry loop (`agreement.rs`).

**Test.** `search_needs_no_pruned_entry_from_a_node_that_is_down`, `search_needs_no_old_entry_while_only_a_weak_quorum_holds_the_period`, `query_for_the_time_of_a_pruned_entry_is_repeated_after_overload`.

**Cost.** None known: the search waits for fewer answers.
