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

## A second reading: epochs, renewal, resends and the id log

Another language model, which had written none of it, read what changed after `bc3c69b`: lane epochs,
view renewal, W5, the two kinds of group commit, resends, the choice of verifiers, admission, the
client's dispatch, the id log, and the compaction of segments. It found no way to lose, double or
reorder a transfer. It did not read the gateway, the CLI or the testbed.

### Faults that are fixed

Each test failed before its fix, in the simulator. 8 and 10 have one cause: a higher tip was taken
for a descendant, which is false across epochs.

| # | execution | consequence | fix | test |
|---|---|---|---|---|
| 8 | Hostile owners withhold their batches from different correct nodes, end an epoch every 10 batches, and understate their block heights. A node that was one epoch behind fetched only what its next block lacked. | It delivered one block per round trip. No f+1 peers seemed ahead, so it fetched no ranges, and the watchdog does not judge delivery. With 2 hostile nodes of 7, waits passed 5 s (L3). | It fetches from the last committed tip of each epoch. The longest wait is 0.41 s. | `lane_isolation::batches_withheld…` |
| 9 | A verifier is slow, and the others certify without it. | Every batch of its lanes stayed in its queue: 469 KB after 20 s, under a budget of 32 KiB per lane. An owner that abandons epochs can do the same to any verifier. | A lane has at most its byte budget in the queue. | `lane_isolation::slow_verifier…` |
| 10 | A power loss takes the certificate of a proposed tip, and the hostile owner then starts an epoch. The primary took the origin, which is higher, for proof of that tip. | It did not renew its view, and was replaced although correct (P4). | The proof must be of the tip's own epoch, for every unprepared proposal. | `lost_certificates::master_stays_although_the_lane…` |

The first fix for 10 checked only the last proposal. The primary had already proposed the origin on
top of the unprovable tip, so the test still failed.

### Findings that stay

`docs/guarantees.md` states each. The figures of 12 and 13 are from one simulator run each, with
scripted behaviours that are not in the repository.

| # | finding | evidence | why it is not fixed |
|---|---|---|---|
| 11 | One transfer with a distant `created_at` keeps its whole generation of the id log. | `deduplication::a_submission_from_the_future_retains…` | The record must stay, or a replay pays twice. A generation of its own would let a bank create a file per transfer. Copying such records forward needs a second page sequence or a read of 256 MiB within a block. |
| 12 | While hostile lanes keep 512 checks outstanding, nobody substitutes for a verifier that withholds its work (L3). | 13 nodes, of which 4 verify nothing. The flood's checks never finish, which stands for a saturated verifier. The longest wait was 1.27 s, and 0.42 s without the flood. | Leaving the f busiest lanes out of the count would close it. That also adds verifiers under a skewed honest overload, which was not measured. |
| 13 | One correct node's vote for the next view also counts for every rotation of the current one, so f nodes can renew a correct master's view at will. | 4 nodes: 15 renewals in 30 s, no replacement, and a longest wait of 0.78 s. | The same nodes could replace the master, and the delay counts as lag. Counting only votes for that very view could strand a recovering node whose floor rests on a later vote. |

### Suspicions that proved wrong

| suspicion | why it holds |
|---|---|
| a commit that writes only blocks releases a vote | it sends nothing, and a block that depends on the node's own statement is written after that statement's commit has ended |
| a crash leaves a block on disk without its lock | that is the state after any block fetch, and the locks of the commit quorum were durable before their votes left |
| a cut skips an origin | no batch above an origin is acked until the origin is committed |
| a hostile node re-signs a request, so that the resend waits for a worthless copy | the digest covers the public key, and a certified copy has a valid signature |
| the tally's flag misses a certificate | a vote is counted only in `record` and `resolve_pending`, which both set it |
| an old record outlives a newer one whose generation has expired | a key's `retain_until` never falls |
| lookups prepared for the next block miss a new run | the preparation holds the list of runs, so any change copies the list, and the pointers then differ |
| a forged id index in a snapshot hides a key | backup and restore both drop the index, and the pages are checked against the state hash |
| a compacted batch has no signature, so a peer refuses it | a peer needs none once the batch is certified, and blocks are served from the highest down |

### Libraries

The versions of rustls, ed25519-zebra and curve25519-dalek, and the code that calls them, had not changed.

| library | assumption | finding |
|---|---|---|
| foldhash 0.2.0 | a peer cannot fill one bucket | It resists only an attacker who cannot study the running process. Its keys are SHA-256 digests, except the segment's senders, of which there are at most 65,536. No output depends on a table's order. |
| siphasher 1.0.6 | a bank cannot choose colliding ids | the key is 128 random bits, and a new index gets a new one |
| sha2 0.11.3 | `compress256` with our own padding is SHA-256 | it is the raw compression function, and a test compares both paths at every length up to 189 |
| fsync and rename | a checkpoint's files are durable before its name | each is synced, renamed, and its directory synced. Appended pages use `fdatasync`, which covers the size. |

## A third reading: certificates, the start's probe and receipts

A model that wrote none of the code read the consensus crate, the certificate and receipt types, the
ledger, storage's recovery and id index, and the receipt path of the node and the client, at `4caecc0`.
It found no way to lose, double or reorder a transfer with at most f faults. It did not read the watchdog.

### Faults that are fixed

Each test failed before its fix.

| # | execution | consequence | fix | test |
|---|---|---|---|---|
| 14 | A hostile owner has 5 correct nodes ack batches 1 and 2, and one of them with the other 4 ack batch 3, and keeps the certificates. The primary gets that of 1 and proposes it. It then gets that of 3, without links, and the epoch ends, so nobody fetches the batches between. | A lane kept only its highest certificate, so the primary could not prove its proposal, and did not renew its view. With 4 hostile nodes of 13 and no other fault, **two correct masters were replaced 4.2 s apart** (P4). The longest wait was 3.7 s. | A primary keeps the certificate of each tip that it has proposed. 8 seeds had two replacements each, and now have none. | `unlinked_certificates` |
| 15 | A peer shows a node its lost statement. All nodes lose power while the node waits for the last answers. | The loss was not yet journaled, and the peers forgot the statement, so the node took its old disk for current. | The loss is journaled when it is shown. | `unconfirmed_start::loss_that…` |
| 16 | A block arrives before the core's first poll, and so shares a group commit with `UnconfirmedStart`. | The log is written first, so a crash could keep the block without the record. The test shows the shared commit, not the crash. | The constructor starts the first group commit. | `unconfirmed_start::no_fetched_block…` |
| 17 | A block mixes reads with batches, or holds many resolutions in one request. | The checkpoint counter took the greater of transfers and requests, so the replay after a crash was longer than configured. | It counts every operation. | `execution::every_operation…` |

Finding 11 is closed ([id-log.md](id-log.md)).

The first scripts for 14 replaced nobody. The attack worked once the acks of batch 3 were timed to arrive
together, within the 50 ms after which nodes forward certificates to the primary. Fetching the ended epoch's
batches was rejected on paper: hostile peers can delay each fetch by f retries, which counts as lag.

### Findings that stay

| # | finding | evidence |
|---|---|---|
| 18 | Hostile peers that serve each range of blocks just within its timeout of 400 ms are never avoided. | One simulator run per case, with a script that is not in the repository. A node that had been down for 20 s caught up within 2 s, and in 14 to 18 s with 4 such peers. Larger blocks shorten the ranges, so it may then not catch up while the cluster advances; that was not run. Fixed since: see [repair.md](repair.md). |
| 19 | A restart measures the node's own lane from its last block and its last ack. Own batches of an epoch whose origin is not yet delivered, and above that ack, are not counted. | An intact disk was taken for an old one, which cost a recovery. It takes an owner whose ack is held back by more than a lane budget of unexecuted batches. Fixed since: every own batch on the disk counts. `restart_before_the_origin_is_delivered_reports_no_loss` fails without the change. |

### Libraries

`Cargo.lock`, the transport and the signature checks had not changed since the second reading. The indexes use no library.

| library | assumption | finding |
|---|---|---|
| rustls 0.23.49 | a server without ALPN names accepts a client that offers one | it refuses only if its own list is not empty |
| rustls 0.23.49 | `verify_tls13_signature_with_raw_key` proves the presented key | it refuses schemes outside TLS 1.3, and verifies under the key that it is given |
| tokio-rustls | a written frame is sent | only after a flush, which `FrameWriter::flush` ends with |
| the disk | a torn append leaves the earlier bytes of its sector intact | Assumed by the simulated disk's model, and not tested on a device. Otherwise a power loss can damage a synced commit. |

## Fetches of uncertified batches

A reading of the fetch preemption found three older faults. Each test is in the simulator, at 4 nodes, and fails
without its fix.

| fault | test | fix |
|---|---|---|
| A fetch named the peer's ack, and an answer descends from there for at most 8 MB. A node that lacked more of an uncertified lane got the same batches every time. With f nodes down, that correct lane was still stalled after 30 s. | `uncertified_gap_larger_than_one_answer_is_repaired` | A fetch names the highest batch that the node lacks. |
| A node on a fork fetched the other branch every 100 ms, although it had stored it: 29 copies in 3 s. | `stored_batch_of_another_branch_is_not_fetched_again` | the same |
| An owner sent two peers batches with invalid signatures, once. The third fetched and discarded them at 32 MB/s, which is both peers' whole fetch budget. | `unusable_batches_are_fetched_again_only_within_a_budget` | Discarded bytes are charged per lane and relay. The owner, and fetches of certified batches, are exempt. |

Three other fixes for the last one were rejected on paper. Checking the signature before relaying leaves the batches
that are discarded because their height is taken. A back-off that ends when the lane advances can be reset by the
owner with empty batches. Asking only the owner gives up repair around a broken link.
