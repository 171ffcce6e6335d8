# A newly named node pruned before the previous one had refilled

**Found by** a model that read the retention rule.

**How it showed.** By reading: when the operators replaced one pruning node by another, both lacked the old blocks for days, and fewer than 2f+1 whole copies remained.

**Cause.** The rule counts on the other 2f+1 nodes, and the node that deleted did not ask whether they had the blocks.

**Fix.** A named node deletes a segment only once 2f+1 peers claim it and do not refill, or if the rule releases it for all. The rule still decides what may go, so false claims cannot make it delete more.

**Cost.** A peer that is down since the node's start, or a hostile one, makes it keep its log until its disk is nearly full.

**Tests.** `maintenance::named_node_keeps_the_blocks_that_too_few_peers_hold_while_it_has_space` in `dimora-storage`.
