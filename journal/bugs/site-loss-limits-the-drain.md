# The backlog of a lost site drained slowly

**Found by** a model that cut the power of the master's site on 13 machines.

**Symptom.** The largest bank waited 4.1 to 8.2 s at 150,000/s. Every node refused requests while most of its cores were idle.

**Cause.** Every certificate then needs all nine nodes. The admission windows and the limit on acks took that longer and less even round trip for a queue, and the limit rose again only by an eighth per period.

**Fix.** The baseline follows the quorum, gaps between certificates count as jitter, and the limit doubles while more than f lanes wait for it. [The design](../quorum-baseline.md) has the traces and the figures.

**Cost.** Under jitter a lane queues up to 200 ms more.

**Tests.** `loss_of_the_masters_site_beside_a_slow_disk_fails_no_request`, where 5,569 attempts failed, and `backlog_of_more_than_f_lanes_lifts_the_least_limit_within_a_second`.
