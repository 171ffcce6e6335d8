# The id log

## Problem

The [first id index](id-index.md) kept whole records, 54 bytes each, in runs sorted by hash. It had
three faults with one cause.

- No certificate covered it. The owner of a snapshot could leave out an id. The joining node would
  pay that transfer again, differ from the certified result and halt, on any day of the window.
- Every merge rewrote, parsed and hashed every record, on 13 nodes that share one disk.
- Merges were too expensive to keep the runs few. At 500 million ids a lookup read about 18 filters.

## Options for authentication

| option | why not |
|---|---|
| a sum of the records' hashes | A generalised birthday attack finds a set with the same sum. |
| a lattice or elliptic-curve multiset hash | Kilobytes of state or a curve operation per record. Not measured. |
| f+1 peers hash their indexes on request | Each reads the whole window, and all must stand at one height. |
| one hash chain over all records | It cannot prove that the dropped prefix has expired once one record is dated far ahead. |
| **one hash chain per generation of pages, in the state hash** | Chosen. It hashes 29 bytes per transfer. |

A chain needs the records in the order of execution, which separates keys from values: a record is
written once, and the index holds 40 bits of hash and a page number. That removed the other two
faults too. Neighbouring records share payer, currency, height and time, so a record shrank to 29
bytes. A merge moves 10 bytes per id, so all old runs can be merged into one.

A copy carries no index. The node checks the pages against the checkpoint's digests and indexes
them under a new secret. The same path repairs a damaged run without the old blocks.

## Records that are dated far ahead

One such record kept its generation, so a bank could stop all expiry with one transfer per generation.
The record itself must stay ([exactly-once.md](exactly-once.md), case 3).

| option | verdict |
|---|---|
| cap the retention | The request pays again when its creation time comes. |
| refuse the request before it is ordered | The same: a hostile entry node keeps it, and the bank can no longer get it recorded. |
| let each node delete the expired pages | The state hash chains whole pages, so a snapshot without them cannot be checked. |
| a second page sequence for such records | It needs no copying, but the index orders a key's versions by page number. |
| **copy the retained records forward, a few pages per block** | Chosen. It changes no outcome, so the model test is unchanged. |

A block reads at most 16 pages, and no further page after 32 lookups. A full generation takes 4,096
blocks, or 65,536 if every record is retained. These are computed; the time on a cold disk was not
measured. A generation is read only if a record outlasts it by more than a day, which no two-phase
transfer does.

Compaction changes the state hash from its first page on. A ledger without such a record keeps its hashes
and its snapshot format. An older one that has kept a generation beyond its window does not replay. A first
version kept the old rule under a version of the cluster file, and was dropped because no format is released.

## Gains, one at a time

`benchmark --skip-log --transfer-count 2500000`, nanoseconds per transfer, three alternating runs on
a host whose speed varies by a third.

| version | executor's thread | other threads |
|---|---|---|
| before (bc3c69b) | 1,046, 1,250, 1,659 | 507 to 531 |
| the id log (8e27eca) | 804, 843, 859 | 151 to 162 |
| transfers read in place, branchless varints, short hashes in one call (4deead3) | 575, 607, 651 | 126 to 166 |
| the rest of [batched-throughput.md](batched-throughput.md) (3a4000a) | 460, 609, 687 | 206 to 269 |

The last step moves work to other threads and does not reduce it.

The slowest block got slower: 13 to 26 ms against 3 to 10. I suspect the memtable, which doubles up
to 16 MiB once after each start, but did not confirm it.

## Ten times more ids

| stored ids | executor's thread | other threads | peak memory | restart | disk |
|---|---|---|---|---|---|
| 50 million | 0.90 to 1.12 µs | 2.3 to 2.8 µs | 159 MiB | 0.40 to 0.49 s | 2.1 GiB |
| 500 million | 1.40 to 1.69 µs | 3.4 to 3.6 µs | 220 MiB | 0.44 to 0.52 s | 20.0 GiB |

Three intervals each, in one process. Another job used half of the host during the second row only.
Both sizes read one filter from disk, so I expected equal times. The difference of 50% is that job,
or the cache misses of the kernel's page lookup in a filter of 1.3 GB; the run cannot tell. The peak
memory includes the fill, during which merges lag and their filters pile up. So restart is within
20%, and time and memory are not.

The one system call costs more than all the rest of execution. Mapping the file would remove it,
and needs `unsafe`. `id_filter_mib` removes it for 2.7 bytes of memory per id.

## A wrong guess

I expected the filter probes to be free once batched. At 32 keys per bucket, 0.6% of them passed,
and the reads that followed were visible in the profile. A bucket now has 24 keys. Its gain was not
measured alone.
