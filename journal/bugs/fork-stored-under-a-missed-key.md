# A node that had missed a revocation stored a forged chain

- **Found by:** a model that listed the checks which were loosened: the simulator excused the stored fork, and the halt that followed.
- **Symptom:** f hostile nodes and a revoked key sent a returning node a fork with f+1 replies. It executed and served the fork, halted, and had to be wiped.
- **Cause:** The key lease guarded votes and signing, but not the replies that prove a block, on the belief that blocks are how a node learns the keys. It also learns them from its peers' updates, and from blocks under a commit certificate.
- **Fix:** Replies prove a block only under confirmed keys. The simulator's excuses for a stored fork, a halt and a deceived sender are gone.
- **Cost:** A node that hears fewer than 2f peers catches up only as far as a commit certificate reaches.
- **Open:** A forged commit certificate, which also needs f old votes for an abandoned proposal, still makes such a node store that block. It signs nothing for it.
- **Test:** `procedures::node_that_missed_a_revocation_stores_no_block_from_the_revoked_key` in `dimora-sim`, which had asserted the opposite.
