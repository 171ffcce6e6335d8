# Seventh review: offline reads of a forged snapshot, bases on an abandoned branch, and the core's handlers

## Found and fixed

Each test of the table failed before its fix, after any control had passed.

| suspicion | test | control | result |
|---|---|---|---|
| The `ledger` commands with `--data` execute the blocks after a pruned copy's checkpoint unchecked | `offline_reader_refuses_a_forged_request_index_after_the_checkpoint` | the unaltered snapshot | Real: a forged backup gave a false answer, with no key. Execution reads whole batches, so the state hash matched, but an entry is read through the request table. It showed another id, amount and payee |
| The same under rule version 1, whose state covers no entry | `offline_reader_refuses_a_forged_block_after_the_checkpoint` | the unaltered snapshot | Real: a block outside the hash chain gave its entries a false time |
| A base can be a lock that the old era has abandoned | `kept_height_is_below_a_base_on_an_abandoned_branch`, `base_on_an_abandoned_branch_rolls_back_a_cursor` | no such lock; a complete record | Real with fewer than f+1 current disks. The feed reported no rollback, so the bank kept a lost credit and missed the one with its number. The lock's votes are scripted |
| Empty disks repeat an era whose base is genesis | `empty_disks_do_not_repeat_an_era_whose_base_is_genesis` | era 0 | Real: the rule of `--new-ledger` had an exception for that era, and four empty nodes voted. The installation now writes the marker |
| An invalid request has the reason `rolled_back` | `invalid_request_is_not_reported_as_a_rollback` | | Real: a wrong match arm |

The offline reader was a third path beside `verify ledger` and the restore, and had missed two of their fixes. It now uses their `BlockGroups` and `CheckedExecution`.
So it also withholds the entries of rule version 1 until a certificate has proved the checkpoint (`offline_reader_withholds_version_1_entries_after_an_unproved_checkpoint`, not run on the old code).
The first version of the request index's test passed on the old code: a snapshot of six large blocks still starts at block 1. The test now asserts that it does not.

### A cursor above the last certified block

| option | verdict |
|---|---|
| A digest in the cursor | Released cursors have none, and an entry does not name its block's digest |
| No lock in the base of an incomplete record | f+1 correct disks would then lose saved transfers |
| **Count only up to `certified_height`, unless the record is complete** | Chosen. A bank may reverse the entries of a few blocks and get them again, but its books end up right |

A receipt has its block's digest, so its fate was exact already.

## The sixth review

Its seven fixes hold by reading. The third and fourth rows above are siblings of two of them.

| left open | verdict |
|---|---|
| 2f+1 owners install a record again on empty disks | It takes more than f lost disks and their own act, and is now a listed assumption. A late installation cannot count as lost data, since f of the first 2f+1 nodes may be silent |
| A restore ignores `--accept-revoked-keys` | A refusal, and no false answer. The runbook now asks for a source that starts at block 1 |
| A details key's number is used again | It takes a rollback and the payee's loss of its secret file. The payment is right, and its details are reported as unreadable |

## Read, with no new test

| suspicion | result |
|---|---|
| A forged checkpoint of height 0 counts as proved in a restore | No: `decode_snapshot` compares it with the cluster file |
| An unsigned second new-view message frames the primary | No: the handler reports it unchecked, but `vote_on_evidence` verifies it |
| A cut certificate for a tip that is already proven marks false ancestors | No: the digest must be the certified one, and each link is hashed |
| A repeated signer or an unused link passes in a certificate | No: `is_quorum` and `verify_descent` refuse both |
| A recovery response is replayed, or forges the node's own votes | No: the nonce and the signer are checked |
| Hostile responses raise a floor | f of them can keep a node with lost data from voting, since the floor is at least the f-th highest view. That is f+1 faults, and gives no false vote |
| A QUIC peer is read before its key is checked, or grows memory with partial messages | None found: 256 streams, an 8 MiB window and 8 MiB of partial votes |
| Forged parity, replayed tickets or withheld acknowledgements grow memory | None found: 32 datagrams, 8 per ticket and 8,192 packets |
| `verify ledger` calls an uncertified checkpoint proved | No: it needs its block's certificate or a replay to a later one, and is otherwise named as not proved |

The fetch server, the handlers of complaints and replies, and the bank service were not read again.
