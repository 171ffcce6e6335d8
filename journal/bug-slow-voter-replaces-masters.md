# Hidden votes and one very slow voter replaced each correct primary

**Found by** a model's review of hostile primaries (`review-hostile-master.md`), in the simulator.

**How it showed.** Hostile nodes hid their votes in the master, and one correct node's took over 5 s. Each primary in turn was replaced.

**Cause.** `no_progress` had no cooldown. If the hostile nodes voted in the backups, those also committed a second of batches before they were suspended, and `request_age` fired on them.

**Fix.** `no_progress` starts the cooldown, and waits 15 s in it. In the cooldown, while a node's latency exceeds 1 s, a backup commits nothing that the master has proposed and not committed.
That alone failed: the backlog from the previous view fired `request_age` against the successor. It now runs from the backups' first commit in the successor's view.

A model that tested the fix found that it blinded the rules of P3: a slow primary always has a proposal in flight, so the backups committed nothing, and a primary at 0.75x stayed up to 44 s. The backups now wait only while the master proposes within 1 s (`slow_primary_is_replaced_in_the_cooldown_beside_a_distant_follower`).

**Cost.** In the cooldown, a false claim of latency delays the backups by up to a round trip. Votes that take over 15 s still end each view.

**Test.** `slow_clusters::hidden_votes_and_a_voter_over_five_seconds_late_replace_at_most_one_primary`.
