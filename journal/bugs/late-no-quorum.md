# `no_quorum` came late when further nodes fell silent

**Found by** a model that reviewed the client against its model of the cluster (`../client-failover.md`).

**How it showed.** If the set of paused nodes changed during an outage, a request waited up to 7 s for `no_quorum`.

**Cause.** Each newly silent node counted as a holder of the request until its own timeout of 3.5 s.

**Fix.** Once some node reports a lost quorum, a node that leaves a ping or a handshake unanswered counts as unavailable after 1.5 s of silence. Its connection stays open.

**Cost.** During a stall of 3 s, f false reports and one silent node give `no_quorum` up to 2 s sooner. The outcome is `unknown` either way.

**Test.** `outages::lost_quorum_is_reported_within_5_s_although_further_nodes_fall_silent`.
