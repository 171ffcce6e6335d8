# Shorter waits after a replacement

## Problem

Hostile nodes could make a bank wait 4.68 s with one primary and 6.43 s with four (simulated), against goals of 4.2 and 5.8 s. On separate machines the stall
of a replacement grew with its backlog, from 0.15 to 0.87 s, against 0.3 s. One block held the whole backlog, at about 4 µs per request, and full hostile lanes
added 0.35 s of execution to it. The oldest request waited for all of that.

## Two cuts

| option | verdict |
|---|---|
| up to 7 proposals, by lane, accepted only together | an earlier draft (`quiet-delays.md`). The last lane's oldest request still waits for everything, so it would have shortened the stall and not the wait |
| 8 proposals by height | on paper: each node relays about 4 MB of certificates |
| view changes claim only the old heights | on paper: the rest of the backlog would not be relayed, so a successor could show it to one node |
| **two proposals by height, accepted one by one** | below |

One extra cut is enough. A request behind the first eighth of a stall has waited an eighth less, and the executor is about six times faster than the load.
A lane's quota is at least an eighth of the mean lane's backlog, so a quiet lane is in the first block whole, and a full lane with one batch.

The draft that halted required its proposals together. The depth limit and the limit on uncommitted proposals each allow exactly one proposal above a view's base
until that commits, so voters in either state could never accept the group. That fits ten views without a commit, but the draft is gone and the cause is not confirmed.
Here a partial first cut can commit alone, the primary splits only if its own depth limit allows two, and that disaster test passes.

A partial cut must not end the new-view timeout, so the takeover now also needs the heights that the new-view message proves. The coalition has the move `partial_cut`.

In the trace below a node relayed 105 KB of certificates to each peer for the first cut, and 55 KB for the second. The first set links to the second cut's tips too, so both now share it.

## The new-view timeout

`review-late-proposals.md` left a shorter timeout untried, after the timer came to start at 2f+1 proven view changes. It is now 350 ms, or three times the backups'
latency. In the trace below a correct successor's backlog is accepted 100 ms after the view is entered. The tests with withheld view changes and with slow disks keep their successors.

## Figures

Simulated, one seed. The two changes were built together. A row with one primary shows the two cuts alone, since no timeout expires in it.

| longest wait, s | before | after | goal |
|---|---|---|---|
| `drop-then-stall` | 4.35 | **4.43** | 4.2 |
| `drop-fill-stall` | 4.68 | **4.33** | 4.2 |
| `full-lanes-of-4` | 4.57 | **4.29** | 4.2 |
| `full-lanes-of-7`, two primaries | 5.17 | **4.83** | 4.4 |
| `full-lanes-of-13`, four | 6.27 | 5.54 | 5.8 |
| `drop-fill-four-stalls` | 6.43 | 5.64 | 5.8 |
| `trouble master-frozen` | 1.89 | 1.76 | 1.9 |
| `trouble master-frozen-in-cooldown` | 4.18 | 3.87 | 4.2 |
| `trouble narrow-kill` | 2.12 | 2.03 | 2.5 |

"Before" in the first six rows is the recorded figure of an earlier commit. The first row has hardly any backlog, and moves by 0.1 s with the timing of the bank's request.

On one host, whose 32 cores the load alone fills to 27, one run each: the second stall of `cooldown-full-backlog` fell from 1,174 to 854 ms, and the longest wait
was 6.7 s before and 7.0 s after. The backlog drained at 120,000 requests/s there, for lack of processors.

## Where the time goes

A trace of `replace-pause` on that host at 20,000 requests/s, from the first complaint:

| ms | step |
|---|---|
| 57 | 2f+1 complaints, and the vote |
| 100 | the view is entered |
| 171 | the successor has 2f+1 view changes, and sends the new view and both cuts |
| 205 | a distant node has accepted them |
| 295 | both are committed and logged |
| 310 to 335 | the first block, of 4,465 requests, is executed |
| 340 | it is certified |
| 425 to 440 | the second, of 24,515, is certified |

Six of those steps are messages between regions, so about 250 ms of the stall do not depend on the backlog.

## What stays missed

**One hostile primary, 4.3 to 4.4 s.** The parts are 0.8 s until a correct node has the request, 0.1 s until a backup commits it, the 3.3 s of the cooldown, and
0.2 s for the replacement.

| attempt | result |
|---|---|
| faster resends in the client | 4.06 to 4.34 s, but delay becomes load (`review-late-proposals.md`) |
| two cuts | removes what full lanes added |
| less tolerance for a primary that is still silent after 3.1 s | on paper: a hostile one announces itself at 3.05 s and gains the same time |
| a cooldown of 3.1 s | on paper: a primary would have 0.1 s to resume from the pause of 3 s that P4 must tolerate. With 0.3 s, `cooldown-pause-3s` already had eight replacements on 8 cores |

**A frozen master.** `lag` must tolerate a pause of 1 s, and fires 1.33 s after the freeze. With the stall above, the first receipt comes after 1.6 s at best.
A rule for a silent primary could fire after 1.1 s, and was rejected for the same reason as the shorter cooldown.

**Full lanes where processors are short.** A hostile lane cannot be told from the busiest correct one, so the rate limit cannot fall below that lane's peak
(`lane-rate.md`). Four hostile lanes thus add 65,536 operations/s, and a node without room for them is overloaded.

## The integral

A steady delay of 475 ms went unnoticed in the cooldown, against a goal of 450. A lower leak alone would no longer clear a pause of 3 s within 30 s. But `lag` already
limits the time above 1 s, so the integral now counts at most 0.8 s of excess. A pause of 3 s then uses 1.6 s² instead of 3.3 (computed), and the leak is 0.12 s instead of 0.15.
The budget is unchanged. A delay of 700 ms is noticed after 14.6 s instead of 16.1.

The bisection now gives 450 ms, beside a slow node and with withheld votes too.

## The searches afterwards

The coalition search found 6.02 s at 13 nodes, 5.08 s at 7 and 4.47 s at 4, with its longer intervals. They are the new `worst-of-*` files. After changes to the client and to
admission they give 5.87, 4.81 and 4.47 s, and 5.61, 4.30 and 3.97 s with production's intervals. The written trials then gave 3.77 s (`drop-then-stall`), 4.20 s and 5.57 s.
Their timing was tuned to the old client, so the first is no proof of a gain.

The four planted bugs ran in one build that held each edit behind a switch, and each failing trial passes with the switch off. `discarded_certificate` took 3,012 of the 3,200 trials that `run.py` allows.

Of nine ranges of 16 soak seeds, eight passed. Seeds 97 to 112 printed nothing before their machine's time limit, so 42.7 hours are shown and not 72. Three rows of the bisection did not finish either.

## A held bank

It waits 0.81 to 0.85 s in the simulator and 1.00 to 1.07 s on separate machines. The parts are 0.06 s to the certificate, 0.1 s to a backup's commit, 0.2 s of `overtake`, 0.2 s of persistence,
and the replacement, which takes 0.18 s in the simulator and about 0.3 s in the trace above. Without the persistence, framing nodes unseated a distant master in 4 of 4 seeds, and
`overtake` has no cooldown, so neither threshold was lowered.
