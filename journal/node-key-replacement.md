# Replacing a node's key

## Problem

After a key is replaced the old one must count for nothing, old receipts must still verify, and the cluster must not stop. But a certificate is exactly 2f+1 signatures, and some live long: locks, the current view's certificate and its new-view message.

## Options

None of the rejected options was built; each failed on paper.

| option | what breaks |
|---|---|
| switch keys at the command's block | nodes execute that block at different times. Locks that hold the old key stop verifying, so the next view change can lack a quorum, with no hostile node at all |
| end an epoch at that block and restart agreement | sound, but later blocks are already committed and logged, so the log needs truncation and every lane loses its batches |
| the old key expires at a signed ledger time | a holder of f+1 old keys backdates a header, and an up-to-date node accepts the forged next block. A bound on the height has no such hole |
| the old key expires after some blocks, by itself | the view's certificate outlives any number of blocks, and nobody knows when 2,400 banks have the new file |
| **two commands: retire, then revoke** | chosen |

While a key retires it opens no connection, and relayed signatures under it still verify. Quorums count nodes, so the worst that two keys can do is to equivocate as one node. The ledger accepts the revocation only in a later view, which renews the long-lived certificates. The revocation signs the last height and view of the key's history, so the cluster file still certifies itself.

## Banks

The first design had clients fetch updates when a receipt failed to verify. It is simpler to leave the node's replies out of receipts while its key retires. A bank with the old file then never sees the new key until the operators say so. With at most f such nodes, f+1 correct repliers remain.

That still left every bank a step before the revocation, and a revoked key a trust anchor for old heights. Both were removed later: see [cluster-file-updates.md](cluster-file-updates.md).

## Locks that the revocation overtakes

A hostile node can sign with its retiring key up to the revocation, and then end the view. This was first left open as a stall of a few blocks. It is permanent: every lock holds the key, no base verifies, and nothing commits that could renew the locks. The simulator showed it at 4 nodes.

| option | what breaks |
|---|---|
| accept revoked keys in the locks of views up to `last_view` | the ledger accepts the revocation only in a later view, which is the one that is attacked |
| refuse retiring keys in new certificates | a correct node that executes late holds such a lock, so the stall moves to the first command |
| accept such a lock if f+1 unrevoked keys signed it, and check its chain only within the node's own view | f hostile nodes, the revoked key and the f correct nodes without a lock forge a lock in a *later* view, on a fork |
| **the same, but always on one chain with the node's own lock** | chosen |

The node must hold the proposals between the two locks. So a retiring key adds no live proposal, which after the revocation nobody could relay. A view change claims no lane height whose certificate needs a revoked key. The rule is argued and has directed tests; the model checker has no keys.

The test on real processes replaces and revokes a key under a stream of payments, rebuilds another node from an empty disk across the revoked history, and then kills a third so that every quorum needs the new key.
