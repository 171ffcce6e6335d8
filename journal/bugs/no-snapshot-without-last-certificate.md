# The ledger stalled for good, since no peer offered a snapshot

**Found by** a model that tested storage on real processes.

**How it showed.** All nodes pruned, one was behind, and the other three lost power. With one of those still down, nothing settled until it returned.

**Cause.** A peer offered only a checkpoint whose own block had a certificate, and otherwise wrote another. The power loss had taken the last block's certificate, every new checkpoint
was at that block, and the next block needed the vote of the node that asked.

**Fix.** A peer offers the checkpoint of its last block without replies. The node asks all peers for their own header of that height, and takes the offer once f+1 have sent
the same one under confirmed keys. That works although the logs end at different heights, since the lowest one is in all of them.

**What failed.** The report proposed to have the peers sign that header. They may not: a node signs only what a commit certificate covers, and after a restart of all nodes none has one.
Keeping the previous checkpoint until the next is certified would also have to keep its expired pages and its blocks, and would not help a directory that is in this state already.

**Cost.** Two peer messages. The headers are not held until agreement covers them, as entries are. So f hostile nodes and a correct one that a stolen key has misled
(`docs/threat-model.md`, a missed revocation) can pass that node's chain on. The joining node signs nothing on it, and halts at the first commit, as the other does.

**Tests.** `pruned_peers::bare_quorum_resumes_*` in `dimora-sim`, whose nodes can now prune, and
`offer_without_replies_needs_the_same_header_from_f_plus_1_peers` in `dimora-storage`.
