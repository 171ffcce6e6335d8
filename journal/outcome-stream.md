# The stream of outcomes

## Problem

A regulator needs every outcome once and in order, rejections included, faster than the ledger's peak, without trusting a
node. `ledger transfers` merged 2,400 account histories from f+1 nodes at 11,000 to 60,000 rows/s, and no history has a
rejection. Nodes stored no outcomes at all: a block holds the requests, and its header only the root of the outcome tree.

## Where the outcomes come from

| option | result |
|---|---|
| the auditor executes the blocks | no change to the nodes, but the auditor needs the id index, and a cursor needs that state or a replay from block 1 |
| a record in the block log | backups and pruning come free, but compaction, repair and restore would each have to carry a record that no hash chain covers |
| **a derived file that holds only the exceptions** | chosen. A request whose transfers all settle costs nothing, and a block 68 bytes. A missing file is derived by the rebuild that exists for the history |

Files of a fixed number of heights, as for the headers, would be rewritten at each checkpoint: 1.2 GB at a time under a flood of
rejections (computed). One file per checkpoint would be 54,000 files a day at the peak. So a file grows to 1 MiB, and no further.

## How they are verified

| option | result |
|---|---|
| f+1 nodes send everything | five nodes decode every block, and the auditor receives it five times |
| each block's certificate | five signature checks per block, which is 3 cores at 300,000 outcomes/s and 20 per block (computed). Some blocks have no certificate or need a revoked key, and no outcome root covers an expiry |
| **f+1 nodes agree on a digest per block, and one sends the content** | chosen. The digest covers the outcome root, which binds the requests, and the stored results |

The first design had the digest cover only the root and the events, and sent a read's outcome as its leaf. A node could then have
replaced a transfer by any read, with the transfer's true leaf. So the digest covers which requests have only a leaf.

## The auditor's key

In the directory it would be an update of the cluster file, on which released bank programs stop, and a new kind of submitter.
It is a set in the ledger's state instead. The key can therefore make no ordered read, and so cannot read positions.
