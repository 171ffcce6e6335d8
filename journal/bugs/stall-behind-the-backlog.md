# The first receipt after a silent primary is late (open)

**Found by** a model that ran `replace-four-silent` on a quiet host: 597 ms from the vote to the next receipt, against a limit of 500 ms. b6509b0 misses it too.

**Trace.** Four nodes of ccf2179 ran on six cores of a busy host, with one silent primary in the cooldown. One node's metrics were read every 15 ms. These are single runs, and the generator was late from 10,000 requests/s on. Times are milliseconds after the vote.

| requests/s | view entered | requests in the first block | its execution takes | execution ends | stall |
|---|---|---|---|---|---|
| 1,000 | 57 | 3,745 | 15 | 255 | 285 |
| 10,000 | 50 | 36,342 | 154 | 402 | 440 |
| 20,000 | 55 | 77,202 | 373 | 640 | 646 |
| 40,000 | 71 | 149,345 | 465 | 728 | 1,111 |

**Cause.** The view change and the block's votes take about 250 ms at every load. The rest grows with the backlog: the successor's first cut must cover all of it (I3), a cut is one block, and no receipt leaves before the block is executed whole.

**Attempt.** The first cut had to cover only a quarter of each lane's backlog, and the successor proposed no more. In the simulator the stall fell from 658 to 311 ms, and the longest wait from 4.18 to 3.83 s. It was not kept, because it changes what voters accept: it gives up I3, so a hostile successor's first cut could omit a held batch, and nodes of an earlier release would refuse a correct successor's.

Several blocks per cut change the ledger's format, and faster execution is work on speed. The cost of leaving it is about 0.1 s on waits of 4 s.

**Test.** `scenario_limits::first_receipt_follows_the_vote_against_a_silent_primary_within_500_ms` is expected to fail, with 658 ms at 3 µs per transfer.
