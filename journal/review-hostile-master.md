# Review: new ways for a master to stay, or to frame a correct one

The rules of [hostile-master.md](hostile-master.md) were read as levers. Each suspicion was run beside a control, which is the same run without
the hostile step. All figures are simulated, with one seed, at 4 nodes unless a row says otherwise. The search had found none of these: its
trials have no slow correct node, no clock offset and no idle cluster, and its primary never answers a fetch in part.

## Reproduced and fixed

| suspicion | control | attack | fix | test |
|---|---|---|---|---|
| A proposal stops counting once it is unprepared for 3 s. Hidden votes and one node that is 3.5 s slow keep every proposal so. | no replacement | a correct primary is replaced under `lag` (W3) | only a proposal that was backdated on acceptance expires | `framing` |
| The same with 5.5 s makes the primary resign, which starts no cooldown. | no replacement | a resignation | a proposal with f+1 prepares is never stale | `framing` |
| The primary proposes its own clock while f others agree, and resigns if a proposal is 1 s ahead of its current choice. Its clock is 995 ms ahead, and one node agrees now and then. | no replacement | a resignation | the time must be ahead of the own clock too | `framing` |
| Each answer that proves the first unproven tip restarts the search, so only the primary is ever asked. It proves one of 100 tips per fetch, and the one node that holds them all is a veto. | wait 0.26 s | 4.92 s, outside the cooldown (W7) | the search lasts until all its tips are proven, and names each lane's highest first | `hidden_tips` |
| One node votes for a proposal that the others find stale, and suspends its backup votes. At night the next request is then timed only after 1.1 s. | wait 1.75 s | 2.72 s | such a vote suspends nothing | `vetoes` |
| A primary that resigns without a stall leaves no correct lane waiting, so a hostile lane's samples set the new-view timeout. One watchdog only. | 500 ms | 1,475 ms | samples in the new view shorten it | watchdog `liveness` |
| Full lanes lower the share, which the busiest correct lane then uses up during a stall. Its later requests have no certificate when the successor proposes the backlog. 7 nodes in the cooldown, an executor of 125,000 transfers/s, no resends. | wait 4.94 s | 8.36 s, and 36 requests wait for two primaries | held batches do not count against the share | `held_lanes` |

After the last fix no request waits for two primaries, but the longest wait is still 7.63 s: that executor needs seconds for the block
after the stall. With 500,000 transfers/s the attack gave 4.46 s against 4.04 s before the fix. At the reference speed and 13 nodes, full lanes
and a stall cost 4.15 s before and 4.12 s after it.

Options that were rejected on paper:

- Exempting a proposal with f+1 or 2f prepares from expiry. Hostile nodes can show their votes to the witness alone.
- Judging a proposal only by whether it was 3 s old on acceptance. With clocks 1 s apart the others then have 1 s to fetch it, and f false sources cost about that.
- Fetching the first and the last 32 tips, which was the first fix. Padded certificates use up the answer's budget before the last ones, and other lanes can supply those.
- Resetting the share when the executor is idle. A primary can keep it busy with a few old batches.

A wrong guess: the test with 5.5 s first expected one `deadline` and nothing more. A successor was then replaced under `no_progress`, since
no commit can take less than 5 s there. That rule is older, and the case is now a stated limit.

## Not reproduced

- **Late announcements alone make a primary resign.** Delays of up to 1.2 s on its incoming links, in two steps and in 36, caused no resignation under the old rule.
- **A hostile owner makes a tip unprovable for the primary.** Read only: proofs are dropped only at or below the committed cut, and digests only when a lane has 8,192 undelivered ones.
- **The rate bucket frames a primary.** Read only: after a pause of 3 s it owes 300 proposals, of which 256 pass at once.
- **A hidden certificate under a key that is then revoked.** Read only: one node could count a proposal whose certificate the others refuse. Nothing commits then, so `no_progress` ends the view after 5 s.

The resignation in `keep-full-lanes` on a starved host left no reason on record. Waits of 5 s there match the second row. That is an inference, and the scenario was not rerun.

## Limits that stay

- **A dropped request and then a stall** cost 4.46 s with one primary and 6.08 s with four, at 13 nodes in the cooldown. The client needs 0.8 s to reach
  f+1 nodes. Counting that time against the primary would trust a bank's word, and one bank could then unseat a primary that pauses for 3 s.
- **Four silent primaries** cost 5.53 s. Letting f+1 successors compete for one view would remove the three timeouts, but needs another view change and lets hostile nodes steer the succession.

## Rewritten tests

Each was compared with its predecessor. The rotation, resignation and timeout tests assert exact values. The tests of the abandoned resend and of the
restart before an origin fail with their fixes taken out. A resend is now queued on two paths, and no test in `lane_epochs` needs the older one alone.
