# Sixth review: relayed records, cursors without a height, and bases from snapshots

## Found and fixed

Each test failed before its fix, after its control had passed.

| suspicion | test | control | result |
|---|---|---|---|
| A node that relays a record skips the updates before it | `node_that_relays_a_record_cannot_skip_an_update` | the unaltered list | Real, breaks T2 with one hostile node. No signature covered `previous` in the record's receipt, so the client kept a removed operator. The record now names that update |
| A cursor's era is not enough if its last entry is pruned | `cursor_whose_last_entry_is_pruned_continues_in_the_next_era` | no pruning | Real. One dormant account ended the whole feed with `pruned` after any resumption, even with nothing lost |
| The base of a replaced record rolls a cursor back | `replaced_record_with_a_lower_base_rolls_back_no_entry` | only the replacement | Real, a wrong answer that hostile nodes can cause: the bank was told to reverse a credit that the ledger had kept |
| An empty node cannot install a base that was planned from a snapshot | `empty_node_installs_the_base_of_a_snapshot_and_counts_the_kept_entries` | a full backup | Real if the base is above the last certificate, which is the case that locks exist for. The plan's checkpoint now stays at the certified block |
| A camt.053 link gets its page from the next era | `camt053_link_of_an_earlier_era_gets_no_page` | the same link before the resumption | Real, a wrong answer with no hostile node. The link now carries the era |
| A cached details key outlives its rollback | `payment_settles_after_a_rollback_of_the_cached_keys` | the payment before the resumption | Real: the resend got `stale_details_key`, since the cache assumed that no key is ever removed. The read with the highest era and height now wins |

### Is the era enough in a cursor?

It identifies the lost entries, but the search read entries that may be gone: the cursor's last one, and after a rollback the one at half its number.

| option | verdict |
|---|---|
| A height in the cursor | Released cursors have none, and after a rollback the search remains |
| The client takes a pruned entry for a kept one | Wrong for a bank that returns after the nodes have pruned beyond the base |
| Each account's count at the base, in the ledger's state | Exact for ever, but a new rule, with a table per era |
| **The nodes count, and f+1 must agree** | Chosen. A node knows a missing entry to be at or below its last pruned or lost block, and refuses if that does not decide (`count_of_entries_through_a_height_is_exact_or_refused`) |

A restored node can answer before it has rebuilt its history. A bank that stays away until the nodes have pruned the blocks after the base can still get `pruned`.

## A second start from genesis

Four real nodes settled 15 transfers of 1.00, and a backup had 22 blocks. All data directories were removed, and `local start` ran again. The cluster
settled 500.00 in block 2 of a second chain. After another loss of all disks and `local resume --backup`, `verify receipt` called that receipt valid,
and the payee's balance held only the 15.00. `backup_alone_rolls_back_receipts_and_cursors_but_no_command` is the control, without that start.

It takes 2f+1 empty disks, so it is outside the threat model. But a resumption is meant for any number of lost disks, and a service manager can start such nodes.

| option | verdict |
|---|---|
| A marker beside the node's key | The standard layout keeps the key on the data's volume |
| The record bounds the time of the blocks that it keeps | Ledger time can fall, so true receipts would fail. The second ledger would still run |
| An option of `node run` for the first start | It would stay in a unit file |
| **`node init --new-ledger` marks the directory, and any other empty one counts as lost data** | Chosen. The marker is lost with the disk, and the existing recovery does the rest |

The test is `nodes_that_have_all_lost_their_disks_start_no_second_ledger`. The node's start applies the rule, so the simulator's nodes do not.
2f+1 owners who install an era's record again on empty disks can still repeat that era from its base (by reading). That takes their own act, like a second `--new-ledger`.

## Read, with no new test

| suspicion | result |
|---|---|
| A hostile report replaces a batch by one with broken signatures, and so lowers the base | No: a batch's digest covers its requests' signatures |
| One node's repeated confirmation counts as f+1 unchanged keys in `extend_fetched` | No: `verify_start` refuses a repeated signer |
| An answer from before a change of era completes a page after it | It can, but the feed discards the page, and a statement checks its block afterwards |
| `defers_history` lets a copy's history through | No: it imports none, and the node refuses those entries until its own execution has given them |
| A forged parent passes `prove_chain` | No: the chain from its digest must end in the node's own next segment |
| A lock under revoked keys becomes the base | Only with `--accept-revoked-keys` |
| Claimed uptimes or heights overflow in `sync/peer.rs` or `sync/block_needs.rs` | None found. They saturate or are only compared, and a peer changes only its own window |
| A peer shrinks its window and holds the next span with small responses | No: each response that leaves the gap open moves it behind the other sources |

Also by reading, and left: a restore ignores `--accept-revoked-keys`, so that option should not help with a snapshot alone. A details key is compared by its
number, so a payee that loses both a registration and its secret file can reuse a number that payers have cached.

The handlers of votes, lanes and recovery, the transport, and `verify ledger` were not read again. The threat model lacked a payee's details key.
