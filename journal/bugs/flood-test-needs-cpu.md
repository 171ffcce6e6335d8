# The test of a flooding peer failed on a busy host

**Found by** runs of the test suite beside other load.

**Cause.** The test was wrong. A link's budget is 32% of a core among 4 nodes, and a node that gets less than that never exceeds it.
Beside four busy loops on one core the test timed out after 60 s.

**Fix.** It uses 31 nodes, where the budget is 3% of a core, with the same flood and assertions. In the same setup it passed 5 of 5 runs, in 12 s each.

**Test.** `flooding_peer_is_throttled_by_its_cpu_budget`.

**Cost.** None for the product: only the test changed.
