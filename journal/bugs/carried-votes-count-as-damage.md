# A start after `backup restore --previous` reported a damaged log

**Found by** a model that tested the storage fixes, on real nodes. The start logged the damage, and counted it for the disk alert.

**Cause.** The restore gave the new log the commit number 0. The journal was then ahead of it, which is the sign of lost commits.

**Fix.** The log ends with the journal's numbers. The restore writes the marker `log-damage` itself, so the node still ends its lane's epoch: the previous log may have lacked batches.

**Cost.** None known: the core gets the same state as before.

**Test.** `restore::a_restore_carries_the_votes_with_the_later_blocks_and_the_pending_batches`.
