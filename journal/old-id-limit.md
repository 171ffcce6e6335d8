# A limit on one bank's old ids

**Problem.** Blocks execute in order, so every bank waits while a node reads the records of one bank's repeated ids. A tester saw reads wait 12.7 s.

**First, less time per id.** The preparation of a block now reads and decodes the records too, each page once, and requests all reads of a step together.
An old id then takes about 10 µs there and almost nothing on the executing thread. With four cold nodes on one virtual disk it takes about 150 µs, so a limit is needed.

| option | verdict |
|---|---|
| every node charges for what it executes | A hostile node could order a bank's old requests again, and all would refuse the bank |
| charge after execution | The first burst is already ordered |
| a fixed count per second, as in 28f8c56 | It must suit a cold disk, so a warm import of yesterday's file, or a file of new ids that are hours old, would be slower than necessary |
| **the entry node estimates from its filters, at the measured time per id** | Chosen |

Each bank gets 40 ms per second and entry node. One price serves all banks, since it is the true mean and so bounds the sum. New random ids earn a sixteenth of
the price, which cancels false matches. The estimate samples one id in 16 until the bank has used any of its limit. A counter for that was rejected: a bank that
alternates old and new requests would always be sampled on the same kind.

Ids of the last flush, and time-ordered ids within 10 minutes of the newest, are free. Otherwise the backlog after an outage would be refused.

| 4 nodes, files evicted every second, one run each | other banks' longest wait |
|---|---|
| 80 million random ids, 30,000 old ones offered per second in requests of 1,000, on 4 busy cores | 0.63 s, with 99,247 answered |
| the same with time-ordered ids | 0.40 s, with 55,261 answered |
| 200 million random ids, 100,000 per second in requests of 1,000, on a quiet host | 0.42 s, with 108,030 answered |
| the same in requests of 8,000, before the price started at 100 µs | **4.97 s** |

A request is admitted whole, and each entry node admitted one at the same moment. Bounding that needs a client that splits a refused request, or entry nodes that take turns.
Importing a file of 300,000 undated rows again, 3 million transfers later, took 20 s, against 6.4 s the first time. Resolutions, returns and queries of old ids are not charged. No run was made without the limit.
