# Ninth review: payers from unagreed blocks, and shares that many banks can exhaust

## Found and fixed

Each test failed before its fix. Nothing that was found moves money or makes a receipt.

| suspicion | test | control | result |
|---|---|---|---|
| A node lists an id's payers from blocks that no commit certificate covers | `payers_are_not_served_from_unagreed_blocks` | another node; the current status | New, breaks T1. The eighth review held that a client checks payers itself. It checks those that are named, and takes the union of f+1 answers as complete. With f hostile nodes, one that has missed a revocation could hide a transfer from an operator's search |
| Banks fill the open lookups | `flooding_banks_leave_another_bank_a_lookup` | one flooding bank | New, breaks the fair share of T4. Each bank takes half of what is free, so 20 leave nothing. A lookup without tags stays open for 3 s. A bank without lookups does not leave an entry node that holds its request |
| The same for pending requests | `flooding_banks_leave_another_bank_a_request` | one flooding bank | New, the same rule |
| Unregistered connections together exceed their byte rate | `large_answers_to_all_unregistered_keys_share_one_rate` | one connection | Left open by the eighth review. 250 connections got 10.5 MB in 1.4 s, against 2 MiB/s |
| The status page shows evidence from unagreed blocks | `evidence_is_not_served_from_unagreed_blocks`, extended | another node; the current status | Left open by the eighth review |

The tests show what one node or table does. The consequences with a stolen key or a hostile entry node are by reading. The two floods ran against the
tables, not over sockets. A flood cannot keep a table full without gaps, since a bank may refill only once half of its entries have left.

| problem | option | verdict |
|---|---|---|
| shares | Evict from the largest holder, as for disk queries | An admitted request cannot be taken back |
| | Reserve a part of the capacity | It shrinks the table in a stall, and enough banks fill the reserve too |
| | **Each member may always hold 1/8192 of the capacity** | Chosen. 2,400 banks can exceed the capacity by 30% |
| byte rate | An unlimited debt | A connection that closes leaves its debt behind |
| | **A FIFO queue, in which an answer waits for the earlier debt and is charged afterwards** | Chosen. A status does not enter it |

## Left open

- A flood of unregistered keys now delays another's large answers by up to 256 answers. That includes `dimora status` with a cluster file that lacks over 40 KiB of updates.
  Such a flood could already close that connection. The first 8 KiB of each answer stay uncharged.
- The minimum share covers a request of 1.5 KiB. In a stall, the lane's own byte budget has no share per bank.
- A hostile lane can order a request that names another bank under its own key, so it can aim at that bank's 8-byte tags. One collision takes about 2^40
  stored digests and 2^24 of the bank's requests, and only delays one request. Not tried.

## The eighth review

Its five fixes hold by reading, and their node tests pass. `wait_for_agreement` subscribes before it checks, and each caller takes the height after its read.
The payers are the only further sibling among the queries and the HTTP endpoints. A node whose execution lags its log by over 1 s refuses evidence and payers.

## Read, with no finding

None of these got a test of its own.

| suspicion | result |
|---|---|
| One bank gains from the fair queue's saved share | At most 1,024 of work ahead of the busy banks |
| One bank lowers others' credit through the limit on unread work, or gains from a retry's priority | The first is per connection, and the second is inside its own client |
| f hostile nodes make a client refuse its own queue | It takes 2f+1 full or unusable nodes |
| A node refuses twice, or repeats a signature in an update's or an era's receipt | A refuser gets no further copy; signers must be distinct |
| A chain of updates rewinds past a change of keys or operators | Only actions on existing banks are reversible |
| An archive's or another node's identity proves a directory | The signature covers the node and the purpose |
| A redacted batch or an era's record executes as a command | Both are refused before they use a number |
| A node signs a bank's request again with its own key, for a false failure | The digest covers the key |
| A return in a linked chain escapes the plan; a replay restores an old details key | The parser refuses the first, and keys are numbered |
| An unsigned second new-view message frames a primary | The evidence is verified before any vote |
| A backup's lock becomes the base of the master | `admits_base` checks the instance |
| A nested fetch or response is an item in a fetch response | The kinds are checked per need |

Also read once: the handlers of votes, lanes, view changes and recovery, the fetcher, the execution of transfers, the accepting side of TLS and QUIC, the gateway's tokens
and routes, the main path of a restore and of a repair, the client's feeds and statements, and `verify receipt`.

Not read: resumption, `verify ledger` and the storage checks that a restore shares with it, the checks of positions and evidence, the import of history, the scrub, the id index,
the watchdog's rules and complaints, the fetch server, customer details, the sending side of QUIC, and the gateway's handlers and file import.
