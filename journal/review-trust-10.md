# Tenth review: a feed that counts the answers of a revoked key

## Found and fixed

Since entries arrive with the answer to a poll, a feed stores each node's unread entries. It kept them without a time limit. The threat model
bounds the hostile nodes *at a time*, so the answers of successive ones added up to f+1, and the payee got a credit that the ledger does not have.

| suspicion | test | result before the fix |
|---|---|---|
| An entry and a count under a stolen key outlive its revocation | `feed_counts_no_entry_from_a_key_that_was_revoked_since` | New, breaks T2 and T3. A client that knew the revocation returned an invented credit, with one hostile node of four |
| An entry outlives its node's next answer with a lower count | `feed_counts_no_entry_that_its_node_has_retracted` | The invented credit took the place of the next true one |
| Control: the first hostile node sends no entry | `feed_continues_across_a_revocation` | Passed |

The tests run the real client against mock nodes. Stored counts outlived a revocation before that change too, but by reading they could only stall a feed.

| option | verdict |
|---|---|
| Drop a node's answers when its poll fails | A feed whose caller is busy records no failure |
| Let answers expire | It needs a timer, and leaves a window |
| **Discard all answers when a node's key is replaced, as for a new era, and keep an entry only while its node counts it** | Chosen. A replacement costs each feed one ordered read |

## Second reading

It found no defect in the feed's fix, and confirmed the same defect in the query for a page. That query now restarts, with a new timeout, when a node's key is replaced.
So does the query for the number of entries that a resumption kept, which shares the code. Both fixes need the client to have received the replacement.

| suspicion | test | control | result |
|---|---|---|---|
| A page query counts the answer of a revoked key | `page_query_counts_no_answer_from_a_revoked_key` | `page_query_continues_across_a_revocation` | Before the fix it returned an entry with a forged reference, and the control passed |
| A feed invents an entry if the key is replaced during one uncancelled read | `pending_feed_read_counts_no_entry_from_a_revoked_key` | The first hostile node sends no entry | No: the keys are compared before the new counts are used |
| Two pages of renumbered entries skip or block a credit | `renumbered_entries_neither_skip_nor_block_a_credit` | No hostile node | No |
| A node alters or conceals an entry | The existing `waiting_feed_ignores_an_altered_entry` and `entry_node_cannot_conceal_a_credit_from_a_waiting_feed` | None added | No |
| A bank polls another's entries | The existing `history_is_served_only_to_its_bank` | It polls its own | No: `NotAuthorized` |

## Left open

- The queries for a pruned entry's time, for customer details and for an id's payers keep their answers across a revocation. The revocation and a further hostile node must both fall into one query. By reading.
- The first copy of a payment with details can have its reference in clear. If the read that recognises its resend fails, the client reports `conflict`. Nothing is paid twice. By reading.

## Read, with no finding

Only the first two rows have tests.

| suspicion | result |
|---|---|
| A cached id lookup misses a later flush, merge or sweep | Each gives a run above the cached cover. The author's test passes |
| All runs expire, and the next gets a cover below a cached one | An expired run is below the horizon, and a new one is at least the open page. `a_cached_batch_finds_the_ids_that_were_flushed_after_an_expiry` passes, and fails without that bound, which the earlier tests of the cache do not |
| A cached lookup survives a rebuild, serves a fork, or meets a new view within a block | The cache belongs to one index, the tip and each key are compared, and views change between blocks |
| A resend that adds or omits details is a duplicate | Only against a record of rule version 1, as documented |
| A node sends entries of unagreed blocks with a poll, or reads them uncharged | They end at the counts whose height it awaits, and each read is a charged slice |
| The minimum share underflows a capacity; a cancelled `wait_for_bytes` leaves a debt; `wait_for_agreed_log` takes its height early | No |
| A report replaces a batch in a resumption, or raises a proposal's rank | The digests cover the requests' signatures and the view |
| An extract claims another rule version or day; a positions file has an altered field | The state hash has a domain per version, the close's digest is compared, and all fields are derived again |
| An imported chunk of history has a forged start hash or sequence number | The running hash covers both |
| One node or a third bank alters or copies customer details | The entry's hash and the associated data cover them |

Also read once: the gateway's handlers of transfers, resolutions, lookups, credits, statements and files, the installation of an era, the rebuild of history, and the client's renewal.

Not read: the commands of a resumption and its execution in the ledger, `verify ledger` and the storage checks that a restore shares with it, the check of evidence, the scrub,
the id index's rebuild, page store and ribbon filters, the details secret's file, the watchdog, the fetch server, the sending side of QUIC, and the gateway's file parsers and exports.
