# An independent reading of the protocol

## Method

The reader was a language model that had written none of the code. This is not a human audit and
not a proof. It read the consensus crate, the certificate, view-change and receipt types, the
client's verification and storage's recovery against `docs/protocol.md`, and looked for executions
in which 4 hostile nodes of 13 and one slow or restarting correct node break a promise. It did not
read the ledger's execution, the indexes or the node's pipeline.

## Faults

Each test failed before its fix. The tests show the faulty step, not the whole attack. Random seeds
had found none of these: the simulator counts a node that has lost data as one of the f faults, and
its adversaries do not coordinate.

| # | execution | consequence | fix | test |
|---|---|---|---|---|
| 1 | A node loses its disk. Hostile nodes hold its last batch A and its ack, and relay A to 4 correct nodes while it signs and acks B at that height. Its own lane had no ack floor. | A and B are both certified. A cut names A, a later one a child of B, and every node halts. | The owner does not ack its lane until the others alone have certified a new batch. | replaced by `lane_epochs` |
| 2 | All nodes restart, one with an empty disk. Lane certificates are not journaled, so the answers held none. | The floors were 32 with forgotten acks at 294, so a hostile owner could collect two acks at one height. Then as in 1. | Floors start from the cut of the highest master lock. | `rejoining::ack_floors_cover…` |
| 3 | Hostile peers withdraw and renew a claim, which clears their back-off, and relay an accomplice's batch, which clears their count of unanswered fetches. | They attract every fetch: no truthful peer was asked in 10 s. If they also withhold acks, one lost batch stops a correct lane for good. | The peer that has been due longest is asked too. | `repair_timer::tests` |
| 4 | A hostile owner gets a node to ack a 24 MiB branch, certifies another batch, and repeats. The core dropped the dead branch, and the log's appender kept it until the cut passed its height. | Up to 256 branches, or 6 GiB per lane (computed), in memory and at every start, and the segment is never sealed. | The appender drops branches that conflict with the cut. | `forks::dead_branches…` |
| 5 | A stolen node key signs a statement with the greatest sequence number. | Peers ignored the node for good, even under a new key. | A statement under a former key gives way to any other, and its number is not resumed. | `key_change` (the peers' side only) |
| 6 | One correct reply and 4 hostile ones form a block certificate, which reaches 5 correct nodes before the commit does. They then sent no reply. | The other 4 had no receipts for that block, and their banks had to resend. | Only a node that is fetching ranges omits replies. | `rejoining::node_replies…` |
| 7 | During a short pause of a correct primary, hostile nodes complain to one correct node alone. It votes, and they add their votes a minute later. | The view ended without a cooldown, so the next pause could break P4. | The cooldown no longer requires a recent complaint. | `rules::a_view_that_ends_long_after…` |

The first fix for 1 stalled lanes in two seeds. In seed 171 the owner's new batch was lost, and
nobody fetched it, because fetches follow acks; the owner now repeats it. In seed 66197 the lane
forked, and only the owner's unsafe ack had completed the quorum; the owner now waits until 2f+1
peers are at its tip. A floor at a height, as in the other lanes, was rejected on paper: it costs
512 batches instead of one. After the fixes 5,000 seeds passed.

The price of 1 is that the lane needs 2f+1 *other* nodes for about one second longer than the rest
of a recovery does. The price of 7 is a needless cooldown at a node that complained once, hours
before a handover.

## What the reading left open

The reading left six weaknesses. Each fix has a test that fails without it.

| weakness | outcome |
|---|---|
| A forked lane could stop for good. | Closed by epochs, which also replaced the fix for fault 1 (`lane-epochs.md`). |
| The instance floor used the highest-ranking lock, and a hostile primary may pick a base of lower rank and greater height. | Closed. The floor's height now waits for a lock of the floor's own view. |
| The lane floor was too low if the master stalled for a window of batches and every holder of the newer certificates restarted. | Closed. Acks are bounded by the committed cut, which locks do preserve. Floors from the peers' acks were rejected: f false answers could raise one for ever. |
| A hostile lane could put 64 blocks of 24 MiB in the executor's queue, and stop admission. Heartbeats could be requested for ever. | Acks wait for execution, and heartbeats have a budget per peer. A fixed byte rate was rejected: it must exceed the busiest correct lane, and would then still let a hostile one write terabytes a day. |
| Certificates could be padded with links. | Unused links are refused. That gains less than it seemed to: a hostile signer can make its padding "used" by voting for the end of it. |
| A restart forgot a pending cooldown. | Closed. One journal record per change, written before the complaint is sent. |

`docs/guarantees.md` lists what stays. One wrong clock and 4 hostile nodes can also move ledger time forward
for good; a wrong clock counts as a fault.

## Suspicions that proved wrong

| suspicion | why it holds |
|---|---|
| `is_certified` accepts any digest at a delivered height | a proposal that uses this conflicts with a block, and can never be committed |
| two new-view messages with different bases | the first certificates of both branches would share a correct voter, and a restart keeps the first base |
| a restarted primary signs a second proposal for a slot | it proposes only on a chain that contains its last vote |
| a certificate exposes a vote that is not yet durable | certificates and blocks leave with the next group commit |
| `expect("the chain is in the store")` is reachable | only heights up to the root are evicted or replaced, and a dead branch is cleared with the chain |
| a hostile vote gives the master a rotation, or skips views | the (f+1)-th highest vote lies between correct ones, and the rotation is dropped |
| a replay yields a receipt that contradicts the first | a duplicate returns the first outcome, and the outcomes that are not recorded are `unknown` |
| the client's cache accepts unchecked signatures | on a hit it returns the cached certificate |
| one node counts twice for a history page | a node that has answered is not asked again |

## Libraries

| library | assumption | finding |
|---|---|---|
| ed25519-zebra 5.0.1, curve25519-dalek 5.1.1 | our batch check agrees with the single one | both require a canonical s, decompress without a canonicity check, hash the bytes as sent and multiply by the cofactor |
| rand 0.10.5 | batch coefficients are unpredictable | ChaCha12, reseeded from the system every 64 kB, but not when a memory snapshot is restored |
| rustls 0.23.49 | a client must prove its key | `client_auth_mandatory` defaults to true, and the acceptor checks again |
| borsh 1.9.0 | no trailing bytes, no allocation from a length prefix | `from_slice` refuses them; a vector preallocates at most 4 KiB; `bool` is strict |
| fsync (from Linux's known behaviour, not tested here) | what a restart reads and syncs is durable | not after a *failed* sync, when the pages are marked clean. A later loss is reported as damage or found by the probe, so it takes the recovery path |
