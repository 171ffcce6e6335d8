# A rejoining node withheld the vote that would have proved its missing blocks

**Found by** a model that ran new seeds of the simulator: 911966. Release 0.3.0 ends in the same state.

**How it showed.** All four nodes crashed within 40 ms, and a hostile one stayed out. Two had 137 and 138 blocks. The third stayed `catching_up` at block 9, so the ledger had no quorum for
the remaining 60 s. The hostile node's lies about its role and height, which were the first suspect, play no part.

**Cause.** The blocks from 10 on had no certificate of replies yet, and a restart loses the commit certificates. Only the next commit could prove them, and it needed the third node's vote.
Since [a returning node votes only once it needs no range](votes-while-behind.md), that vote waited for the blocks. It takes over 64 blocks without replies, a restart of all, and a bare quorum.

**Fix.** A rejoining node abstains only while f+1 peers announce a commit certificate that covers its next block. One of them is correct, so the node can fetch and prove that block. Otherwise it votes,
as any node does within two windows, and it returns to `catching_up` after the first commit.

**Rejected.** Voting after two timeouts without a proof: a hostile peer that holds the only certificates could release one just before each second timeout. Voting if the peers lack a quorum: a hostile one can announce
that it votes.

**Cost.** After a restart of all nodes, one that is under two windows behind shows `voting` and accepts requests until the first commit. Their receipts wait for its catch-up.

**Tests.** `rejoining_node_votes_if_its_missing_blocks_have_no_proof`, without a hostile node, and the seed. The first version of that test passed without the fix, because the votes
in transit reached the restarted nodes and formed a certificate. 3,000 new seeds from 4100000 on pass.
