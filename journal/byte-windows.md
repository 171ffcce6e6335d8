# One window of bytes for each direction of a client's link

**The problem.** Imports, bulks, messages and the outcome stream each bounded their own requests, most by count, and timeouts ran while a request waited behind the others. On a link of 2 to 50 Mbit/s some [never finished](bugs/expired-requests-fill-the-uplink.md), and [neither did the stream](bugs/backlog-of-the-outcome-stream-never-ends.md).

**The design.** `ByteWindow` admits a message of any size while it is not full, and its limit is what the link has carried in a target delay. A client has one for its large requests, which a pong confirms, and one for the ranges and extracts that it downloads. Pages of history keep their own size, which follows their time.

**The target of the upload window** was measured in the dispatcher's model, with bursts that need several timeouts and one small request per second:

| target | result |
|---|---|
| a round trip and 1 s | It exceeds the resend delay, so a node that confirms late loses the requests by the existing rules. But so does a correct one: 600 requests of 20 kB at 20 Mbit/s were moved from node to node, and half finished in the time allowed. 165 kB requests at 1 Mbit/s took 1.36 times their bytes |
| two round trips and 80 ms | all 12 cases finish at over 70% of the link's rate, with at most 1.3 times their bytes. Chosen |

With the short target, a hostile entry node can throttle a bank to 64 KiB per 300 ms without being late. No measure of one node tells that from a slow link. So while requests queue, f+1 nodes get them for a second each, and the fastest keeps them. That changes the lane up to f+1 times a minute, so adjacent parts of a file can execute out of order.

**Not built.** A node could report how much of a large request it has read. That would replace the allowance of 1 s per 110 kB, and serve links under 1 Mbit/s. It needs a new message in the node's read loop.
