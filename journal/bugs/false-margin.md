# `status` reported a margin that did not exist

- **Found by:** a model that tested administration on running processes.
- **Symptom:** With a node that received nothing, `status --wait` exited with 0 and a margin of 1, and the next restart by the guide stopped the ledger. It also succeeded on a node that could not catch up.
- **Cause:** "Voting" meant the consensus role, which a node keeps without any peer and up to 1,024 blocks behind.
- **Fix:** For operators a node votes if it has the role, hears a quorum and has executed the ledger's height of 3 s ago. It reports that to its peers, which count by it in the metrics and on the page. `status` also needs f+1 nodes to see it vote. While a node hears a quorum, the count stays at the quorum or above, since a node that is behind can complete one. At first it fell further in a stall, so a quorum that executed nothing was shown as no quorum, which a test caught by chance.
- **Second attempt:** a model that tested the fix broke one link of four nodes. Each still heard a quorum, but not without a third node. The count is now the greatest n such that n voting nodes each hear n of them, in `status` and in the key change's check (`broken_link_between_two_voters_costs_margin`).
- **Not taken:** Dropping the role itself without a quorum. No node could then be the first to vote after a full restart.
- **Cost:** `status --wait` waits until a restarted node has caught up.
- **Test:** `margin::node_that_receives_nothing_is_no_margin`. `f_hostile_nodes_invent_no_figure` had asserted a margin that counted a node 10 s behind, and now asserts the true one.
