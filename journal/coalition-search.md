# A coalition that signs its own messages, and a search over its moves

## Problem

100,000 seeds passed on a core that at most f nodes could halt for good in a second. Every adversary filtered a correct
core, so none could sign a message that a correct node would not. And liveness was checked only after healing, with 60 s
to spare, so a primary that held banks for 50 s passed.

## How the members coordinate

| option | verdict |
|---|---|
| one shared state behind a lock | the simplest, but the testbed has one process per node |
| a side channel between the members | a second network to build and to keep in step with the simulator's |
| **every member holds every key, and copies the master votes of the member that leads** | chosen |

A certificate is checked by its signatures, so the leader alone can complete one with votes that were never sent. Only
what must come over a member's own connection (its statements, announcements and complaints) needs that member, and
those follow from the strategy or from the leader's last statement. The price is one network delay on a vote.

The member's core keeps running, for its lane, the backups and the ledger. It never sees what the coalition has signed
under its key, since it would denounce itself. It follows the master by fetching commit certificates.

## The attacks on the old core

The core is that of `96ac404`. The simulator has 13 nodes, the reference network and 104 requests/s (`attack NAME
--checks none`). The real runs have 13 processes at 400 requests/s for 20 s, on a host whose 32 cores were
oversubscribed, so their times are too long by an unknown amount. Each figure is one run.

| attack | simulator: longest wait | first check that fails, and when | real processes |
|---|---|---|---|
| `stack_renewals` | halted for the remaining 29.8 s | `Depth`, 0.35 s | halted; no node votes |
| `split_view` | 52 s and growing; never replaced | `OneChain`, 1.7 s | 10.6 s in one run; the split failed in another |
| `flood_blocks` | 11.1 s and growing; never replaced | `Participation`, 0.4 s | 24 s; a debug build was replaced in time |
| `hide_certificates` | 5.0 s every 6 s; never replaced | `OneChain`, 1.75 s | 5.2 s; never replaced |
| `fork_evenly` | 5.4 s; 20.9 s with four in a row | `OneChain`, 1.6 s | 6.0 s; 17.7 s |
| `delay_successors` | 4.6 s; one correct successor replaced | `Depth`, 0.4 s | 17.5 s, and 3.2 s in a debug build; no correct successor replaced |
| `fill_lane` | 5.8 s, with 1,110 refusals | `Wait`, 5.6 s | 14.0 s |

The invariants fail within 2 s, long before a bank's wait would show the attack. That is what makes a search cheap: a
trial needs only the first moves of an attack, and not the timing that would keep it going.

## Wrong guesses

- `split_view` first held one lane as well, so that a fixed core would have a reason to replace it. That got it replaced
  on the old core under `overtake`. The slow commits are reason enough.
- It was then replaced under `request_age`, although the members hid their backup votes. A member's core counts its own
  vote, formed backup certificates with it, and served them. Hiding a vote means hiding those too.
- A primary first asked for a renewal, and handed over to a hostile successor only after 400 ms. By then the other nodes
  had fetched and committed the burst, so the fixed core never saw two new-view messages, and the attack tested nothing.
  A test that names the expected proof showed it.
- The first bound on memory, ten windows of proposals, failed 10 of 400 seeds. Nine had just restarted and held their
  whole journal until the next commit. One had a slow disk, and kept the proposals of 64 unlogged blocks. Both are
  bounded, and the check now names them.
- `OneChain` first compared accepted tips. The search broke it with a proposal dated 4.95 s back, which one node accepts
  and the others find stale. That node's watchdog does not count such a proposal, so it is no veto. The check now starts
  from counted proposals.
- The simulated bank tried one more node every 500 ms, while the client reaches f+1 nodes within 800 ms. Three members
  that dropped requests thus added 1.5 s. The bank now spreads as the client does.
- The search first stopped at any wait over the bound, and so could not say how long a wait it could reach. It now stops
  only at an invariant.

## The search

Half of each generation is random, and half mutates one of the six best trials under one of three objectives. The longest
wait alone would only ever improve strategies with several hostile primaries in a row, so the second objective is the
wait as a share of its bound.

Windows cannot shrink without limit, because a window must hold 5 s of proposals and the watchdog's times are constants.
A quarter keeps a proposal every 40 ms. The longer intervals lengthen every wait, so a result is repeated at production
scale before it is quoted.

## What it found in the fixed core

| finding | wait | outcome |
|---|---|---|
| A member certifies a request in its own lane, so correct nodes queue no copy of the resend. After one hostile term its successor covers the backlog with a new epoch, which abandons the batch, and the request waits out a second term. | 8.3 s at 13 nodes | fixed (`hostile-master.md`); the same trial then waits 4.7 s |
| The same with one primary, which holds the batch for just over the cooldown's margin. | 4.8 s | fixed; 4.0 s |
| Members drop requests as entry nodes, and the primary stalls afterwards. | 4.5 s, against a bound of 4.2 s | open |

Nobody had listed the first. `hide_tip` was written to hide a certificate, and the search used only its side effect, the
new epoch. It reached 7.7 s within 73 trials at 13 nodes.

The number of trials to a planted bug varies widely with small changes to the code: 58 and 182 for the stacked windows,
472 and 602 for the two new-view messages, 243, 1,874 and 95 for the discarded certificate, and 184 and 302 for the fork.
The objectives give no gradient towards an invariant, so those are mostly found by the random half.

## The scenario files at a small load

13 processes at 400 requests/s, on 32 cores at a load average of 50 to 100. Seven of the eight files met their limits,
with waits of 1.0 to 2.6 s. Two of those had first failed with a correct master replaced, in runs whose latency was about
1 s or more before the attack began. `keep-full-lanes` failed both of its runs, with 17.0 and 15.9 s, and in the second the
correct master resigned. The nodes had under 6 cores in all, so these runs cannot separate the attack from the host.
