# Second review of the ways into the core

It started from what the [first review](review-trust.md) left open. Tests are in `crates/dimora-sim/tests/sim/`,
and those marked (node) run real nodes. The failures were seen with the fix taken out.

| suspicion | test | control | result |
|---|---|---|---|
| A node with forged blocks is an (f+1)-th witness | `forged_log_beside_f_hostile_claims_stops_no_voter` | the hostile claim alone | Real: every correct node became `catching_up`, and nothing committed. Fixed |
| A forged log of over 192 blocks is not noticed | `node_with_a_long_forged_log_halts_at_the_next_commit`, `node_with_a_long_forged_log_halts_and_names_the_fork` (node) | the true log | Real: the node stayed `voting`. Fixed |
| A forged block far ahead keeps a node from voting until a restart | `forged_block_far_ahead_is_ignored` | a near one halts the node | Real. Fixed |
| History is served on a status that predates a key change | `history_is_not_served_on_a_status_that_predates_the_execution` (node, with a scripted status) | the current status | Real. Fixed |
| Evidence grows the own lane while nothing commits | `evidence_of_views_without_a_commit_stays_within_the_lane_budget` | the same views with commits | Real. Fixed |
| Batches that overtake their parent fill the lane, and the parent is refused for good | `child_that_arrives_first_and_fills_the_lane_does_not_exclude_its_parent` (unit test) | the next child is still refused | Real. Fixed. It is the likely cause of a dead lane in seed 104209 at 7d8ce53, which was not traced |
| Hidden locks of two views split the nodes at a revocation | `hidden_lock_under_a_retiring_key_does_not_split_the_nodes_at_its_revocation`, and `hidden_vote_...` | no revocation | Real: no commit in 30 s. Narrowed |
| After damage to the last commit, a probe response shows older votes than the node has sent | `probe_response_shows_no_statement_whose_votes_are_outdated` | an orphan without a new vote | Real. Fixed. That a recovering peer then gets too low a floor and votes twice is argued, not run |
| A withheld ack lets a node contradict itself, or certify a batch that it lacks | none | | Refuted by reading: every vote is checked against the binding ack, and the shown one was in a whole commit |
| A batch that its owner sent but did not ack is lost with the last commit | none | | Harmless by reading: L1 needs nothing of the owner, and the fork starts an epoch |

## Serving forged blocks

The first plan was to serve only up to `agreed_height`. It deadlocks: no commit certificate is stored, so after
a restart of all nodes that height is 0, and a quorum may need nodes that lack blocks. Storing one would not help a
node that was restored from a backup.

The served bytes turned out to be harmless, since a hostile node can send them itself. The harm was in the
announcement: "f+1 peers are two windows ahead" assumed that a correct peer's height is true. Each rule that counts
f+1 peers was checked for that. The rule version cannot be forged beyond what the node knows, and the other
heights only prompt fetches or enter the status.

Halting on heights alone, when a commit certificate is far below the log's end, would let a hostile node stop a
restarted one with an old certificate. So the node reads that block and compares its digest, at most once a second.

## Seed 980

At 25577e0 four hostile primaries in a row equivocated, and nothing committed. Node 1 sealed evidence of 1,490,
26,813, 27,431 and 27,091 bytes into a lane with a budget of 10 KiB. The bound was right: a view can end without a
commit, so the default budget is passed too, only later. The owner now seals no more than its peers would store, and
the queue behind it has a limit. With that change alone, the seed passes on that commit.

## Hidden locks

The first two versions of the test passed on the old code. The nodes with the first lock fetched the new-view
message and formed the second lock again without the key, so the view has to end before that.

| option | why not |
|---|---|
| Accept a base with a revoked key if its view is later than the own lock's | f nodes that are not locked on a commit accept a forged base, prepare on it, and so give the next forged base a later view |
| Accept it if f+1 view changes claim its rank | A rank names no digest, and f or fewer holders of the later lock still block the earlier one |
| Keep the key out of locks from its replacement on | Chosen. The key is still sound then, so older locks remain valid bases |

A hostile node could also send statements under its retiring key over its new connection, and correct nodes then
formed such locks themselves. What remains needs nodes that have not executed the replacement when the revocation
is ordered. They would have to lag through the operators' whole procedure. The [third review](review-trust-3.md) ran that case.
