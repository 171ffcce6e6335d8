# A feed waited for a node that was down, for details that another node had

**Found by** a model that read the code of the clients.

**How it showed.** An acceptance's details are in the block of its reservation. If all nodes but one had pruned that block, and one of those was down, the feed and the statement timed out at the acceptance until that node returned.

**Cause.** Details counted only from f+1 nodes, and as pruned only once the remaining nodes could not agree.

**Fix.** After such a timeout the client asks every node, and takes an answer whose details all open. The entry has their hash.

**Cost.** Such a page still takes one timeout. Details that the payer has made unreadable prove nothing, so they still wait for the node.

**Test.** `pruned_entries::details_that_one_node_holds_are_read_while_another_is_down`.
