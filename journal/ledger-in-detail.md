# The ledger in detail

`docs/ledger.md` has the rules that a bank needs. This entry keeps all of them with their rare cases, their reasons and their cost.

## Accounts

A bank has one account per currency. Amounts are integer minor units with the decimals of ISO 4217, and no amount or balance has more than 18 digits. A currency is in use once the cluster file, a funding or a credit limit names it. An account opens with its first entry.

```
available = balance + credit limit - reserved
```

The credit limit is 0 unless the operators set it. A transfer above `available` is rejected at once: nothing waits for cover. In each currency the balances add up to the opening balances plus fundings less withdrawals.

## Transfers

| field | meaning | payment detail |
|---|---|---|
| `id` | 128 bits that the payer chooses, such as a UETR | |
| `payee`, `amount`, `currency` | | yes |
| `reference` | up to 140 characters (Unicode code points) without control characters | yes |
| `is_two_phase` | reserve now, and settle when the payee accepts | yes |
| `details`, `return_of` | optional: [sealed customer details, and the transfer that this one returns](#customer-details-and-returns) | yes |
| `repeat_checks` | optional: [a marker, guards and a digest of the customers](#repeat-checks) | no |
| `created_at` | the payer's clock; it may be up to 5 minutes ahead of ledger time | no |
| `expires_at` | optional; from this ledger time on the transfer is rejected | no |
| `is_linked` | chains the transfer to the next one in the request | no |

A signed request holds 1 to 8,192 transfers of one payer, in at most 2.05 MB. Only references of over 140 bytes reach that size. The transfers execute in order and, unless linked, independently.

The checks run in this order, and the first that fails gives the result:

1. The request's key is the payer's current key.
2. The id is new, `created_at` is inside the id window, any details are sealed to the current keys, and the repeat checks pass.
3. The amount is neither zero nor too large.
4. The payee is another registered bank, the payer is not suspended, and the payee is either not suspended or suspended for debits only.
5. The currency is in use.
6. The transfer has not expired. The payee of details has a key, and a return fits its original. A two-phase transfer expires within 24 hours, and its payer is within the [limits on reservations](#limits-on-reservations).
7. The payer has cover, and the payee's balance stays within 18 digits.

## Exactly once

The key of a transfer is (payer, id). Sending it again is always safe inside the id window, in any grouping and with any creation time.

| the key is | payment details | result |
|---|---|---|
| known | same | the recorded outcome, a rejection included, with `is_duplicate` |
| known | different | conflict: `id_conflict`, with the status and the height of the first transfer |
| unknown, and `created_at` is before the window | | unknown: `created_too_long_ago` |
| unknown, and `created_at` is over 5 minutes ahead | | unknown: `created_in_future`, and the key is kept; `record_limit` if it cannot be |
| unknown, and the payer is past its [record limit](#the-record-limit) | | unknown: `record_limit` |
| unknown otherwise | | executed and recorded |

The window is `id_window_s` in the cluster file, 7 days by default, and is fixed at genesis. A key is kept until [confirmed time](#ledger-time) is one window and 15 s past the latest of its execution, its expiry as a pending transfer, and the `created_at` of **every** submission that was ordered under it. So a node that replays an ordered request can never make it pay again.

A record keeps the payee, the amount and the currency in full, and the reference and the two-phase flag as a fingerprint of 20 bytes. For a request with the nonce of a call, 8 of them name the request and its item, and salt the other 12, so a collision takes 2^74 hashes. When a node orders such a request again, its duplicates are marked `is_replay`, and so are its resolutions: that is how a caller tells its own payment from an earlier call's. The records are in the id log, which expires in generations of up to 256 MiB. A `created_at` more than a day ahead would keep its whole generation. So once the generation's two windows have passed, each block copies the retained records of up to 16 of its pages to the end of the log, and the last of these blocks drops it. Such a key costs about 60 bytes and one lookup per two windows, for as long as it is kept.

A node can hold back a retry, which then extends nothing. So a record is stored for a second window, in which it counts only for a submission that was created while the key was kept. A retry that is created inside the id window thus never pays again, whenever it is ordered. A transfer that is created after that window is a new payment, even under the same id.

### The record limit

A payer may write 16,384 records while it is suspended, or for creation times over 24 hours ahead, also of where ledger time would be without the falls of the last id window. `resume-bank` and `set-bank-key` renew that number.

Past the limit such a submission writes nothing and is never `rejected`. The ledger keeps one range that covers the creation times of these submissions, and answers `record_limit` to each new transfer of that payer that was created in it, so none of them can pay later. Send the same id with a creation time outside the range. `set-bank-key` clears the range. Times over 5 minutes ahead are [kept apart](bugs/times-ahead-close-the-present.md).

## The payer's note

A transfer may carry up to 64 bytes that the ledger copies to its entries. They are no payment detail, so the entries keep those of the attempt that executed. The gateway and the command line put an [encrypted text id](../docs/files.md#output) there.

## Repeat checks

A transfer may carry checks for the repeats that its id and its date would not show. They are no payment details, so a repeat may carry others. The checks run after the lookup in the id window.

### Markers

A payer flags a transfer as *undated* if a later copy of it could carry any creation time. Its outcome, a rejection included, is copied to the **permanent log** as a marker: at once, or when its reservation ends. So is an earlier outcome that an undated repeat meets inside the window.

Once the id has left the window, an undated transfer under it gets the conflict `id_reused` with the first status, and so does the payer's query. It never gets `settled`, or a monthly file that reuses its ids would read as paid. A dated transfer reads no marker, so a date makes a reused id a new payment. An undated transfer that then meets both gets `id_reused`, with the status of the one that has settled, if either has.

The permanent log takes 2^36 markers and guards, which is 17 months of 130 million undated transfers a day. Past that limit a payer can fill an equal share of it, and then gets `date_required`. The operators change the limit with `set-marker-limit`. A request that starts within the limit executes whole.

### Guards

A guard is a hashed key and value, and a transfer has up to two. A new id executes only if none of its payer's transfers has written the key with another value. Otherwise its outcome is the conflict `similar_id`, with the status and the height of that transfer. The outcome is recorded, so every repeat gets it too, with the first status as it was then, even `pending`. Of several transfers that wrote one value, a settled one counts before a pending one, and that before a rejected one.

| mode | written | kept |
|---|---|---|
| any outcome | with a rejection too | like the transfer's id, and for good if the transfer is undated |
| on success | when the transfer settles or reserves | like the transfer's id, or until the last such reservation is released |
| check only | never | |

Write a key in one mode only, since the release of its last reservation on success voids it. The ledger knows nothing of spellings: [files.md](../docs/files.md#repeats) says how the keys derive from a text id. Two members of a chain whose guards contradict each other fail the chain.

### Customers

A record keeps the transfer's 32-bit digest of its customers. A repeat with another digest is an `id_conflict`. A repeat with a digest whose record has none is the conflict `customers_unknown`, since nobody can tell whether it is the same payment. A repeat without a digest is compared without it.

### Earlier programs

A request with neither the nonce of a call nor a field of rule version 4 may come from a program of an earlier release, so it gets only statuses that version 3 has:

| status | reads |
|---|---|
| `similar_id`, `id_reused` | `id_conflict`, with the same first status |
| rejected: `original_not_found`, `return_too_large`, `no_details_key` | rejected: `id_conflict` |
| `date_required` or `stale_details_key` in a query | `record_limit` |

Its transfers have no guards. So the ledger tells their bank that it has unguarded ids until they have left the id window, rounded up to an eighth of the window, and for a day more after a two-phase transfer.

## Ledger time

Each proposal carries its primary's clock, which the voters check ([protocol.md](../docs/protocol.md#ledger-time-and-rule-versions)). A long outage and an error of all clocks look the same, so the ledger keeps both possibilities open:

| the block's stamp is | effect |
|---|---|
| up to 10 s ahead of ledger time | time rises, and so does *running time* |
| over 10 s ahead, as in the first block | time rises by a **step**, which stays open for one id window of running time |
| up to 10 s behind | none |
| over 10 s behind | time falls, by undoing open steps, newest first, and no further |

**Confirmed time** is time less the open steps, and never decreases. Ids are dropped by confirmed time. Expiry and `created_too_long_ago` use time.

A jump does not show whether it starts an error or ends one. So at each jump the ledger explains its last 512 jumps anew (`timeline.rs`): it takes the present as right, and picks the history with the fewest outages and the shortest errors. The times that it has stored never change, and the explanation corrects them:

- **A reservation** keeps its remaining lifetime when time falls, unless the fall ends an error that began after the reservation, and each later rise moves its expiry forward again, up to its own, be that rise an outage. It never outlives a signed `expires_at`. One with the default lifetime that was made under slow clocks is postponed by their error, up to an id window.
- **An entry** keeps the time of its block. A search by time counts an entry of an error at the true time of the fall beside it, and every other entry at its own time.

A payer's read that answers `not_found` is recorded. An attempt under that id whose `expires_at` the read had reached is `expired`, even after time falls. After 16,384 such reads in one suspension, a bank's further ones share one time, which applies to all its ids until `set-bank-key`. Reads from before rule version 3 have no record. In their place, an attempt is `expired` if ledger time had reached its `expires_at` by the upgrade, for two id windows and 5 minutes of running time; or if it has any `expires_at` and was created up to 5 minutes after a fall under version 2. So upgrade only once `dimora status` shows the right ledger time. If the earlier release's last block was ahead, new attempts expire early until time is back there. After a fall under version 2, wait as long as it was large, since an attempt that is dated over 5 minutes after it is not covered.

So:

- No id is forgotten early, and payments work again when the clocks are right.
- A transfer settles after its expiry only if it was proposed before it, give or take 5 s.
- What expired during a clock error stays expired. A reservation that was made under fast clocks keeps the shorter lifetime that they gave it.
- An error that lasts a whole id window is confirmed. So is one that builds up in rises of 10 s or less. Ledger time then stands still until the corrected clocks reach it.
- Fast clocks that are followed by an outage of at least their error give the same stamps as an outage that is followed by slow clocks. The shorter period counts as the error, unless jumps of equal size suggest the other. If that is wrong, a search by time moves entries by up to the size of the error.
- After an outage, ids are kept longer by its duration. The ids of transfers that were ordered during an error are kept until that time comes.

## Two-phase transfers

The first phase reserves the amount and answers `pending`. Both banks get a `reservation` entry, which is how the payee learns of it. The reservation then ends exactly once:

| event | status | entry |
|---|---|---|
| the payee accepts | `settled` | `transfer` |
| the payee accepts while the payer is suspended, or while the payee is fully suspended | `rejected`: `payer_suspended` or `payee_suspended` | `release` |
| the payee rejects | `rejected`: `rejected_by_payee` | `release` |
| ledger time reaches `expires_at`, by default 1 hour after the reservation | `rejected`: `expired` | `release` |

The payer cannot cancel. A reservation remains cover even if the credit limit is lowered. A repeated decision, and a repeated transfer, return the current status.

### Limits on reservations

| limit | result at the limit |
|---|---|
| 16,384 pending per payer | `too_many_pending`, unless the next row allows more |
| beyond that, the payers share 1,048,576. A payer gets another while it holds fewer of them than are free, so at most 540,672 in all | `too_many_pending` |
| once the payers' first 16,384 add up to 1,048,576, an equal share of that number per payer (436 with 2,400 banks) | `too_many_pending`. At most 3,145,728 are pending |
| 4,096 expiries per payer and payee in a minute of ledger time | `too_many_expired`, for that payee, until the minute ends |
| 2,048 releases at the start of a block, the payers in turn. Each guard or marker of one counts as 8 more | the rest are marked as expired, and released in later blocks |

A reservation takes about 250 bytes of each node's memory plus its reference, and about 1,100 at most. One that awaits its release holds no cover and counts for no limit. It can never settle: an acceptance, a resend or a query releases it at once and answers `expired`. While over 16,384 await theirs, each new reservation releases one.

## Linked transfers

A chain is a run of linked transfers and the transfer that follows them. Either every new transfer in it succeeds, or none does. The first that fails gets its own reason and the others get `linked_transfer_failed`. These rejections are recorded, so a corrected chain needs new ids.

A member that succeeded in an earlier request counts as a success. Any other earlier outcome, an unknown outcome, or an id that appears twice in the chain, fails it. For a two-phase member success means `pending`: its payee still decides alone.

## Customer details and returns

[customer-payments.md](../docs/customer-payments.md) shows how a bank sends and reads details.

A bank registers X25519 **details keys**, numbered from 1. The ledger takes only the next number, so a replay restores no retired key. A transfer's details are a ciphertext and a hash, and name the key number of each party, or 0 for no key. Only the hash is a payment detail, so a resend with other seals is the same payment. A known id always gets its first outcome. For a new one:

| the details | result |
|---|---|
| name another number than a party's current one | unknown: `stale_details_key`, for its whole chain |
| go to a payee without a key | rejected: `no_details_key` |

The ciphertext stays in its block. An entry holds the hash and the transfer's position, and a pending transfer no more than that. A reservation's entry also has its `expires_at`, and so has the entry that ends it. A release has the result code, and the ISO 20022 reason that the payee has given, which the ledger does not interpret.

A **return** is a transfer from the payee of a settled transfer to its payer, in its currency, while the original is in the id window. The original's record keeps the sum of its settled returns, which never exceeds its amount. A return is neither two-phase nor in a chain.

A **notice** has the fields of a return, details and the amount zero. It delivers a [recall or its answer](../docs/customer-payments.md#recalls), and adds an entry of kind `notice` to both accounts, which changes no balance. The ledger does not look its original up. A client of wire version 2 gets that entry as a `release`.

## Reads

Reads are ordered like transfers and get receipts, so they reflect every saved transfer.

| query | who may ask | answer |
|---|---|---|
| accounts | a bank | its own balances, reservations, limits and entry counts |
| transfer | its payer, its payee or an operator | status, payee, amount, currency and height, within the id window; after it, the payer reads a [marker](#markers) |
| bank, by id, name, BIC or member id | any member | its identifiers, key and suspension |
| administration sequence | any member | the next command's number |
| details keys | any member | the current key of up to 96 banks |
| has unguarded ids | any member | whether the id window can hold a transfer from before rule version 4, or one of the bank from an [earlier program](#earlier-programs) |
| time falls | any member | the blocks in which ledger time fell, up to 1,024, each with its estimated true time |

A payee does not see a transfer that was rejected for `insufficient_funds`, or a `similar_id`.

Each account's entries are numbered from 1 and carry the balance after them, so an omission shows. An opening balance from the cluster file has no entry. `reservation` and `release` entries leave the balance unchanged.

### Pins

A statement's time bound is pinned to an entry count: the first request that names (account, time) decides it, and the permanent log keeps it. So statements that share their bounds hold each entry exactly once, whatever the clocks do, and a closed statement never changes.

A request reads or pins a start and an end. A new pin is at most the account's entry count, and is clamped to the request's other bound. A time that is over 1 ms ahead of ledger time gets no pin, so a stolen key cannot empty future statements. A bank may make 131,072 pins in a day of ledger time, and then gets `pin_limit` for new ones. A suspended bank may pin too.

## Identifiers

Names, BICs and member ids share one namespace, and a lookup ignores ASCII case. A branch's BIC that is not registered finds the bank of its first 8 characters. A registration is refused if, compared with an identifier of another bank, one of its own:

- differs only in case, Unicode normalisation, spaces, invisible characters or letters that look alike (UTS #39). Two ASCII codes, that is BICs or member ids, are compared exactly.
- is a name or a member id that reads as a branch of that bank's BIC, or the reverse.

A branch can register as a bank under its own BIC, and then gets the payments to that BIC. So the command needs the signature of the bank that got them until then, unless that bank is suspended.

## Commands

A command with enough signatures uses up its sequence number, whether it executes or is rejected, so a rejection is final. That includes a number that is too high: the command is rejected, and the sequence later skips that number. A command with too few signatures is not rejected. It gets `too_few_signatures`, and can execute once it has more. `set-operators` also needs signatures of incoming operators, until they and the operators who stay reach the new threshold, as far as a command's 32 signatures allow. After two requests of one operator whose commands fail that verification, a block checks no more of that operator's. The ledger remembers each operator's last 64 such requests, so their replays do not count.

No key is registered twice, also after it was replaced. A node address is refused if it cannot be dialled, or if an earlier command gave it to another node.

## Evidence

As a node leaves a view, it signs an **endorsement** of what it knows first hand:

- the cause whose whole proof it has accepted: 2f+1 live complaints, or a statement of the primary (a handover, a resignation with its reason, or misbehaviour). A node that only followed other votes names no cause;
- the finding of its own complaint, if it is still complaining.

It submits the endorsement with that proof. The ledger takes one per node and view, for the current view or one of the 32 before it. A record states only what f+1 nodes have signed, of which one is correct:

| f+1 nodes | the record | it is written |
|---|---|---|
| accepted 2f+1 live complaints | a replacement, with the complaints | once the view has ended |
| otherwise, accepted a statement of the primary | that statement, and the findings if f+1 nodes were complaining | once 2f+1 endorse it and the other nodes cannot bring the findings to f+1; else after 10 s |
| otherwise, were complaining | the rule `unconfirmed`, with those findings and any statement of the primary | after 35 s |

So stored complaints never appear unless a correct node voted on live ones, and a primary that resigns before its replacement is recorded with the findings against it. The waits count running time, and start anew with each view. A hostile next primary that withholds endorsements for 10 s can make the record of a statement less complete, but not false, and it is replaced before 35 s. A view for which f+1 nodes submit none of these has no record.

An exported file also has the **attestations** of f+1 nodes: their signatures on the digest of the whole record, so that no signed message in it can be removed or exchanged.

The primary's statements count together for the most severe one (handover, then resignation, then misbehaviour), so it cannot split the endorsements by sending each node another. The ledger keeps the newest complaint of each node, and leaves out one that is over 2 s older than those of a quorum.

## State hash and snapshots

Each block header holds a hash of the height, the ledger time and its jumps, the members and their former keys, the accounts with the day's turnover, the cut-off and the digest of each [close](../docs/reports.md#business-days), the pending transfers, the payers' quotas, the executed commands, the endorsements, the views that have evidence, the details keys, the log of the id window's records and guards, and the permanent log with its quotas. It also covers a running hash of each account's entries, so a copy of the history can be checked from any 64th entry on. It is recomputed from a snapshot, so a snapshot can be checked against a certified header. One of height 0 must equal the cluster file's opening state.

A block hashes what it changed, in trees, so its cost grows only with the logarithm of the number of banks and of pending transfers. A block reads all reservations that it marks as expired, and one that upgrades the rules may read every pending transfer. So does a checkpoint. With 1,048,576 pending, on a busy host, a snapshot held the executor for 0.08 to 0.32 s.

## Rule versions

A block executes under the version that its proposal names, and this page describes version 5. Blocks of versions 1 to 4 replay to their original hashes, and the state migrates in the first block of a later version. A search by time takes every fall under version 2 for the end of a forward error. A key that was no longer kept at the upgrade to version 3 gets no second window. A transfer from before version 4 has no marker, guard or customers, and its entries have no extras. What version 1 wrote keeps these limits:

| from version 1 | limit |
|---|---|
| a transfer's record | has a 64-bit hash, by which its resends are compared, until it leaves the id window. A resend may omit the spaces at the end of its reference |
| an account's entries | are not in the running hash |
| a command that was rejected for too high a number | was not recorded. No replay of its request executes it, because a cluster of format version 1 answers `not_permitted` to a new command in a request without a nonce. It can execute if an operator submits it again when its number is next |
| a key that was both added and replaced | is not remembered |
| evidence | has no endorsements |
| an id conflict | reads `rejected` in its receipt |

## Cost

`cargo run --release -p dimora-ledger --example execution_cost` measures execution on one core, without signature checks or an id index. It runs a block's three stages one after the other. These are from one run with 2,400 banks, on a busy AMD EPYC with SHA extensions.

| workload | time |
|---|---|
| 800 requests of one transfer per block | 1.7 µs per transfer |
| 100 requests of 100 transfers per block | 0.52 µs per transfer |
| the same, undated and with two guards | 1.4 µs per transfer |
| a reservation | 1.6 µs |
| a block of one transfer beside 1,048,576 reservations | 8 µs |
| the block in which all of those expire | 1.7 s |
| capturing a checkpoint of them | 0.3 ms |

For a lane's share of execution, each guard and each permanent lookup counts as one more transfer, and a return as eight more.

## Tests

```
cargo test -p dimora-ledger
PROPTEST_CASES=100000 cargo test -p dimora-ledger properties
```

Besides tables of cases, random histories with repeat checks, replays, clock errors, restarts and the upgrade are compared with a separate, simple model. Other seeded tests check, against true time, that no history of passing clock errors and outages forgets an id early, moves an expiry or a correctly dated entry, or settles an attempt after a final `not_found`.
