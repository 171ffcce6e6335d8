# Account entries and evidence from the peers

**Problem.** A snapshot has no account history, and a node derives it by executing the log from block 1. Once all nodes had pruned that block, a node that was moved or joined by a snapshot
fetched the blocks that the retention rule keeps, but never their entries. `status --history` failed for good, and each such move left one node fewer that could answer a statement.

| option | verdict |
|---|---|
| execute the retained blocks from an older checkpoint | No node keeps one, and its id log has expired |
| derive the entries from the blocks and their outcomes | The balances and the expiries need the state |
| take one peer's chunks, and check them against the running hash, as a restore does | Each entry must be read from the log: a billion random reads for 100 GB. It cannot prove a chunk that starts in a pruned block, so every quiet account would lack its recent entries |
| **take the chunks that f+1 peers send identically** | Chosen. Correct nodes encode an account's entries as the same bytes, 7 per entry. The same rule serves the evidence |

The node visits each account from its newest chunk back, asks all peers for up to 256 chunks, and stops at the first entry from before its oldest block. If f+1 peers lack a chunk, each names the
last block that its absent entries can be in. The (f+1)-th least of those is a true bound, and becomes the node's record of what it has lost. So a hostile peer can neither plant an entry nor make a hole look pruned.
It runs unless f+1 peers claim block 1, and also after damage to the history, which no pruning cluster could repair before.

**Rate, computed.** 16,384 entries per round trip, which is 200,000/s at 80 ms, or 80 minutes for the billion entries of 100 GB of log. It was not measured on a large ledger.

**Left.** The headers and the outcomes of the skipped blocks still need block 1. With fewer than f+1 peers that hold an entry, the node goes without it.

## The review against T1 and T3

A model that wrote none of it read it. Copies of copies are sound: of f+1 equal answers one is a correct node's, which has derived it or taken it by the same rule. But a wrong chunk stays for good, and with f hostile nodes its
holder passes it to banks and to every node that joins later. So each way to a single wrong chunk counts.

| finding | fix | test |
|---|---|---|
| A node that had missed a key's replacement counted the thief as a peer. Snapshots needed confirmed keys, and the history did not | A pass runs only while 2f peers confirm the keys, and ends with the lease | `history_is_not_taken_while_the_keys_are_unconfirmed` |
| A node that has missed a revocation can execute an abandoned proposal. It refused those entries to banks, and sent them to peers | A response waits until agreement covers the log | `history_is_served_only_once_agreement_covers_the_log` |
| Damage during a pass, in blocks that the earlier loss covered, did not raise the bound. The pass then lowered it, and the hole counted as pruned | Losses are counted, and a pass lowers the bound only if there was none | `loss_during_a_fetch_of_the_history_stays_recorded` |
| A server could read a hole, and then the bound that its own pass had just lowered | It reports the greater of the bounds before and after the read | none: it needs two threads within one call |
| A merge that had dropped entries recorded that loss again after every pass, until a restart | The record is reset once no merge runs | none |
| One peer's false claim of an old block stopped the fetch | The claim of f+1 peers counts, and a pass waits for older blocks only while they arrive | `false_claim_of_block_1_does_not_keep_the_history_from_a_node` |

The first two were found by reading, and their tests drive the fetcher and the server, not a cluster with a thief.

**What remains.** f hostile nodes and a stolen key that still counts, which exceeds the fault model, can plant entries in a node that fetches at that time. `verify ledger` finds those whose chunk is in the log. A false claim
of block 1 still keeps the node asking for it, since it looks like a correct peer that is slow (`false_claim_of_block_1_does_not_keep_a_node_waiting_for_it`).

## The older blocks, beside a slow peer

A repair stayed with the first peer that answered within the timeouts, so a hostile one could take 2 s per block.

| option | verdict |
|---|---|
| every request goes to the peer that was waited for least, as in the catch-up | Each segment would then have blocks from a hostile peer, and a forged one is found only at the segment's end, without a culprit |
| a deadline for the whole segment that doubles when all peers miss it | On a slow link it wastes about 24 times the segment's duration (computed) |
| **measure each peer for 2 s, and move to an unmeasured one or one that is twice as fast** | Chosen. After a forgery the move restarts the segment, so that one peer supplies all of it |

A slow peer now costs 2 s and one response per ten minutes. A pruning node's rebuild from block 1 does not move, because one forged block restarts it.

## An expired snapshot

The node waited 20 s for a generation that f+1 peers lacked, and fetched no block meanwhile. It now asks for a later snapshot as soon as every peer has lacked it or is silent. If a hostile peer
prolongs that by a slow download, the 20 s remain, but a node with blocks fetches further ones during them. The newest generation is exempt, since peers write it only with their next checkpoint.

Seed 602421 has an id window of seconds, so every snapshot expired, and its empty node never fetched a block. The second expiry now ends the attempt, and the node fetches blocks for 10 s.
