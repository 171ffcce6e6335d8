# Review of the ways into the core, and of recovery

The review read block sync, replies, execution, probes, restore, floors, clocks, locks with revoked keys and
the peer links. Each reproduced case failed before its fix. Tests are in `crates/dimora-sim/tests/sim/`.

| suspicion | test | control | result |
|---|---|---|---|
| A commit certificate is checked before the node executes the revocation of one of its keys | `commit_certificate_stops_counting_when_one_of_its_keys_is_revoked` | no revocation: the node replies | Real: it replied. Fixed |
| A lock that a revoked key has forged becomes a correct node's own | `lock_that_a_revoked_key_has_forged_does_not_stop_the_view_changes` | no forged lock | Real: the retention check found a lock that one correct node held. Fixed |
| A voter lacks the proposals between its lock and a base with a revoked key | `voter_that_lacks_the_ancestors_of_a_base_with_a_revoked_key_obtains_them` | no revocation | Real: 4 nodes, one hostile, no commit in 30 s. Fixed |
| Damage in the log's last commit after a crash cuts a sent vote | `flipped_bits_in_the_last_commits_of_crashed_nodes_heal` | the older test with flips elsewhere | Real: a node reported lost data. Fixed |
| After such damage a node contradicts an ack, or acks what it lacks | `ack_of_a_lost_last_commit_binds_the_node_and_waits_for_the_batch` | the same batch again: it is written and acked | Real. Fixed |
| Each view without a commit adds a window of proposals | `views_without_a_commit_add_one_proposal_each_once_four_windows_are_stored` (unit test) | the first four views | Real: 3,072 after six views, now 2,050 |
| One fast clock beside f hostile claims stalls the ledger | `fast_clock_beside_f_hostile_claims_is_named_and_stalls_the_ledger_until_it_is_set` | the claims alone | Real, with f+1 faults. Kept as a limit |
| A master lock above a forged lane root marks that root as proven | none | | By argument: the lock's tip is certified, so within its epoch the forged branch gets no quorum |

## A commit certificate that a revocation overtakes

f hostile nodes, a revoked key and f correct nodes that are locked on a proposal make 2f+1 commit votes. A view
change can still abandon that proposal. A node that is behind accepts the certificate under its old keys,
executes the revocation on the way up, and replies for the proposal. With f hostile replies that is a receipt.

Checking only the highest certificate again was the first idea. It misses a forged one below a genuine one whose
ancestors have not arrived. So a key change discards the agreement of every unexecuted block, and the highest
certificate restores it through the hash chain.

## Why a base with a revoked key is safe

Let P be committed in view v, so that a set L of f+1 correct nodes is locked on P or a descendant. Claim: each
certificate under unrevoked keys that ranks at least as high as P extends P. In view v there is one certified
chain. In a later view the certificate has a preparer in L, which accepted a base. The 2f+1 view changes include one
from L, so the base ranks at least as high as P. If the base holds no revoked key, induction applies. Otherwise it
lies on one chain with that node's highest certificate, which extends P. Views never fall along a chain, so
an element of it that ranks at least as high as P extends P too. This is an argument, and no model checks it.

It needs own locks to be genuine, and so does progress: a node that claims a forged lock can join no quorum on
another branch. Hence such a base is never adopted as a lock.

Still open: if the lock of view v+1 holds the revoked key, and other nodes hold a hidden lock of view v on a
branch that view v+1 left, they refuse the base. That takes hostile primaries in both views, and a commit
certificate for the revocation that they withhold until then. The [second review](review-trust-2.md)
reproduced it, and narrowed it.

## The last commit

| option | why not |
|---|---|
| Correct single bits with the CRC | It covers one kind of damage |
| Write a marker after each sync | It costs a write per commit, and a power loss drops it |
| Keep the journal's commit as if it were whole | After a power loss on all nodes, acks that were never sent could certify a hostile owner's batch that no correct node holds |
| Raise the ack floor | f+1 such nodes would block the lane until its next epoch |

So the statement binds the node and is not shown. Before, a node also never wrote an acked batch that it had
fetched again after damage, and acked its children all the same.

Of 400 seeds that flip a bit in the last commit of f+1 to f+3 killed nodes, all made progress again, and 399 passed the
audit of the stores. In the other, all four nodes had lost the same block, so no good copy was left.

## The fast clock

A voter that agrees with 2f clocks could ignore the attested time, which would end the stall. Then f slow clocks
and f hostile nodes could settle a transfer after its expiry, and with 4 nodes that is one of each. A stall that
names its cause and ends when the clock is set was preferred.
