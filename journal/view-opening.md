# The opening of a view

**Problem.** When the master silently lost power at 450,000/s, a bank waited 3.6 to 6.1 s. The limit is about 2 s.

## Where the time went

13 machines, 2780207e, one run, from four nodes' logs and their metrics at intervals of 0.5 s.

| step | s | the least that the rules allow |
|---|---|---|
| from the last block to the complaints | 1.1 | 1.1: `lag` tolerates a pause of 1 s |
| complaints, and votes for the next view | 0.13 | two messages |
| view changes, new view and first proposal, prepare, commit | about 0.4 | five messages, 0.2 s |
| executing the first block, of about 750,000 transfers | **1.2 to 1.8** | none of it need precede the first receipt |

One large block also takes the executor's three stages one after the other, where several blocks overlap them. The dead nodes' verifier duties and backups cost nothing visible: they move while the view still lasts, and the lanes filled at the
offered rate throughout, also when a whole site was lost.

## Options

| option | verdict |
|---|---|
| complain about silence sooner | At most 0.15 s, out of the margin that a pause of 1 s needs. Not built |
| a first cut that covers only a part of the backlog | A hostile successor could omit a held batch (I3) |
| several blocks per cut | It changes the ledger's format |
| **several cuts that voters accept only together** | Chosen |

A successor sends up to 16 proposals at once, each with an equal share of every lane's backlog. A voter accepts none until it holds one that covers the view changes' heights, and finds all up to that one valid.
It then relays them all. So no correct node votes in a view whose opening omits a certified batch, and the correct nodes commit the whole opening without the primary. The relay proves only the last cut. The links to the earlier ones would be about 200 KB per peer (computed), ahead of the votes,
and a node that has the batches needs none.

**What failed.** The first version charged each proposal to the rate limit, which a new view starts empty. With the coalition search's longer intervals that took over 500 ms, and a correct successor was replaced. An opening now takes one token.

## Gain by itself

Real processes on a quiet host, with presigned requests of 10 transfers, three alternating runs each. The builds differ only in the opening's length, and in code for lossy links that these runs do not reach. The nodes were paused, which is as silent as a loss of power.

| | cuts | from the vote to the next receipt, ms | p99, ms | longest wait, ms | generator's lateness, ms |
|---|---|---|---|---|---|
| the master; 4 nodes, 450,000/s | 1 | 1,001; 1,094; 1,064 | 2,499; 2,608; 2,589 | 2,716; 2,816; 2,771 | 15 to 21 |
| | 16 | **304; 327; 322** | 1,779; 1,763; 1,757 | 2,202; 2,242; 2,242 | 3 to 5 |
| its site; 13 nodes, 150,000/s | 1 | 666; 811; 693 | 2,164; 2,309; 2,174 | 2,377; 2,607; 2,444 | 14 to 28 |
| | 16 | **373; 366; 372** | 1,845; 1,832; 1,811 | 2,313; 2,224; 2,241 | 42 to 51 |

The median was the same within 7 ms. On 13 machines, together with other changes, the longest waits were 2.27 s for the master at 450,000/s and 2.31 s for its site at 250,000/s, in one run each.

| simulated longest wait, s | 1 cut | 16 cuts |
|---|---|---|
| a small bank; a stall in the cooldown at 80% of the capacity | 5.4 | 3.9 |
| the same at 150% | 6.2 | 4.5 |
| the same, if the primary orders a twentieth | 8.9 | 5.5 |
| the written trial of one hostile primary that drops requests, fills its lane and stalls | 5.5 | 4.7 |
| that of four | 7.05 | 6.2 |

**What stands in the way** of the last 0.35 s is the banks whose entry node was lost: on 13 machines the others waited 1.9 s. Four hostile primaries still exceed 5 s, since [the promises to correct nodes add up to 6.05 s](watchdog-cooldown-gaps.md#a-wait-of-5-s-under-four-hostile-primaries).
The search was not run again, and a hostile successor can still propose the backlog as one cut.

## Acks during a stall

They fell to a quarter of the executor's speed, to keep the next block small. That also [held correct lanes back](bugs/stall-limits-correct-lanes.md). With the opening, simulated:

| share of the executor's speed | requests that wait for two hostile primaries, four seeds | longest wait there, s | small banks after a stall at 150%, s |
|---|---|---|---|
| a quarter | 4 to 12 or more | 6.0 to 6.2 | 4.5 |
| **half** | 0 | 6.4 to 6.7 | 4.7 |
| all | 0 | 6.6 to 6.9 | 4.8 |
| twice, as without a stall | 0 | 7.2 to 7.4 | 5.7 |

Before the opening that wait was 8.3 to 9.3 s.

## A hostile primary beside a slowed node (open)

`key_change_of_a_hostile_primary_after_a_slowdown_delays_no_bank_by_5_s` waits 5.3 s. One correct node complains 1.1 s after the other, and with the hostile node silent the replacement needs both.
It takes its own slow processor for congested links, and allows the primary two such rounds. It cannot tell the two apart, and on congested links P4 needs that allowance.
