# Nodes that started during an outage charged it to the primary

**Found by** a model that tested the fixes of recovery on real processes.

**How it showed.** After a power failure the nodes started 18 s before the network did. All complained at once under `deadline`, and a correct primary was replaced, in 4 of 6 outages.

**Cause.** The observation clock began running, and only a poll stops it. A node that is starting is not polled.

**Fix.** The clock begins stopped.

**Cost.** None.

**Test.** `liveness::time_before_the_first_poll_is_not_charged_to_the_primary`.
