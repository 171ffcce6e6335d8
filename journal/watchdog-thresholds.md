# Thresholds of the lag and throughput rules

Unless stated, figures are from the simulator: 13 nodes, reference network, 1,000 requests/s.

## Lag: margin and budget

A master at ratio r falls behind by (1 - r) seconds per second. The backups commit a batch 100 to
140 ms after a punctual master's proposal has arrived, so the time to a receipt under the successor
is about (margin + 0.14 s) / (1 - r) + budget + 0.2 s. At 0.75x each millisecond of margin costs
four, and the limit is 3 s.

| margin, budget | 0.75x | 0.75x with 3 colluding backups |
|---|---|---|
| 250 ms, 1.25 s (the first plan) | not run; the formula gives 3.0 s | |
| 250 ms, 1 s | 2.52 s (1 seed) | 3.12 s (worst of 8 seeds) |
| **200 ms, 1 s** | 2.34 s (worst of 6) | 2.53 s (worst of 6) |

Wrong guess: collusion would change nothing, because lag uses the best backup. It costs up to half a
second. The one correct backup is not the fastest, and with four nodes silent the correct node with
the most favourable view of the master decides.

The budget cannot go much lower: a pause of 1 s must be tolerated, and it uses about 0.7 s before
any catching up. The margin cannot go much lower either, because of a master that is farther away.

Considered and not built: counting late time double while the primary is visibly proposing. It
would gain 0.5 s on throttles, in which no bank waits over 1.1 s anyway, and it would unseat a
correct primary that is starved of processor time for a second.

With statements paced at 25 ms instead of 4 ms and 200 requests/s, the colluding case took 3.06 s.
Slower ordering gives the master more slack, four times over.

## Throughput: an average is not "for 10 s"

The first rule fired when the 10 s window was under 0.8x, commits had lagged for 7 s of it and they
lagged by 1 s at the end. The fourth seed of the first soak falsified it. Four hostile nodes voted
only in the backups and one correct node had a 394 ms disk, so the master's commits trailed at a
constant distance of over 1 s. At a few transfers per second that distance alone takes the window
under 0.8x. The rule has no cooldown, so each correct master would have been replaced in turn.

| option | result |
|---|---|
| require a lag of 2 s | a slow voter reaches that, at two rounds of up to two syncs each |
| require both halves of the window to be under 0.8x | at 0.5 transfers/s each half is noise |
| **require the least lag to grow by 250 ms in each of five 2 s segments** | chosen; the seed passes. At 0.8x it grows by 400 ms, and a constant distance does not grow |

This reads P3's "for 10 s" as sustained. The other reading, a window average, contradicts P4: a
pause of 3 s makes the average 0.7x and must be tolerated during the cooldown.

## Open: a starved host

The simulator showed no false replacement in 72 hours. One real hour showed two, both under `lag`
and both in a burst, on a host whose 32 cores had a load average of 75 to 115. The median latency
had doubled before each, and the master then lagged by 0.4 and 0.9 s. Two short scenarios on the same
host had one each. The simulator slows all nodes alike and steadily, so it could not show this. On a
starved host each primary stalls at random, and the master is compared with the best of four.

Not tried: raise the margin to the backups' ordering latency, which is already measured for the
new-view timeout, up to the cooldown's 1 s. It should leave a healthy cluster near 200 ms. The risk
is the 0.75x case, which has room for only about 100 ms more margin at 40,000 requests/s, so it needs
runs on an idle host as well as a starved one.

## Thresholds are constants

Evidence is verified against them, and a node with laxer settings would be a veto when four others
are silent. So there is nothing to configure but memory.

## Timing a batch that others name

A node starts a batch's clock when f+1 live complaints name it, but not before it holds the certificate.
Without that condition, f hostile nodes and one correct node behind a slow link could start every clock on
a batch that the primary cannot obtain. The gain is small: the rule skips what is left of the 1.1 s allowance,
and a complaint comes at least 1.2 s after its signer's clock started. It helps only a node that learned of the
batch late and sees no backup commit it.

## A punctual primary that starves witnesses

We considered a rule against proposals that arrive only by relay, and did not build it. A primary that serves
5 correct nodes leaves at most 7 witnesses, and a replacement needs 9. A threshold of f+1 would let 4 hostile
nodes and one bad link unseat a correct master. `docs/watchdog.md` has the harm, which is below what any primary
can do unnoticed.

## The margin over a pause of 1 s

On real processes the pause uses about 0.8 s of the 1 s budget. With two clusters and several builds on the
host (load average 30, p50 up by 80 ms), the third pause of `keep-pause-1s` used the rest, and the master
was replaced.

Counting time at 85% while the master makes no progress at all would double the slack. It was built and not
kept: a master that stops while the backups are blinded was then found after more than 2.4 s, and that case
has a limit of 2.5 s. The two requirements are 0.2 s apart, and a primary on a starved host falls between them.
