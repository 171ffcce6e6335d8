# Attacks on the pacing and the cooldown

A model that wrote none of the code attacked the changes after 7360c0b, and five mechanisms that testers had only read. Each attack also ran on 7360c0b as its control.
The figures are from the simulator or the client's model, with one seed unless a row says otherwise. No attack lost data, gave a wrong answer or leaked any.

## What broke

| attack | 7360c0b | after the change | now |
|---|---|---|---|
| In the cooldown a primary proposes 900 ms late, which keeps the backups suspended and so starts no clock. It then stops, or holds one bank | waits of 3.8 and 2.4 s; up to 4.6 and 3.2 s with a false sync time | 4.7 and 3.4 s (091f36e6) | 3.8 and 2.5 s (e7ebcb56) |
| Every round trip takes 9 s, one node hides its votes, and the primary hands over outside the cooldown | no replacement | two correct successors replaced (091f36e6) | fixed (e7ebcb56) |
| One entry node feigns an overload, so its three colluders get small send windows for a burst of 1,000 | 1.9 s | 3.2 s (90f549dc) | taken back (5d672466) |
| Four verifiers of 13 answer 150 ms late after a short slowdown, at 17,000 requests/s. Their delay keeps every lane congested, and so heavy | p99 223 ms | 460 to 570 ms for all 10 s (b3f736da) | 223 ms (6f69df74) |
| The primary pauses for 2 s at half the executors' capacity | no request fails | 246 fail (77199da2) | none fails (53c39ea3) |
| The same at 80% of the capacity | 1,673 requests of large banks fail | 3,106 | **2,968** |
| A primary orders a twentieth of the load instead of nothing, so the executors never count it as stalled. The load is 80% and 150% of their capacity | small banks wait 6.5 and 9.0 s | 6.5 and 8.7 s, against 5.4 and 6.1 s in a full stall | **open**: 6.5 and 8.9 s |
| One bank offers 3.3 times the executors' capacity in requests of 2,000 transfers, with five seeds | small banks wait 4.6 to 7.4 s, and up to 39 of their requests fail | | **open**: 5.3 to 7.2 s, and up to 8 |
| Four colluding entry nodes hold a burst of 5,000 requests | 3.9 s | 3.9 s | **open** |

The first and fourth rows have one cause: a rule relaxed a timeout in a state that the attacker could bring about and keep.

The large requests were first reported as a regression, from one seed on which 7360c0b failed no request. Four more seeds refuted that.
The late verifiers at first seemed harmless: the state needs a congestion to start, and a delay of 230 ms ends it after 4 s by reaching the timeout.

## What held

| mechanism | attack | result |
|---|---|---|
| `Prefetch`, and pages written between checkpoints | keys of past and future requests are prefetched at random times, beside power losses, damage, restores and expiring generations | 200 seeds match the in-memory ledger. Eight of them are a test in `index_model.rs` |
| pages written between checkpoints | 150 random seeds of the simulator, altered so that one reservation lengthens the interval | all pass. The unaltered seeds never reach this path |
| the steady rate | banks quadruple their load on narrow links just after a sync of 500 or 900 ms | small banks wait 0.9 and 1.3 s, against 0.8 and 1.3 s without the rise |
| the primary's own handover | two nodes of 7 claim instant syncs, and fill their lanes for the primary alone, also with new epochs | no handover |
| the window of a paced lane | one node executes at 40% or 87% of the load | the same waits as on 7360c0b |
| the clocks under suspended backups | 18 combinations of starving, hidden votes and withheld complaints | 3.8 to 3.9 s |
| the same | 72 sudden slowdowns of disks and links in the cooldown, each twice | never two replacements. Two cases beside hidden votes have one that 7360c0b lacks: the primary's syncs take 833 ms more, or it pauses for 3.2 s on syncs of 60 ms |

The exemption of look-ups, the history from peers and the hidden suspension of debits were only read. Nothing ran on real processes.

## Leads, by reading

- On a lane of 25,000 requests/s or more, verifiers that stay under the timeout of 300 ms get at most f/2 substitutes, and can delay it by nearly that much for ever.
- The 16 requests that a node holds for a prefetch have no share per bank. Only each bank's limit on old ids restrains it.
- A peer's `Prefetch` enters the measured time per old id, by which banks are charged and their requests are held.
- k banks that fill the pending table in turn during a stall leave 5^-k of it, where they left 2^-k.
