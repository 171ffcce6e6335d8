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

## Measurements

`benchmarks/watch.sh`, one run each on an idle machine with 32 virtual processors, in memory, with no network delay and one transfer per request. The reader shared the processors with the nodes; the script now gives it one of its own, which has not been run.

| nodes, transfers/s | reader | outcomes/s | p50, ms | p99, ms | generator lateness, ms |
|---|---|---|---|---|---|
| 13, 80,000 | none, before and after | | 64, 63 | 90, 90 | 2.2 |
| | follows the ledger | | 63 | 89 | 2.2 |
| | reads a backlog | 621,000 | 79 | 121 | 3.8 |
| 4, 250,000 | none | | 89 | 120 | 3.2 |
| | reads a backlog | 549,000 | 109 | 169 | 4.4 |

**A backlog at full speed raises the p99 by 35 to 40%, against a target of 10% at 300,000 outcomes/s.** The cause is not established. On a busy machine an outcome cost the serving nodes 1.8 µs in all and the reader 2.5 µs, so each of five serving nodes spends about a fifth of a core. The reader decodes on up to 20 threads at once, which points at the shared processors. If the rise stays with a separate reader, the nodes must pace the content.

## `ledger transfers` for all banks

It merged the entries of every account, and a node allows 200 queries per second: with 2,400 banks the first 100 rows took 10.8 s. A query for many accounts would still need a binary search in each for `--from`. From the stream they take 0.14 s, also with `--from`, among 7.9 million transfers. For that, the end of a reservation carries its reference.
