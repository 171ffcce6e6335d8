# What the fixes of 0.4.0 cost

Three alternating runs of release 0.3.0 and the fixed code, on a quiet machine of 32 cores, with the data in memory and live signing. Each cell is the range of its three runs.
The first three rows ran on 38e72fd9 for 12 s, and the others on d7ba46cf with their files unchanged. The generator's lateness at the 99th percentile was 1.3 to 7.0 ms.
A request has one transfer, and 100 in the first row.

| scenario | measure | 0.3.0 | fixed |
|---|---|---|---|
| `capacity-batched`, 1,500,000/s offered | saved per second | 1,370,000 to 1,487,000 | 1,486,000 to 1,489,000 |
| | p99, ms | 420 to 5,678 | 403 to 514 |
| `two-phase`, 100,000/s | p99, ms | 139 to 163 | 141 to 161 |
| `cost-peak-load`, 13 nodes, 40,000/s | p50, ms | 221 to 223 | 222 to 224 |
| | cores; both miss the limit of 8 | 10.3 to 11.0 | 10.9 to 11.2 |
| `replace-throttle-75` | detection, ms | 2,460 to 2,568 | 2,471 to 2,476 |
| `replace-censor-quietest-payer-peak` | detection, ms | 1,534 to 1,568 | 1,539 to 1,553 |
| `replace-pause` | longest wait, ms | 2,046 to 2,111 | 2,074 to 2,104 |
| `keep-full-lanes` | longest wait, ms | 1,056 to 1,913 | 971 to 1,017 |

All runs of the last four rows met their limits. On the busy development machine the same files had missed them with both releases, so those runs said nothing.
Only the cores may have risen, by about 4%; their ranges overlap. The costs to messages, imports and resumptions are in the entries of their bugs.
