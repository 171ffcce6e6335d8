# An id window that is larger than memory

## Problem

Every long run had an id window of 120 s. With the default window and 225 million ids, each random id cost a read
from one base run's Bloom filter, 2.7 bytes per id, which only the page cache made fast. With 450 MiB of free memory the cluster
carried 28,000 of 40,000 requests/s. A dropped cache cost 12 s, and one merge rewrote every id.

## Design

| question | options | choice |
|---|---|---|
| the filter of old ids | resident Bloom buckets, 4 GB at 1.5 billion; a standard ribbon, whose construction can fail and needs a retry; a homogeneous ribbon | homogeneous. It never fails, accepts duplicate hashes, and is built per 32,768 keys while a run is streamed |
| bits per id | 4, 6 or 10 columns | as many as fit in 512 MiB, and at least 6. With 4, the reads at 250,000 transfers/s exceed 16,000 IOPS (computed) |
| merges | rewrite a shard's only run in each sweep; a base and a delta | base and delta. One run would rewrite 15 GB for each 24 million new ids (computed). The second filter doubles the false positives |
| a sweep's state | a cursor in the checkpoint; derived from the runs | derived. Each shard's runs name the last recent run that they cover, so a crash needs no recovery step |
| early probes | keep their results and check only what was added since; only fill the page cache | only fill the cache. Execution probes again, so no outcome depends on a second thread's view of the runs. [Reversed later](#capacity) |
| format 1 | convert its runs; rebuild from the id log | rebuild. The same code serves a snapshot and a damaged run |

The id index and the history now share runs, the run set and the merge. They differ in the entry format and in the function that plans a merge.

## Changes after the first measurements

[storage.md](../docs/storage.md#a-large-id-window) has the results.

| change | by itself |
|---|---|
| a restore copies the id log in parallel, and checks each file while it is cached | 78 and 59 s became 47 and 39 s, at 300 million ids, alternating |
| `verify ledger` checks the runs in parallel | 38 and 27 s became 34 and 27 s: no clear gain |
| a paced backup that reads the id log once | 26 and 16 s became 31 and 30 s. Its effect on banks' latency was not measured |
| each filter in a mapping of its own | the peak at 150 million ids fell from 947 to 855 MiB, and at 1.5 billion from 2,384 to 1,913 MiB, there over half as many transfers |

The benchmark peaked at 2,384 MiB with 1.5 billion ids. I guessed that the allocator kept replaced filters, and gave each its own mapping.
Sampling then showed 360 to 430 MiB under load at 150 million ids. So most of the peak is left over from the preload, which runs in the same process.

## The cost of a large window at 250,000 transfers/s

On separate machines with 500 million ids, the busiest bank built a backlog for 30 s and then cleared it: p99 7.0 s. An empty ledger carries about 320,000/s there,
so little was to spare. The preload starts a sweep at once, and its steps were spread over 9.4 million new ids, or 38 s. A profile showed two costs that an
empty ledger lacks.

The benchmark ran both versions at once on four cores each, with 300 million ids and 8 million transfers, in one run:

| change | before | after |
|---|---|---|
| a sweep lasts until the next is due, instead of 2/5 of that time; a delta grows to the geometric mean that minimizes the writes, instead of an eighth of its base | 2.9 µs on other threads, and 284 bytes written per transfer | 1.0 µs and 111 bytes |
| the probes of 32 keys are located, loaded in a tight loop, and then tested; filters on huge pages; a swept shard skips the recent runs | 1.6 µs of probes per transfer | 0.8 µs |

A node probes twice, and an entry node three times. A comment claimed that the misses of branch-free probes overlap. They did not: a ribbon test has so many
instructions that the processor never reached the next one's loads. The three parts of the second row were not measured apart.

## Capacity

On separate machines at 550,000 transfers/s in requests of 100, an empty ledger carried all, and one with 500 million ids 438,492/s. Its slowest executor
fell 549 blocks behind, and a node refuses requests once its unexecuted batches fill its lane's budget. The machines were not profiled.

The benchmark had hidden half of the probes, because it stored no batch before its block. It now does:

```sh
benchmark --directory /dev/shm --preloaded-id-count 500000000 --short-records --transfer-count 12000000 \
    --requests-per-block 100 --queued-block-count 12 --local-segment-count 2
```

| cost in its profile | µs per transfer |
|---|---|
| the probes when a batch is stored, half of it cache misses in the filters | 0.73 |
| the same probes again, one block before execution | 0.71 |
| a third time on the executor's thread, after each sweep step or checkpoint had discarded that result | 0.08 |
| merges of both indexes | 0.46 |

I had suspected the reads for false positives. All reads of one pass are 0.009 per transfer, or 5,000 per second against 16,000 IOPS. On a real disk
with 80 million ids they cost 0.07 µs in the kernel and 13 bytes per transfer, so read-ahead does not multiply them.

Attempts, with 150 million ids and 6 million transfers, alternating on a host with a load of 100 to 155. The figures are ns per transfer on the other threads:

| attempt | before | after | result |
|---|---|---|---|
| Keep a batch's results, with the greatest `retain_until` of the runs tested. Execution tests only the runs beyond it | 2,073, 1,870, 1,785 | 1,345, 1,302, 1,253 | kept. It also halves the read calls |
| Bloom filters on huge pages | 1,345, 1,302, 1,253 | 1,207, 1,245, 1,261 | kept, though the ranges overlap. The loads fell from 0.39 to 0.33 µs in one pair of profiles |
| Stop a ribbon test after four columns | 1,207, 1,245, 1,261 | 1,231, 1,158, 1,237 | no clear gain; removed |
| Load the Bloom buckets run by run, in a loop without branches | 1,141, 1,151, 1,336 | 1,191, 1,206, 1,210 | no gain; removed |

The prefetcher also skips executed batches, so that it recovers once execution has overtaken it. That was not measured alone.

Old and new with the command above, alternating at a high priority, each beside a run on an empty ledger:

| ns per transfer | old | new |
|---|---|---|
| 500 million ids, execution | 1,633, 1,724, 1,386 | 1,669, 1,590, 1,586 |
| 500 million ids, other threads | 2,344, 2,272, 1,971 | 1,544, 1,562, 1,632 |
| empty, execution | 1,455, 1,615, 1,199 | 1,410, 1,594, 1,587 |
| empty, other threads | 637, 642, 499 | 584, 650, 620 |

With spare cores, execution is no faster. The gain is processor time, which a machine with four cores lacks. The large window still adds
about 0.9 µs: one pass over the ribbon filters, and the sweep. The scenarios now offer 800,000 transfers/s, since 550,000 did not saturate the control.

## From a snapshot to voting

The 24 s for 500 million ids on four cores are 190 ns per id, and the profile summed to about 200, so the processors were the limit. The catch-up follows the time away.

| part | ns per id before | after | change |
|---|---|---|---|
| SipHash | 35 | in the next row | written in words, so that it is inlined |
| reading pages | 24 + 19 | 10 + 19 | decodes keys only |
| sorting and writing | 41 | 41 | **failed**: distributing by 16 high bits first missed the cache as often as it saved comparisons. Removed |
| ribbon | 48 | 42 | none |
| SHA-256 | 22 | 22 | none |

**The next run on separate machines was slower: 45 s.** It had other machines, so the two do not compare. The first pass read 14 GB in 15 s, at an even
0.95 GB/s, and the second took 16 s for 5.7 GB of synced runs. The node used about 2.8 of its 4 cores (estimated from its total), so there the disk was the limit.
The last 12 s are not a catch-up, as I had assumed: a node without a journal waits until the master is 1,024 blocks further.

So reading and that wait alone take 27 s. A later run took 43.1 s. Further attempts, with 100 million ids on the disk of a host with a load of 45 to 105, alternating:

| attempt | before | after | result |
|---|---|---|---|
| A restore checks and indexes each file of the id log right after its copy, while it is cached. It had read and hashed the log twice | 17.1 and 14.4 s, with 5.68 GB read; 33.4 s in an earlier run | 18.3 and 7.5 s, with 3.05 GB read | kept. With the next row, user time fell from 29 to 21.5 s. `reduce_to_snapshot` makes no copy, so its 45 s do not change |
| A key is stored in the words that SipHash loads. One stall there had 6% of the preload's samples | 29.5, 31.2 and 28.4 s of user time for the preload | 28.7, 27.1 and 26.5 s | kept |
| A rebuild syncs each run once, instead of every 4 MiB | 2.8, 6.0 and 1.9 s for the second pass | 4.4 and 1.8 s | no clear gain; removed |

**Joining the peers before the index is built was rejected.** I had computed a gain of 12 s, but the catch-up runs during those 12 s, and it needs the executor.
To bound the gain, a node with its journal and no index to build was stopped for 33 s, among 13 nodes on one host at 40,000/s. It voted 10.9 s after its start.
So the overlap would give about 31 + 11 = 42 s. A node without a journal, which caught up beside it, took 24.6 s, so the gain is larger on a busy host, and
the target is missed there too. The overlap would also run the core on a state that no certificate has proved yet, since a restore executes up to the certified block.

The target needs a faster disk and a faster [catch-up](lossy-links.md). Not built: keeping the spill in memory, which saves 4 GB of writes and breaks the limit of 2 GiB.

## Backup, verify and restore

300 million ids in memory-backed files, on a host with a load of 40 to 100, alternating.

| change | before | after |
|---|---|---|
| Pacing slept for the whole time of each operation, and the hashing came on top. Computation now counts as idle time, and a backup hashes between its chunks | 54 and 47 s | 35 and 39 s, of which 25 s are CPU time |
| The accounts' running hashes were checked on one thread without a progress bar. `verify ledger` | 30 and 34 s | 11 and 11 s |
| the same in `backup restore` | 32, 41 and 46 s | 27 and 17 s |

A backup stays slower than the unpaced one, by design: it leaves half of the disk's time to the node.

## Old ids

Charging a bank for its old ids in all lanes would bound the cluster's reads exactly. But a hostile node could then relay a bank's old requests
and have every node refuse that bank. So each entry node charges only its own connections, and the cluster's total can reach 13 times a node's limit.

The first limit protected the other banks, and stopped the replaying one for good: 468,000 transfers were unanswered 50 s after its last old id.
13 nodes on one host, 60 million ids, and one old id beside each transfer of the busiest bank:

| version | result |
|---|---|
| A refusal of its own instead of `overloaded`, which made the client back off from the node for all requests. The generator no longer resends such a replay | At 40,000/s, 63,617 new transfers were still unanswered, and the last settled at 17 per second. So the back-off was the wrong guess, or not the only cause |
| The session refused the request before the service had counted it, while the client had. Each refusal took its work from the connection's credit for ever, until only one request at a time passed. The service now counts it | At 25,000/s all 499,565 settle, and 58,620 old ids are answered. The other banks wait at most 0.72 s, and that bank 1.9 s |

The client also distrusted a node whose refused request another node had executed. It now only ranks that node lower.

I attribute the 1.9 s to new ids that pass a filter by chance, and then compete with the old ones for the budget. On one host all nodes share one preloaded
index, so all f+1 refuse the same id. On separate machines, with 500 million ids and a secret each, all 1,199,476 transfers settled at 40,000/s and that bank
waited 0.73 s. The per-second p99 was 297 to 421 ms before the replay, 679 and 493 ms in its second and third second, and 356 to 419 ms afterwards. The run counts
one replacement, which happened before the load: the first primary finished its preload last.

## Backups and scrubs in the banks' latency

4 nodes on one disk at 40,000 requests/s; [storage.md](../docs/storage.md#backups-and-scrubs) has the results. A backup adds about 10 ms to the p99.

The scrub did show. Its rate limit was a pause after each segment, so it read 128 MiB at half of the disk's speed. One run each:

| scrub of cold segments | MiB read per second, all nodes | slowest sync of a separate process | p99 before | p99 meanwhile |
|---|---|---|---|---|
| pauses between segments | 511 | 54 ms | 237 to 261 ms | 433 ms, and then 283 to 305 ms for the remaining 9 s |
| keeps its rate within a segment, on a busier host | 69 to 165 | 9 ms | 260 to 278 ms | 264 to 282 ms |

My first two runs showed little or nothing, because the segments were still cached. The scenario now drops the cache first.

The first backup run missed its p99 of 330 ms, with 492.5 ms. It stalled for 0.6 s, 8 s after the backup had ended. I suspected the first flush of the memtable, which
falls there, but two further runs had no stall at that point. One of them stalled in its ninth second, when a separate process's sync took 205 ms without a burst of writes.
So the shared virtual disk is the likely cause; a checkpoint is not excluded. After each such stall the p99 stayed 50 to 65 ms higher for 10 s, which is the
length of `FAULT_MEMORY`. That was not traced.

## The set-up on separate machines

Each node started when its own preload ended. If node 0 was last, the others replaced it before the load, and every report counted a false replacement.
The timetable now has a period for the preload, after which all nodes start together.
