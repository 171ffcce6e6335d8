# A late primary must not lower the load

**Problem.** A lane's budget was freed only by the master's execution, so a lane's rate was at most its budget divided by the master's latency. A late primary thus throttled the backups to its own rate, and no rule fired ([the bug](bugs/late-primary-throttles-backups.md)).

Required: a lasting lag that the watchdog tolerates costs under 5% of any load that a prompt primary carries, memory stays bounded, and neither an overload nor a hostile lane replaces a correct primary.

## Two designs

- **Rule.** While any lane is three quarters full, a lag above 100 ms counts against a budget of 4 s, in the cooldown too. It is the commit "Count a primary's lag beside a full lane against it", which the next one removes.
- **Allowance (kept).** What is certified and uncommitted counts against no budget, up to seven budgets. Its peak of the last 1.5 to 3 s is exempt too, and is deducted from the executor's queue.

These are simulated with one seed, real clients that do not retry, and a hundredth of the rates and budgets. Each cell is the percentage of 12 s of load that is saved within 3 s, from 3 s after the lag begins. A star marks a run in which the primary was replaced.

| load | primary | 0.3.0 | rule | allowance |
|---|---|---|---|---|
| 15 MB/s per lane | 1 s late | 60 | 96* | 100 |
| | proposes every 1.1 s | 58 | 90* | 100 |
| | correct, syncs of 300 ms | 90 | 98* | 100 |
| 32 MB/s per lane | 1 s late | 30 | 92* | 100 |
| | proposes every 1.1 s | 31 | 83* | 100 |
| | correct, syncs of 300 ms | 46 | 92* | 100 |
| | 230 ms late, outside the cooldown | 82 | 97* | 100 |
| 500,000/s without details | 1 s late | 55 | 92* | 100 |
| | proposes every 1.1 s | 20 | 72* | 100 |
| 80% of the executor | proposes every 1.1 s | 68 | 84* | 100 |
| 100,000/s in one lane | proposes every 1.1 s | | 95 | 100 |
| 4,000/s beside two full hostile lanes | correct, syncs of 300 ms | | 100* | 100 |

The rule does catch the primary. But each star beside a correct primary is a second replacement within 10 minutes, and the last row shows that hostile lanes can provoke one at any load. Demanding f+1 full lanes would leave a primary free to throttle the f busiest. So the rule buys throughput with P4, and the allowance with memory.

### Real processes

Four nodes ran on 8 cores of a shared host, one run each. The generators' p99 lateness was 2 to 8 ms. The last column is a release build with its data in memory, and so is the second figure of 0.3.0 in the last row. The rule was only simulated.

| load | primary | 0.3.0 | allowance |
|---|---|---|---|
| 28,000/s, 50 per request, 2,000 bytes of details | 1 s late, in the cooldown | 61% | 100% |
| | syncs of 300 ms, in the cooldown | 53% | 99% |
| 31,000/s, 20 per request, 4,000 bytes | 230 ms late, outside it | 59%, 71% | 100% |

So the bug needed no cooldown. Debug builds of the fix on the busier host saved 98% and 93% in the first row. In the second they saved all but 0.2%, and `lag` replaced the primary after 39 s. In the third they saved 87%, and in a later pair of runs the control too missed a third of the load.

## The other ways to lower the load

| way | finding |
|---|---|
| bursts | **A second bug.** A primary that proposes once a second makes one large block. The pacing of acks took that for an overload of the executor, although no budget was full (the row with 68). |
| the service's table of pending requests | It had the lane's budget as its capacity, and now follows the allowance. |
| the peers' room for uncertified batches | It counted the certified ones too, and now follows the allowance. |
| 1,024 uncommitted batches per lane | At one batch per 4 ms that is 4 s, beyond any tolerated lag. |
| the admission window and the clients' send windows | They depend on certificates only. |
| suspended backups | They start a batch's clock after 150 ms, and limit no lane. |
| the clients' resends | Four samples per client, whatever the delay. |
| a client's 131,072 pending requests, or a bank's own limit | Not fixed: a closed loop sends less under any delay. |

`dimora-sim search --harm throughput` evolves coalitions against 20 MB/s per lane. In 192 trials with 4 nodes, the worst primary that kept its view lost 5.2% of the load, by a single pause of over 3 s. No lasting lag lost any.

## What failed

- **Counting every peak.** The first version deducted any recent peak of unordered work beyond 200 ms of execution. Large batches make such peaks under a prompt primary too. In an overload beside a hostile lane, small banks then waited 3.2 s instead of under 2 s. A peak now counts only while a batch has been uncommitted for over 200 ms.
- **A fixed larger budget** was not built. Hostile lanes would fill all of it during a stall, and every request waits for the block that follows.

## Cost

- A lane can hold 96 MiB between ack and execution instead of 12 MiB, but only by carrying 65 MB/s under a lag of 1 s. A hostile lane is acked at 33 MB/s, for 1.6 s.
- Hostile lanes put more into the block after a stall. The written trials with full lanes wait 5.4 s instead of 5.0 under one hostile primary, and 7.0 s instead of 6.6 under four.
- At 24,000 transfers/s with 4,000 bytes under a lag of 1 s, a real node peaked at 633 MiB instead of 333 MiB, and saved over twice as much. When all nodes were then killed, receipts resumed after 7 s and a resignation, instead of 3 to 4 s. That is one run each, and the cause was not traced.
- Beyond seven budgets a lag limits a lane again, and no rule counts that.
