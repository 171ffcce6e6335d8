# One window of bytes for each direction of a client's link

**The problem.** Imports, bulks, messages and the outcome stream each bounded their own requests, most by count, and timeouts ran while a request waited behind the others. On a link of 2 to 50 Mbit/s some [never finished](bugs/expired-requests-fill-the-uplink.md), and [neither did the stream](bugs/backlog-of-the-outcome-stream-never-ends.md).

**The design.** `ByteWindow` admits a message of any size while it is not full, and its limit is what the link has carried in a target delay. A client has one for its large requests, which a pong confirms, and one for the ranges and extracts that it downloads. Pages of history keep their own size, which follows their time.

**The target of the upload window** was measured in the dispatcher's model, with bursts that need several timeouts and one small request per second:

| target | result |
|---|---|
| a round trip and 1 s | It exceeds the resend delay, so a node that confirms late loses the requests by the existing rules. But so does a correct one: 600 requests of 20 kB at 20 Mbit/s were moved from node to node, and half finished in the time allowed. 165 kB requests at 1 Mbit/s took 1.36 times their bytes |
| two round trips and 80 ms | all 12 cases finish at over 70% of the link's rate, with at most 1.3 times their bytes. Chosen |

With the short target, a hostile entry node can throttle a bank to 64 KiB per 300 ms without being late. No measure of one node tells that from a slow link. So while requests queue, f+1 nodes get them for a second each, and the fastest keeps them. That changes the lane up to f+1 times a minute, so adjacent parts of a file can execute out of order.

**On running processes,** through a proxy that shares one rate among the connections (one run each; an import of 4,000 rows, its statement, 2 bulks of 8,000 transfers and the stream of all, and 8 times that at 20 Mbit/s). On a fast link a transfer takes about 163 bytes, and a statement that f+1 times with 20% more.

| nodes | link | import | statement | bulks | stream |
|---|---|---|---|---|---|
| 13 | 1 Mbit/s, 50 ms | 8.0 s, 214 B | 37 s, 1,062 B | 25 s, 180 B | 28 s, 164 B |
| 13 | 20 Mbit/s, 80 ms | 4.0 s, 165 B | 17 s, 1,013 B | 13 s, 185 B | 14 s, 160 B |
| 4 | 1 Mbit/s, 1 s | 16 s, 336 B | 83 s, 398 B | 25 s, 164 B | 39 s, 162 B |

The first statement took 60 s and 1,789 bytes per entry at first: five answers need 0.7 s for their first TLS records, so no progress showed before further nodes were asked. A query now waits longer for that if the last one arrived slowly. A short import misses the aim of 1.3 times its bytes, since copies are how the client learns that its uplink is slow.

**Cost on loopback,** alternating with 0.3.0 on a busy machine: 17.1, 18.1 and 17.1 µs per request in `client_benchmark`, against 16.5, 17.7 and 15.6. An import of 100,000 rows took 1.34, 1.24 and 1.56 s against 1.34, 1.16 and 1.18; 16 bulks 0.80, 1.11 and 0.92 s against 0.97, 0.93 and 0.93; and their stream 0.57, 0.63 and 0.59 s against 0.60, 0.51 and 0.72.

**Not built.** A node could report how much of a large request it has read. That would replace the allowance of 1 s per 110 kB, and serve links under 1 Mbit/s. It needs a new message in the node's read loop.
