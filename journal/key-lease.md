# A lease on the node keys

## Problem

One node that had missed a key's replacement accepted a commit certificate of f hostile nodes, the revoked key and f old votes for an abandoned
proposal. Its reply and f hostile ones were a false receipt under current keys ([the third review](review-trust-3.md)).

## Options (argued; only the last was built)

| option | fault |
|---|---|
| fetch the cluster updates at each start, before signing | a partition needs no start. Hostile peers and the thief answer "none", so the answers must be counted in any case |
| put the number of key changes in the block header | the false branch forks before the replacement, where true headers have the same number |
| bind each reply to the keys that its signer knows | every revocation would void every stored receipt |
| count announcements that arrived recently | a link that delays its stream keeps old ones fresh |
| **2f announcements that echo the node's own uptime, and claim no further replacement** | chosen. It costs 112 bytes per announcement at 13 nodes, and no round trip per block |

The lease guards the height that the node treats as agreed, so it covers replies, renewals and history at once. A hostile peer that claims a higher
count only removes its own confirmation. The 10 s must exceed any round trip at which the cluster should still reply, and is also how long a
partitioned node stays unprotected after the replacement.

It raises the number of uninformed correct nodes that the attack needs from 1 to f. That is the limit: f of them, f hostile nodes and the thief are a
quorum. With 4 nodes it therefore helps only if the thief cannot connect.

## What the lease does not guard

Requiring it for locks would end the stall at the revocation, and requiring it for block certificates would keep forged blocks out. Both deadlock,
by argument. One node executes a replacement, all nodes restart and so lose their commit certificates, and the hostile ones stay silent. The other 2f then lack
a confirmation, and the first cannot prove the block. Only a new commit ends that, so votes cannot wait for the lease. A way out may be to announce only
replacements that have a receipt, and to fetch the updates when a peer announces more. That needs the core to know which ones have.
