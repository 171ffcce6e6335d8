# A feed that was polled with `wait_s=1` never reached the next credit

**Found by** a model that tested the clients on real processes.

**How it showed.** Behind 2,000,000 debits, 60 polls returned only `ready`.

**Cause.** The gateway dropped the feed at the deadline, and a feed reported its cursor only 1 s after the first debit.

**Fix.** The feed itself has the deadline, which ends only the wait and the start of further pages. It reads at least one page per account, delivers what it has read, and reports its cursor.

**Cost.** A poll can outlast `wait_s` by its reads in progress. During an outage that is the client's timeout, and it then ends with `unavailable` and no longer looks current.

**Tests.** `gateway::streams::every_poll_of_a_feed_advances`.
