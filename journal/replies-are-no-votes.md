# A log and f+1 replies let a node execute, not sign

## Problem

A node took any tip at a delivered height as certified, and signed a reply for any block that it executed.
Blocks also come from a restored backup and from f+1 replies, under keys that may have been revoked since.
On 4 real nodes, one hostile node used the first to move money without a signature, and the second to
obtain a receipt for a payment that never happened.

Reading the code showed two more ways from such a block to a vote. Its tip became the root of the lane, and
an ack above a root claims that the root's requests are verified. And a node that had acked another branch
moved its ack onto that tip at once.

## Options (argued)

| option | fault |
|---|---|
| stop voting while any block rests on replies alone | a hostile peer that sends each certificate early takes a correct node out of voting |
| use replies only below the highest commit certificate | commit certificates are not journaled, so after a restart of all nodes one that is far behind could never complete a quorum. A node with old keys cannot verify the newest certificate either |
| link the log to a lock by digests before voting | the proposals between them may be of an old view, which no fetch serves |
| **mark each lane's root, and each block, with its proof** | chosen |

A lane is acked once a quorum certificate has reached its root, which the node's own lock usually does at
the start. Heights are compared there and not digests, so a forged root *below* the lock counts as
reached. Its branch cannot be certified, unless the node is needed for the genuine one's quorum and moves.

Replies wait in a queue of 1,024 headers until a commit certificate covers them.

## Blocks without a certificate

A certificate that holds a revoked key no longer counts, and at 4 nodes that can be every certificate of a
long history. The old search looked 1,024 blocks ahead and fetched 32 proposals per 400 ms timeout: 80
blocks/s, less than the cluster commits. The walk now fetches 256 per round trip, and leaves one digest per
1,024 heights. Keeping every 1,024th *proposal* in the main table was rejected, since each pruning would
scan all of them again. A node crosses 3,000 blocks without any certificate while the cluster commits
(simulated); without the walk it never does.

## Answers that a signer could spoil

Both were first found by reading, and then reproduced in the simulator.

- One lock with a revoked key voided a whole probe response, and the node never left `starting`.
- At 31 nodes, long chains of links took one cut certificate to 6.0 MB, past the limit of 4 MiB. A probe
  response carried one only so that the receiver could look for its own statements in it. The sender now
  looks, and other cut certificates stop at 2 MiB.
