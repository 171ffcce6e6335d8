# A refilling node told its owner to restore a backup

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** After revocations, with f+1 pruning peers and one full peer, a node reported `block_unavailable` for as long as it walked the
proposals.

**Cause.** The report needed only that the next block had timed out once per node, which it does throughout a long walk.

**Fix.** Those timeouts count only while no proposal or batch that the block needs arrives.

**Cost.** None.

**Test.** `diagnosis::node_names_no_block_while_its_walk_advances` in `dimora-sim`.
