# A table of pure rules, and the worst latency of a wait

**Problem.** The watchdog had a latency estimate with rates of rise and fall, three modes that held the backups, and rules that were
spread over the code that measured. Ten simulations were expected to fail. A design review proposed to judge only proposals, to count
quorum rounds on a clock of their own, and to make each rule a pure function.

Three designs were built and run beside the old one. The first two are the commits "Judge only the master's proposals" and
"Measure the watchdog's limits on a round clock". All figures are simulated, and a search has 960, 384 and 256 trials.

| | old | proposals only | round clock | kept |
|---|---|---|---|---|
| scripted tests that regress, of 83 | | 3 | 5 | 0 |
| expected failures that pass | | 1 | 4 | 4 |
| a backup's lead beside hidden votes and a voter 7 s late | | **7.3 s** | under 5 s | under 5 s |
| 27 attacks and 16 benign cases within their limits | all | not run | all | all |
| 0.75x, when every message is handled 80 ms late | 6.8 s | 6.8 s | 7.6 s | 7.0 s |
| a hostile primary's key change after a slowdown | 5.4 s | 5.4 s | 6.2 s | 5.4 s |
| the search's longest wait with 4, 7 and 13 nodes | 4.58, 5.29, 6.22 s | not run | 4.75, 6.19, 6.68 s | 4.85, 4.79, 6.22 s |

**Proposals only** misses P3, in which ordered means committed. Hostile nodes vote in the backups alone, a backup gets over 5 s ahead,
and nobody is replaced (`commit_lag.rs`). It was discarded for that, before the longer runs. One mode of holding the backups must stay.

**The round clock** added at most 200 ms per round. It needs no new message: the echoes and sync times in the announcements give the
length of a round. But it multiplies every limit. With rounds of 400 ms a pause of 2 s was no longer replaced in 2 s, although a correct primary needs
one more round and not twice the budget. It could also not time `request_age` or a closed connection, which needed two further clocks.
Its 6.19 s came from a first version of the wait after a restart, which a successor could claim by lying about its role.

The searches take different paths. The trial of 4.85 s takes as long under the old rules. One, two and four trials of 960 with 4 nodes had a node that
complained a second after the others, under the old rules, the clock and the kept ones. Those were not examined.

**Kept:** the pure rules, in a budgeted and a permanent table. Limits grow by two or four of the longest rounds since the oldest
uncommitted batch was certified. That sliding maximum replaces the estimate and its memory of slow disks. Each of these then fixed one row:

| change | before | after |
|---|---|---|
| `lag` allows no sync for the age that an omitted batch had when the previous proposal arrived, and the backups no longer follow on slow disks | 0.6 to 0.75x lasted 30 to 46 s beside syncs of 3 s | at most 27 s, in 180 runs at 0.6 to 0.79x with ten patterns of slow syncs |
| `request_age` gives a proposal one slow sync and 2.5 s | five replacements in five onsets of 4 s | none |
| in the cooldown a primary gets 5 s to start voting after a quorum returns | a successor 1.5 s late was replaced | one 4.5 s late stays |
| a primary whose lag is under 2 s gets a second more budget in the cooldown | a slow return from a pause of 3 s was replaced | it stays |

**What failed on the way.**

- The age at the previous proposal was first taken when proposals were *accepted*. A proposal that is dated ahead or lacks a certificate is accepted
  late through no fault of its primary, so it is taken when they arrive. A primary that dates its proposals ever further ahead on slow disks
  therefore meets only `request_age`.
- That rule was unsound at first. A node counted its own ack before the sync, so it could hold a certificate that nobody else could know, and forwarding
  waited for two more syncs. Own acks now count when they are durable, and on a slow disk certificates leave at once. With a limit that allowed for
  one sync instead, 0.79x lasted 31 to 36 s.
- With one sync and 4 s for a proposal, a primary could stay silent through the one fast second between pairs of slow syncs.
- A budget of 3.3 s at any lag added to a coalition's wait (4.29 s against a bound of 4.2 s).
- A sliding maximum keeps the stale echoes that follow a node's own pause. A round trip may therefore rise only as fast as time passes.
- Without the mode that held the backups during any stall, they committed the backlog before a successor's first proposal, and `request_age` ended a
  second view. They now wait for the takeover beside a slow voter.

A model that attacked the result found three regressions: the wait after a restart and the extra second could both be renewed, and beside a slow voter
a pause of the primary released the backups.

**Real processes.** 13 nodes and the banks shared 22 quiet cores, mostly at 40,000 requests/s of one transfer, with one run per file and generators up to 60 ms late.
36 of the 39 files that ran passed, among them `cooldown-pause-3s` and `keep-pause-1s`, and no correct primary that kept running was replaced.

| master primary | replaced in |
|---|---|
| 0.6x, 0.75x, 0.95x, alone or with colluders | 2.2, 2.6 to 2.7, 6.9 s |
| holds one bank, in eight files | 1.5 to 1.8 s |
| paused, cut off; killed | 1.8 s; 0.87 s |

The misses are of the stall's limit of 500 ms: 502 ms in `replace-kill` and `replace-unvotable`, and up to 938 ms in `replace-four-silent`, whose longest wait
was 5.2 s against 5 s. The stall follows the vote, so no rule has a part in it. The last is [the backlog's block](bugs/stall-behind-the-backlog.md). The first two were not traced; the simulated stall is unchanged.
Seven further `keep-*` files ran at a twentieth of their load on five cores of a host with a load average of 264. None replaced a primary, but `keep-framing-bad-link`,
`keep-delayed-successors` and `keep-censoring-entry` missed their limits on the wait, with generators 42 to 730 ms late. `keep-mixed-trouble` and `keep-one-hour` did not run.

**A primary that cannot execute the load.** On separate machines at 405,000/s, a correct primary on a machine that lost cores was replaced under `lag`, a minute
before it was far enough behind to hand over. It now hands over when its execution trails 2f+1 nodes by 12 blocks for a second. A first budget allowed nine such handovers in 10 minutes, which hostile lanes might have caused, so it is now one.
Its own lag was rejected as the signal:
a node that reads late also sees the backups late, and a pause of 1 s would end the view. A primary that proposes late while it executes in time is still replaced.

**Starved nodes.** All nodes were paused, slowed or given slow syncs at random and independently, for up to 0.3 to 2.8 s at a time and 7 to 98% of the time.
None of 72 runs of 90 s had two replacements, and 23 had one.

**Not reached: a wait of 5 s under four hostile primaries in the cooldown.** The first can imitate the pause of 3 s that the cooldown must tolerate.
With 0.8 s at hostile entry nodes, 0.1 s to a certificate, 0.13 s for complaints and votes and 0.25 s to the receipt, that is 4.3 s without any slack.
Three successors would have to fail in 0.23 s each, votes included, where a correct one needs 0.14 s on the reference network and is promised 0.5 s.
[Shorter timeouts](bugs/waits-in-the-cooldown.md) gave 5.42 s. It takes a first proposal without a leader, or a cooldown that tolerates less.
