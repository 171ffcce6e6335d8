# Hidden votes and one very slow voter replaced each correct primary

**Found by** a model's review of hostile primaries (`../review-hostile-master.md`), in the simulator.

**How it showed.** Hostile nodes hid their votes in the master, and one correct node's took over 5 s. Each primary in turn was replaced.

**Cause.** `no_progress` had no cooldown. If the hostile nodes voted in the backups, those also committed a second of batches before they were suspended, and `request_age` fired on them.

**Fix.** `no_progress` starts the cooldown, and waits 15 s in it. In the cooldown, while a node's latency exceeds 1 s, a backup commits nothing that the master has proposed and not committed.
That alone failed: the backlog from the previous view fired `request_age` against the successor. It now runs from the backups' first commit in the successor's view.

A model that tested the fix found that it blinded the rules of P3: a slow primary always has a proposal in flight, so the backups committed nothing, and a primary at 0.75x stayed up to 44 s. The backups now wait only while the master proposes within 1 s (`slow_primary_is_replaced_in_the_cooldown_beside_a_distant_follower`).

That test's window held 10 s of proposals. With production's 5 s, a voter 6 s late still cost a second primary: its window filled, and `lag` fired. The primary now proposes at 1/64 of the time for which a commit has been awaited. Excusing a full window was rejected on paper, since a hostile primary can fill it at will. In the cooldown `deadline`, `no_progress` and the wait for view changes also grow with the slowest node's latency, but only while 2f other nodes have prepared everything. A hostile node that claims to be slow therefore gains nothing: f+1 of those are correct.

A lead said that a primary which always keeps a proposal in flight escapes both rules of P3. It does not: in 120 combinations of throttling, censoring, hidden votes and a distant node each was replaced, within 22 s if it hid only its master votes.

**Cost.** In the cooldown, a false claim of latency delays the backups by up to a round trip. Pacing adds 1/64 to a wait of over 640 ms.

**Still open.** A node with a round trip of over 10 s loses its lease on the keys and stops voting. Beside f hostile nodes that is f+1 faults, and a view ends about once a minute; a limit without a cap would let a hostile claim prolong a real stall. Hidden backup votes beside a round trip of 8 s keep a primary at 0.78x for 62 s, since it is ahead of the backups. Two attempts gave `throughput` another lag. Each replaced that primary after 32 s, and each broke P4 in the simulator, so neither was kept:

| lag | what failed |
|---|---|
| the age of the oldest uncommitted batch since its certificate | three tests on slow disks, with up to 7 correct primaries replaced in 10 onsets |
| also the age of the oldest unproposed batch | all tests of `slow_clusters` passed. But while the delay of all links grew by 100 to 300 ms/s, a hostile node that stalled a backup and then let it catch up replaced a correct primary in the cooldown: 5 of 27 runs, against none |

**Tests.** In `slow_clusters`: `hidden_votes_and_a_voter_over_five_seconds_late_replace_at_most_one_primary`, `hidden_votes_and_a_voter_nine_seconds_late_replace_at_most_one_primary`, and the three `slow_primary_that_*`. One of those is expected to fail, and so is the test of a voter twelve seconds late.
