# A primary at 0.75x is replaced late on busy processors (open)

**Found by** a model that ran `replace-throttle-75` on shared cores: 3,023 ms against a limit of 3,000 (`../scenarios-on-eight-cores.md`).

**Trace.** In the simulator, every node handles each message 80 ms late. The quorum's latency is then 576 ms, so `lag` subtracts twice the excess, 750 ms, before it applies its margin of 200 ms. The throttled primary's lag grows by about 0.25 s per second, so that allowance alone takes 3 s to use up.

**Attempt.** The allowance of `lag` was reduced.

| allowance | first receipt under the successor |
|---|---|
| twice the excess latency, as it is | 6.8 s |
| the excess latency | 5.3 s |
| none | 4.2 s |

Neither value meets the limit. Without an allowance, ten passing tests of `slow_clusters` fail, among them `slow_disks_replace_no_primary_and_no_successor`. The change was not kept.

**What stands in the way.** The budget of 1 s, which tolerates a pause, and a view change whose eight steps each take 80 ms more leave about 1 s to notice the lag.
The primary is then 250 ms late, under half of one round. No rule that keeps a correct primary on such machines can fire that early, so the limit holds only with spare cores.

**Test.** `busy_processors::primary_at_three_quarters_is_replaced_within_three_seconds_on_busy_processors` is expected to fail.

**Cost.** None, since nothing was kept.
