# One narrow link that the quorum needs stalled the ledger

**Found by** a model that ran the cluster on separate machines.

**How it showed.** With f nodes down and one more on 30 Mbit/s, requests timed out until the others returned.

**Cause.** As with [full links](bug-full-links.md), its queue attracted fetches, and no owner slowed down.

**Fix.** That of full links. Its first version took the queue to f+1 peers, and still stalled here, since nodes that were down counted as having none. It now takes the longest queue among the best 2f+1 responsive nodes. The simulated cluster then settled 235 of 300 requests/s.

**Cost.** The cluster runs at the speed of that link.

**Test.** `slow_clusters::narrow_link_of_a_node_that_the_quorum_needs_stays_useful`.
