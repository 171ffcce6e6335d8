# A named node stopped pruning once its peers had pruned

**Found by** a model that tested the fixes of pruning, before their release.

**How it showed.** Under a rule with a height and a named node, that node deleted nothing once its oldest segment contained the height.

**Cause.** It waited until 2f+1 peers held the whole segment, whose first blocks they had rightly deleted.

**Fix.** It needs copies only of the blocks that the rule has not released for all nodes.

**Cost.** None.

**Tests.** `maintenance::named_node_prunes_wherever_the_peers_logs_start_among_the_released_blocks` in `dimora-storage`.
