# An id index whose filters stay in memory

**Problem.** From 24 million ids on, all runs became one, whose Bloom filter was read through the page cache with one system call per
transfer. With the cache evicted every second, a node with 100 million ids executed about 10,000 transfers/s, and banks waited 13.6 s.

**Design.** It is that of commit 28f8c56, whose `journal/large-id-window.md` and `journal/review-id-index.md` have the options and the review.
Recent runs keep Bloom filters. A sweep moves their entries into 128 shards, each a base and a delta with a resident ribbon filter. The reads
for a block's candidates are all requested before the first is awaited. A rebuild reads the log once, and sorts each shard by itself.

**What differs from that commit.**

| | why |
|---|---|
| Both logs use it | The permanent log only grows, so it reaches the old limit in any case |
| A merge asks the entry format what to do with a read error | The history keeps an unreadable run and records a loss, which that commit did not |
| Checkpoints of formats 1 to 3 lose their runs | A sweep needs `retain_until` to increase strictly from run to run, and an old base run's filter would not fit. That commit gave the new encoding the old version |
| A rebuild checks for cancellation per page, accepts `NO_BANK`, and removes its spill files after an error | A stop must not wait for it, and guards, pins and reads have that payer |
| The rest of a filter's mapping refuses huge pages | Where the kernel uses them unasked, each of 256 filters could round up to 2 MiB (by reading) |
| Every wrapper of the disk passes `prefetch` on, and a test counts the calls | Its default does nothing |
| Not taken: the lookups when a batch is stored, the limit on a bank's old ids, paced merges, progress reports, and indexing during a restore's copy | Each can follow by itself. The first two reach into the node |

**Measured** with the storage benchmark, old and new at the same time on two cores each of a busy host. The times are per transfer, on the
executor's thread and on others. The benchmark announces no block, so the lookups count as execution.

| case | old | new |
|---|---|---|
| empty, one run | 0.97 + 0.26 µs | 0.92 + 0.28 µs |
| 100 million ids in memory-backed files, three intervals | 2.12, 1.79, 1.66 + 1.7 to 1.8 µs | 1.70, 1.42, 1.07 + 0.63 to 0.69 µs |
| its peak memory | 223 MiB, and the page cache | 342, 369, 393 MiB |
| 40 million ids, evicted every second, three runs | 8.3, 13.8, 21.0 + 4.2 to 7.5 µs | 1.3, 3.3, 2.1 + 0.40 to 0.62 µs |
| its slowest block of 5,000 transfers | 513, 1,520, 1,020 ms | 15, 97, 30 ms |

Building the index of 43 million ids took 9 and 10 s on two cores. The hypervisor may have cached the evicted reads. The peak memory rose with each
of the benchmark's restarts in one process, which was not traced. Nothing was measured on a cluster, or above 120 million ids.

**Left.** Only a transfer's own id is looked up ahead. Guards, markers and resolutions test the same filters, but a false positive there is a read on the executor's thread.
Time-ordered ids still get entries and filters like random ones.
