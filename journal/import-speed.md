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
