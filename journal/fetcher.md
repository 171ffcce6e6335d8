# One fetcher

## Problem

An answer to a fetch was a stream of ordinary messages, so a node could not tell a late one from a lost one.
[repair.md](repair.md) records the end markers, reservations and discard budgets that followed from that, in four schedulers.

## Decision

Each fetch has an id and exactly one response of bounded size. `docs/protocol.md` has the rules. The repair of a log
segment uses the same fetcher at the lowest priority. At first it still selected its peer and had its own time budget, because only
storage can tell whose blocks fit the segment.

| option for the segment repair | verdict |
|---|---|
| the repair orders and times the peers | a second scheduler: a stopped peer cost 2 s, and after a failure the order was shuffled at random |
| the core checks the blocks | rejected on paper: it would need the log's neighbouring blocks, and a second copy of `admit_block`'s walk |
| **the fetcher selects among the peers that the repair has not excluded** | a silent peer costs one measured timeout. The repair keeps one deadline of 15 s per request, for a node without a quorum |

A wrong parent shows one block late, so a failed attempt excludes the suppliers of the last two proposals. That can exclude a correct peer beside each hostile
one, and the next pass of the scrub starts without exclusions.

## Refetches on a fork

A node that holds one branch of a lane, and gets no certificate, fetched the other branch from the fork point each time that branch grew: 1, 3, 6, 10, 15, 21
batches in all. A fetch ended only at a *certified* batch that the node held, and the repeats did not count as discarded bytes, so no rate limited them.
A test saw it by accident, through the simulator's repeated probes, and stopped seeing it when those were removed.

Ending each fetch at any stored batch is wrong twice. For a certified gap, a hostile owner could fill every height with another branch and get one batch per round
trip. After an unnoticed rollback, two stale batches in a row would never be replaced. So stored batches end only a fetch of uncertified ones, and only while the
height that it starts from is empty.

## Review

A reader who had not written them went through the fetcher, the lane rate and the new-view timeout, for what f hostile nodes can do.

| suspicion | result |
|---|---|
| A fetch with a target of 0 bytes makes the core assemble certificates, and is charged only its overhead of 8 KiB. | **True**: 1,950 assemblies per second and peer, against 4 for responses of 1 MiB (computed). Such a fetch is now invalid. |
| A response nests responses until the decoder's stack overflows. | Refused by the decoder, with a test. |
| A source withdraws its claim before it answers, so that an empty response is no failure. | It still moves behind every source with an open claim, so a gap costs at most f timeouts (by reading). |
| Late responses raise a source's own timeout. | Only up to the (f+1)-th highest latency, with a test. Beside one slow correct peer, all f get that peer's timeout. |
| Owners replay old batches to lengthen the wait before a fetch. | The same bound, and at most 2 s. |
| A successor keeps the new-view timeout from starting. | The correct nodes alone supply 2f+1 view changes to each other, and it starts after 5 s in any case. |
| Hostile voters delay acks until a correct lane's rate is cut. | The limit stays above the (f+1)-th busiest lane and 16,384 operations/s (by reading). One correct lane above both can be slowed. |
