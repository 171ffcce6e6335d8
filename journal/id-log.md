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

What remains: a transfer that is dated far ahead keeps its generation, as it kept its run before.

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
