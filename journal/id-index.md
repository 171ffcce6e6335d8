# The id index

This is the first design. [id-log.md](id-log.md) replaced its entries and its merge policy, and
account history still uses it.

## Problem

Every transfer needs one lookup that almost always misses, and one insertion, under a random key,
among up to 1.5 billion. A false "absent" is a double payment. Thirteen nodes at 700,000 transfers/s
on 32 cores have 3.5 µs per transfer each for everything, so the aim for execution was about 1 µs.

## An existing engine first

The design called for one. I measured lsm-tree 3.1, the engine inside fjall, without fjall's
journal: 20-byte keys, 28-byte values, a 128 MiB cache, one thread, a shared host. The program is in
commit 55c21f8 and was removed in fd92a8c. Nanoseconds per id:

| stored ids | lookup | write, bulk ingestion | write, memtable | compaction |
|---|---|---|---|---|
| 5 million | 2,392 | 495 | 2,846 | 2,053 |
| 10 million | 4,034 | 411 | 2,621 | 1,945 |
| 19 million | 4,560 | 398 | 3,055 | 4,238 |

The best variant costs 5 to 9 µs for the id index alone. With default options it had not stored 3
million ids after 100 s. Partitioning the filters and block indexes fixed that; I believe a whole
filter did not fit a cache shard and was read again for each lookup. I did not measure RocksDB.

Reading the source gave a second reason. lsm-tree writes a checksum of its manifest but does not
check it on recovery, and the manifest holds each table's sequence number, by which a read may skip
the table. So one flipped bit could hide ids silently. I did not provoke that. An engine also does
its own I/O, so the simulator would have tested a stand-in.

## What was built

The index needs no range scan, deletion, log or manifest, because the ledger's checkpoint can list
its files. What remains is small: immutable runs sorted by a keyed hash, with one 64-byte bucket per
32 keys that is both the Bloom filter and the pointer to the data. Runs are merged eight at a time
and only with their neighbours in time, so a run expires as a whole and no entry is examined for age.

Account history uses the same structure. Its key is (account, sequence number / 64), which turns a
range scan into point lookups. An entry points at the transfer in the log, and both sides together
take 11 bytes.

## Gains, one at a time

Whole execution (ledger, both indexes, outcome tree) in µs per transfer, 12 million transfers in
requests of 100, idle host, three alternating runs. Flushes and merges add 0.37 µs on other threads.

| version | runs | median |
|---|---|---|
| hash runs, one lookup at a time | 1.12, 0.99, 1.05 | 1.05 |
| a block's filter probes batched, varints written bytewise (07c8cf5) | 1.08, 0.90, 0.95 | 0.95 |
| that with thin LTO and one codegen unit | 0.87, 0.82, 0.87 | 0.87 |
| 07c8cf5 with time-ordered ids: an id above the payer's greatest needs no lookup | 0.63, 0.61, 0.72 | 0.63 |

I expected 0.3 µs from batching the probes and got 0.1, with overlapping ranges, and nothing with
one transfer per request. The processor was already overlapping the misses of one lookup.

## Filters that do not fit in memory

Filters take 2 bytes per id, 3 GB for a full window, and a node's memory must stay flat. So only
the newest 96 MiB are resident. I guessed 0.4 µs for reading an older bucket from the page cache. It
is 1 µs or more, and execution went from 1.1 µs below 50 million ids to 5.9 µs between 50 and 100
million (shared host).

| option | result |
|---|---|
| map the files | Needs `unsafe`, and the pages count as the process's memory, so it equals a larger `id_filter_mib`. Not built. |
| a smaller resident filter for old runs | 96 MiB over 500 million ids is 1.6 bits each, which passes about half (computed). Not built. |
| **probe on up to 8 threads** (3cc77b7) | With no resident filter, on an overloaded host: execution 2.1 to 2.4 µs against 3.6 to 4.8, but 6.6 µs of CPU in all against 4.1. |

I kept the threads. They start only once a filter is on disk, and then a node has its own machine
with spare cores. They are also the only protection against a cold page cache.

Ten times more ids, one run on an overloaded host:

| stored ids | execution | other threads | peak memory | restart |
|---|---|---|---|---|
| 50 million | 3.8 µs | 3.0 µs | 229 MiB | 0.16 s |
| 500 million | 8.6 µs | 16.6 µs | 277 MiB | 0.25 s |

This misses the target of staying within 20%. The peak of 40,000 transfers/s still fits, at a third
of the executor's thread and 0.7 cores besides. The fill was so fast that merges lagged and left 24
runs, where about 18 are expected at rest. The next thing to try is a smaller merge width for runs
whose filters are on disk: fewer probes for more rewriting.

With a 30 s window and pruning, 12 million single-transfer requests (300 s of ledger time at
40,000/s, reopened twice) left disk at 348, 321 and 319 MiB and peak memory at 112, 119 and 128 MiB.
That is too short to call the memory flat.

## History pages

The first reader decoded and hashed a whole batch to find one transfer: 24 ms for a quiet bank's page
of 100 entries. Skipping to the request by its length prefixes, and decoding each request once, made
it 2.3 ms.
