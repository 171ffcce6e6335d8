# The speed of an import of undated text ids

**Problem.** 400,000 rows with ids such as `INV-000017` and no date took 13 to 15 s, against 5.1 s on 2d7b256, with the processors mostly idle.

The first guess was the [limit on old ids](old-id-limit.md). It refuses nothing here, since the ids are new. The cause is the ceiling of a [lane's rate](lane-rate.md).
Such a row weighs 4 operations: its record, its marker, and a guard in both logs. 1,600,000 operations at 131,072 per second take 12.2 s.

The weight is right for the executor, which takes 3.7 times as long for such a row. But the ceiling protects the disks, and it allows a lane 256 bytes per
operation, while the row stores about 200 with all four.

| option | verdict |
|---|---|
| spread a file over f+1 lanes | requests then overtake each other, and a file without enough cover paid later rows in 9 of 10 imports (`several-entry-nodes.md`) |
| a lower weight | a hostile lane would get a multiple of its share of the executor |
| a higher ceiling | it raises what a hostile lane stores with plain transfers too |
| scale a lane's refill by the weight of its last batch | a lane that alternates a tiny heavy batch with a large light one would get four times the ceiling |
| **refill the look-ups from the executor's share alone, while the limit is at its ceiling** | chosen |

A lane's account remembers how much of its debt is look-ups, so only those are exempt. They are at most three per transfer, and only as many as fit in 256 bytes per
other operation, at 40 bytes each. Any queue that lowers the limit ends the exemption. Traffic without repeat checks is paced exactly as before.

In the command, ASCII ids now skip Unicode normalisation and two checks that cannot match them, which took about an eighth of its time.

## Measured

4 nodes and the command on 3 cores of a host with a load average of 90, data in memory, 1,000 transfers per request. Three alternating runs, in seconds.

| | wall | the command's CPU | the nodes' CPU |
|---|---|---|---|
| 2d7b256, without markers and guards | 4.6, 5.6, 4.1 | 2.1 to 3.6 | 3.1 to 4.9 |
| 2eb2549 | 14.9, 14.7, 13.0 | 3.6 to 6.0 | 8.4 to 13.8 |
| now | 8.3, 6.9, 6.6 | 3.2 to 4.8 | 6.1 to 11.0 |

The exemption alone gave 9.2 s in one run, beside 6.0 s on 2d7b256. Another bank's `transfer send` during the import had a median of 44 and 47 ms and a maximum of 119 ms,
against 155 and 75 ms and 256 ms on 2eb2549 (two runs each).

## What stands in the way

The command checks the whole file and derives every guard on one thread before it sends, which is 58% of its time, or 1.7 s at best. The ceiling then allows 3.1 s.
The nodes do twice the work of 2d7b256 on the same three cores. Whether that or the 8 requests in flight explains the other 1.8 s was not traced.
