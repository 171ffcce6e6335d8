# A snapshot that was reported as good could not be restored alone

**Found by** a node test that failed once, and was then changed to take snapshots until one was good. A model (area `public`) saw
it in 1 of 82 snapshots.

**How it showed.** `backup create` exited with 0, and a start or an offline restore refused the result. A full backup of an idle
node restored without its last block.

**Cause.** A certificate reaches the disk with the next block, and never if the node stops first. The backup did not look for one.

**Fix.** If the last block has no certificate, the command asks the nodes and appends it. Without an answer it warns, and refuses
if the checkpoint of a backup without block 1 stays uncovered, or if the earlier backup was certified further. The node test takes
one snapshot again.

**Not chosen.** Waiting for the source's disk, which does not help a stopped node.

**Cost.** The command connects to the nodes, and waits up to 5 s twice if they are down. A pruning node's backup can fail while
the whole cluster is down.

**Test.** `backup::a_snapshot_gets_the_certificate_that_its_source_lacks_or_is_refused`.
