# Delays that went unnoticed, and naming the bank

## Problem

A held bank waited 1.4 to 1.9 s, a primary could add 1,050 ms for the whole cooldown, and the evidence called banks "worst" without a
measurement. Figures are simulated at 13 nodes unless they say otherwise. The rules act on different attacks, so each row is one rule's gain.

| change | measure | before | after |
|---|---|---|---|
| `overtake` at 200 ms for 200 ms | wait of a held bank | 1.40 s | 0.82 s; 1.00 and 1.07 s on real machines |
| the same | unnoticed delay of one bank in the cooldown | 1,050 ms | 500 ms |
| `lag_integral` | unnoticed delay of all banks in the cooldown, over 120 s | 1,050 ms | 475 ms, against a goal of 450 |
| handover behind relays | end of the view | 2.8 s under `lag`, on real machines | within 1.8 s |

The integral notices a small excess late: 36 ms take 120 s. A leak below 0.15 s would lower the figure, but a pause of 3.2 s every 30 s needs 0.14 (computed).

## Persistence

It was kept per first omitted batch, so a lane that advanced at a constant delay restarted it with every batch. The rule now compares a batch with
the proposals of 200 ms ago.

The plan had a resumed primary wait a round trip before it proposes. Rejected on paper: a pause of 1 s already uses 0.8 s of the budget of 1 s.
The observers lengthen the persistence by a third of the gap instead. A censor gains at most 300 ms by that, and only by a pause that `lag` charges.
At 10 requests/s the gaps are natural, and the wait fell only from 1.57 to 1.5 s.

## Handover behind relays

Wrong guess: wait until a proposal made after the cut is committed. It never fired, since a primary without 2f+1 clocks stops proposing.
Any commit that arrives while f+2 peers are silent now suffices. Open: with exactly f+1 silent peers the primary also stops, and is replaced under `lag`.

## Evidence

A flag in the rule's tag marks a finding with details, so findings of format 1 keep their bytes and their thresholds. Request hashes have 8 bytes,
because every node sends its complaint to every peer ten times a second, during a replacement.

## Bars

Nodes enter a barred node's view and leave it at once. Skipping the view would save a round of votes, but a verdict names the next view's primary as the successor.

## Stalls that follow one bank

"Three of a bank's last five requests were late" would name about 20 of 2,400 banks by chance under a pause of 3 s every 30 s (computed). A likelihood ratio
against the share of late time names the target in the test, and nobody in its control.

## Starved clusters

No rule was added. With a third of each node's time stolen for 10 minutes there was no replacement, and none in 72 hours with random stalls.
Neither was run on real machines. The simulator's `full-links` cases still replaced a correct master once and twice; the cause was not traced.

## Failed: several proposals for the backlog

On real machines the stall grows with the backlog: 0.15 s with little, 0.42 s after 1.8 s, and 0.87 s after 4.4 s.

A draft spread the first cut over up to 7 proposals, by lane, so that one set of certificates proves them all, and voters accepted them only together.
Splitting by height was rejected on paper: each node would relay about 4 MB of links. With the draft, seed 3 of
`f_plus_1_correct_disks_keep_every_saved_transfer_beside_f_hostile_ones` committed nothing in ten views of a new era whose first primary was absent.
The cause was not found, and the runs on real machines gave no report, so the draft was dropped with its gain unknown.

## Coalitions

A search of 4,608 trials at 4, 7 and 13 nodes, on that draft, found no complaint about a correct primary. Its three worst trials are the `full-lanes-of-*` files,
and `docs/watchdog.md` has their waits without the draft. A dropped request and full lanes still add to the cooldown's stall.
