# A primary with a cold id index was replaced

**Found by** runs on separate machines with 146 to 225 million ids, on an earlier release: banks waited 45 to 233 s, and a cold restart replaced a correct master.

**Measured.** The storage benchmark with 110 million ids, one transfer per request and 2 shared cores:

| page cache | execution per transfer | restart |
|---|---|---|
| warm | 5 and 9 µs | 0.6 and 0.7 s |
| dropped every 200 ms | 75 and 197 µs | 4 and 1 s |

So a cold node executes an eighth to a third of the peak. The 70 s of the restart did not repeat at this size. The simulator then ran 4 nodes with slow executors for 40 s:

| cold nodes | share of the load that they execute | view ends | longest wait |
|---|---|---|---|
| one follower | 10% or 50% | none | 0.7 s |
| the primary | 10% | one replacement under `lag` | 1.3 s |
| 2, 3 or 4 | 10% or 50% | none | 38 to 59 s |

Real nodes whose filter reads took 200 ms showed the same, in one run each: a cold primary was replaced under `lag` with a wait of 1.4 s, and with the fix handed over with one of 0.6 s.
With its successor cold too, both handed over, and some requests got HTTP 504 within 5 s.

**Cause.** A node whose log is 1,024 blocks behind stops proposing, and its log waits for its executor.

**Fix.** A primary that reaches that limit while its executor is busy hands over, if 2f+1 others are 512 blocks ahead of it. That starts no cooldown and accuses nobody.
The first fix asked only for a quorum of voters. A model that tested it made all nodes slow: their roles alternated at the limit, and the lead went round, five times in 72 s.

**Open.** With more than f cold nodes, every quorum waits for a cold node's acks, and the load exceeds the capacity. No view ends and the backlog drains once they are warm, but
banks wait meanwhile. Reading the filters ahead would only shorten the period, and does not help a machine that lacks the memory.

**Cost.** Such a view is listed as a handover that no owner asked for.

**Tests.** `cold_executors::*` in `dimora-sim`. `more_than_f_cold_nodes_keep_no_bank_waiting` is expected to fail.
