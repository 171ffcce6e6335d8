# 2f+1 nodes did not resume after a rotation of keys

**Found by** a model that tested the administration on real processes.

**How it showed.** One node was down while four others replaced their keys. After a power loss it stayed `catching_up` at its old block, so there was
no quorum.

**Cause.** Every block certificate within 1,056 blocks of the node needed a revoked key. No node holds a commit certificate after a restart, and the
next one needed this node's vote.

**Fix.** After one timeout per node, the search for a certificate also goes down from the block height that f+1 peers claim. A true block exists at
that height, so a commit contradicts a forged one, as it does nearby.

**Not taken.** A commit certificate in each checkpoint changes the journal's format, is missing in existing data, and can itself be older than the
revocation.

**Cost.** None in other cases. In this one the search starts after 0.4 s per node.

**Test.** `revoked_keys::node_that_has_missed_a_rotation_of_keys_completes_a_quorum_after_a_power_loss` in `dimora-sim`. Its first version passed
without the fix, since statements that were in transit at the power loss completed a commit certificate.
