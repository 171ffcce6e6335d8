# Emptying disks in turn lost the old history on all nodes

**Found by** a model that wiped f disks at a time on 13 nodes, each group once all nodes voted, and by models that read the code.

**How it showed.** 24,180 blocks were gone from every node. Plain `status` had said that four more nodes may fail, no alert had fired, and `/readyz` had succeeded. Once all nodes had pruned
block 1, even `status --wait` ignored a node's missing entries. Nothing but the guide said to keep an old data directory.

**Cause.** Every signal counted votes. Only `status --wait` looked at history, only at blocks, and only once under 2f+1 nodes held them, so it let f more disks go while f were still empty.

**Fix.** A node says whether it refills, by its [coverage](../coverage.md), and tells its peers. Such a node counts as failed in the margin of `status`, of the status page and of the metrics. It is a problem that
says to empty no other disk and to keep old directories, it has an alert, and it fails `status --wait` and its own `/readyz`.

Two delays mattered more once they cost the margin. A new loss no longer waits for the backoff of an older one that no peer can supply. And a joined node that does not prune no longer
searches for the holes of format 2 at each start if its blocks are later: that search took every fetched chunk for a hole.

**Cost.** `status --wait` and `/readyz` fail for as long as a refill takes, also for an owner who only wants to restart a node. A hostile node can take one from the margin, as it can by not voting.

**Tests.** `refilling::node_counts_as_failed_until_it_has_its_history_although_it_votes` in `dimora-node`, `node_that_refills_its_history_counts_as_failed_although_it_holds_every_block` in `dimora`, and `deploy/alerts-test.yml`.
