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

`benchmarks/watch.sh`, one run each on an idle machine with 32 virtual processors, in memory, with no network delay and one transfer per request. The reader shared the processors with the nodes.

| nodes, transfers/s | reader | outcomes/s | p50, ms | p99, ms | generator lateness, ms |
|---|---|---|---|---|---|
| 13, 80,000 | none, before and after | | 64, 63 | 90, 90 | 2.2 |
| | follows the ledger | | 63 | 89 | 2.2 |
| | reads a backlog | 621,000 | 79 | 121 | 3.8 |
| 4, 250,000 | none | | 89 | 120 | 3.2 |
| | reads a backlog | 549,000 | 109 | 169 | 4.4 |

A backlog at full speed raised the p99 by 35 to 40%, against a target of 10% at 300,000 outcomes/s.

## The nodes' part

A node built the content from a decoded block. That hashed every request and batch, and read each bank's sender record from the file again for each
block. It now copies the bodies from the batch records, and a connection keeps its segment's senders. On an idle ledger of single transfers, in three
alternating runs, all nodes together spent 2.3 to 2.6 µs per outcome before and 0.7 to 0.9 µs after, with the reader's connections.

The script now keeps two processors for the reader. Each cell has the p99 in ms without a reader and beside a backlog, in consecutive runs of 10 s.

| nodes, transfers/s | content | outcomes/s | reader on its own processors | on the nodes' | generator lateness, ms |
|---|---|---|---|---|---|
| 13, 80,000 | decoded | 521,000 to 558,000 | 122, 143 | 130 | 3.4 to 4.4 |
| | copied | 514,000 to 645,000 | 93, 90; 91, 99; 97, 100 | 106 | 2.2 to 3.4 |
| 4, 250,000 | copied | 446,000 | 118, 159 | | 3.4, 3.9 |

With 13 nodes the rise is now -3, 9 and 3%, and about 13% if the reader shares the processors. The first row is noisy: its other runs had 96 to 206 ms.

**With 4 nodes at 250,000/s the one pair rose by 34%, and the cause is not established.** The two serving nodes spend about a sixth of a core each
there (computed). Every quorum includes one of them, and the content is encrypted on a thread that also serves banks. The next steps are to repeat
the pair, and then to spread the content over all nodes or pace it.

## The 34% did not repeat

Three more pairs of separate loads had a p99 of 383, 140 and 162 ms without a reader, and 225, 225 and 167 beside a backlog of 479,000 to 528,000 outcomes/s. So such a pair cannot resolve 10%. No thread of a node was over 72% busy,
and all `banks` threads together took 7 to 28% of a core more. But 74 to 76% of the host was busy without a reader and 79 to 83% with it, and the nodes' threads waited for a processor in both.

`benchmarks/watch.sh` now alternates within one load, and has a control that only keeps the reader's two processors busy. One run of five rounds, with 4 nodes at 250,000/s and a lateness of 5.5 ms:

| period | quartiles of each second's p99, ms | rise of the median |
|---|---|---|
| no reader | 135, 150, 166 | |
| a backlog, at 505,000 to 576,000 outcomes/s | 141, 164, 205 | 9% |
| the control | 152, 177, 208 | 19% |

The control costs the banks more than the reader does, so the rise is that of two more busy processors on a shared host, as far as one run shows. The upper quartile rose by 24%. The nodes' code is unchanged. A reader on another machine has not been measured.

## `ledger transfers` for all banks

It merged the entries of every account, and a node allows 200 queries per second: with 2,400 banks the first 100 rows took 10.8 s. A query for many accounts would still need a binary search in each for `--from`. From the stream they take 0.14 s, also with `--from`, among 7.9 million transfers. For that, the end of a reservation carries its reference.
