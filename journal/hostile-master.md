# A master that stays, or halts the ledger

## Problem

Scripted coalitions that sign their own messages found seven ways in which at most f nodes kept a master or stopped
the ledger. Random seeds had found none, because their adversaries only filter a correct core. The figures are from
those scripts, at 13 nodes, on commit `96ac404`.

| attack | result | cause |
|---|---|---|
| five renewals, each on a hidden prepare certificate | a permanent halt | each renewal gave a window without a commit, and pruning assumed three windows |
| two new-view messages | nothing settled for 568 s | one node on another base saw a punctual master, and paused its backup votes |
| a flood of empty blocks | all clocks stopped | a starved node fell a window behind and stopped voting |
| a tip that one node accepts and cannot prove | 7.5 s, repeatedly | a lane kept only its highest certificate |
| a fork of equal heights | 20.7 s for four primaries | fetches followed heights |
| a departing master commits a deep chain | two correct successors replaced | they were catching up |
| full hostile lanes | banks refused for 6.5 s | admission looked at the whole executor's backlog |

They are one kind. A replacement needs every correct node, so it is enough to mislead one, or to push one out of voting.
`docs/watchdog.md` therefore lists every such condition. Writing that list found six more holes, which are below.

## One rule for all vetoes: rejected

A proposal could count only once 2f+1 nodes claim to have accepted it. Then f+1 correct nodes have prepared it, and all
follow. But f hostile nodes and one slow correct node are f+1 that do not claim it, and so are the f+1 correct nodes
that a hostile primary leaves out. No threshold separates the two, and the first must not unseat a master. So each
cause of disagreement needs its own end, and `deadline` is the backstop for a cause that was missed.

## Decisions

**No renewal.** The primary resigns instead. The old test for a missing certificate looked at every tip of its
proposals, also those inherited from the base. A predecessor can put a tip there whose certificate the successor never
saw, which cost a renewal before and would now have cost a correct primary. Only tips that the primary added count.
The wait rose from 250 to 500 ms, since a needless resignation costs more than a needless renewal did.

**Depth and rate limit acceptance**, not only votes, or the backlog would count as proposed. The bucket is emptied on
entering the view. Emptying it on the new-view message would make the first proposal wait for a tick.

**A node stops voting at two windows, not one.** With one, a single certificate for a hidden window plus the first
proposal of the next view crosses the limit, and the successor is passed over as unresponsive. Removing the condition
was considered: a node that is hours behind would then keep, and checkpoint, every proposal that it votes for.

**A differing digest is answered, not fetched.** A fetch needs a source, and f false announcements cost f timeouts. The
node that sees the difference sends its own message. A node also compares each certificate with its branch, because
adopting the certificate removes the dead branch from its announcements while its vote stays there.

**A lane keeps all certificates above the committed cut**, in place of three special ones. Keeping them on acceptance
does not work, because a certificate can be superseded before its proposal arrives. The fetch names the tips that it
needs: with a lower bound alone, an owner could fill each answer with certificates that no proposal names.

**The share of execution is a level with feedback.**

| option | verdict, on paper |
|---|---|
| divide half a second of measured throughput by water-filling | when the busy lanes are briefly empty, each gets the whole allowance. A delay that is not caused by load also lowers the throughput, and so the allowance, without end |
| subtract the excess queue | a burst drains while its age grows, so the level falls to that of the quiet lanes |
| **a third less per congested second, a quarter more otherwise, with a minimum** | chosen |

At first the share had no maximum, and only the byte budget bounded a burst. A primary that holds all lanes leaves the executor
idle, so the hostile lanes filled up behind it, and the next block took a second. In the cooldown a bank then waited 4.81 s
(simulated, 13 nodes, one seed). With a maximum of 98,304 operations it waits 4.13 s. A lane of single transfers reaches its
byte budget before that, and a lane of large requests is limited to about 490,000 transfers/s (computed for 0.2 s from ack to execution).

## Holes that the list found

All but the last have a test.

| hole | fix |
|---|---|
| A primary dates a proposal 4.95 s back and sends it to one node. It is stale when the others have fetched it, and that node is a veto. | An unprepared proposal does not count once it is 3 s old. |
| A successor's base covers the backlog, so it had taken over without proposing, and the base was never committed. | Only proposals of the current view count. |
| A hostile lane shows one node a certificate early. That node measures a slow ordering, and its new-view timeout triples it. | The timeout follows the fastest lane that is waiting. |
| Hostile nodes reveal a certificate to f+1 nodes together with a backup's commit, so the time to forward it counted as lag. With four such lanes a node's turn to forward came every 450 ms (computed). | No clock starts within 100 ms of the certificate, and up to f lanes skip the turns. The tests cover the two rules, not the whole attack. |
| Stored complaints inside an endorsed proof passed the check against relayed complaints. | Endorsed proofs are refused from peers. |
| A node that had already voted alone ignored a proof, and may be the only one that holds it. | It spreads the proof. |

Seed 2033 of 3,000 then stalled a correct lane: no peer acked its next batch. Peers stored at most 20 KiB of a lane in that
configuration, and evidence with two new-view messages can be larger. A lane now takes one batch beyond its budget, and the seed passes.

## A wait that spans two primaries

The search found what the list had missed. A successor certifies a request in its own lane, so every resend is answered as already
certified. It covers the backlog with the origin of a new epoch, which abandons the batch. The request is queued only then, and waits
for a second term: 8.3 s (simulated, 13 nodes).

| option | verdict |
|---|---|
| queue a copy when the batch stays uncommitted | every resend during a stall is ordered again, and the wait still adds up |
| queue a copy when the origin is acked | alone, the owner asks for the epoch just before the view changes |
| ack an origin only after the known certificates are committed | alone, the owner gets the origin certified first, hides that, and then shows the batch |
| **the last two together** | an epoch can end only before a certificate has spread, and the copy is then queued at once. The same trial waits 4.67 s |

## Four hostile primaries in a row

Simulated at 13 nodes in the cooldown, one seed each. A late successor shows its first proposal to one node just before the
timeout. That node is a veto until the others have fetched the proposal, and the successor resigns before they commit it.

| change | silent | late successors, worst of 6 timings | silent, with hidden acks and starved nodes |
|---|---|---|---|
| a new-view timeout of 600 ms | 5.84 s | 6.29 s | 6.05 s |
| **500 ms, and the first proposal is relayed with its certificates** | 5.53 s | 5.44 s | 5.73 s |

The two changes were not run apart. The timeout accounts for 0.3 s in every column. The relay also spares the voters of a correct
successor a fetch of hidden certificates, which is the longest delay that hostile nodes can add to it, and so pays for the shorter
timeout. The first primary can still play the late proposal once: 5.66 s.

Under 5 s was not found. The cooldown must tolerate a pause of 3 s, so the first costs 3.5 s, and the first receipt under a correct primary 0.2 s.
That leaves 0.43 s for each of three successors, of which the complaints and votes take 0.1 s.

| idea | why not |
|---|---|
| a new-view timeout of 330 ms | a correct successor needs up to 0.32 s at the peak on real processes |
| a shorter timeout for each further successor | the correct one comes last, and gets the shortest |
| a separate, short timeout for the new-view message | a hostile successor sends that in time |
| a timeout that ends soon after a backup has committed in the new view | hostile nodes can speed up a backup and leave the successor waiting for a slow node |
| the primary of the best backup succeeds | hostile nodes can lead their backups well, and would steer the succession |

## Open

- **Full lanes on a starved host.** With 13 processes on 3.6 cores in all, `keep-full-lanes` had a median wait of 5 s, and the
  correct master resigned. The share measures only the executor and has a minimum, and the hostile lanes also cost signature checks
  and hashing on the same cores. [The rate limit](lane-rate.md) followed from that.
- **Accusers that stayed in `catching_up`.** Four nodes with `accuse` and `throttle` for 150 s never left `voting` in the simulator,
  nor in two real runs of `96ac404` at up to 2,000 requests/s. The likely cause is outside the core: each invalid message costs its
  sender 20 ms of a link budget of 80 ms per second, an accuser sends up to 40 per second, and so its own fetches wait behind them.
  The testbed's `accuse` did not end, so neither did that queue.
