# Eighth review: answers and signatures from unagreed blocks, hidden evidence, and uncharged answers

## Found and fixed

Each test failed before its fix. None of these lies in resumption.

| suspicion | test | control | result |
|---|---|---|---|
| A node serves evidence from blocks that no commit certificate covers | `evidence_is_not_served_from_unagreed_blocks` | another node; the current status | Real, breaks T1 and T2. With f hostile nodes, one that has missed a revocation completes the f+1 answers on which `verify evidence` accepts an item under the stolen key |
| The same for a feed's entry counts | `entry_counts_are_not_served_from_unagreed_blocks` | the current status | Real, breaks T1. The feed believes a false count and asks for a page that does not exist. It gets no false entry |
| A node signs a cluster update from such a block | `update_is_not_signed_from_unagreed_blocks` | the current status | Real, breaks T1. The command still needs m operators, but the forger chooses its height and the state in which it runs |
| f+1 denials hide evidence | `hostile_node_and_restored_node_cannot_hide_evidence` | no holder; one denial | Real, a wrong answer with no stolen key. A correct node that lags or was restored from a snapshot lacks the item, and f hostile nodes answer first. Fewer than 2f+1 denials now count only after all answers |
| Answers from the disk are not charged to the byte rate | `answer_from_the_disk_is_charged_to_the_byte_rate` | a page of one entry | Real, breaks a bound of T4. A page of 1,000 entries cost 512 bytes. Unregistered keys read evidence on the same path; the test uses a bank |

The first three tests show that the node answers or signs while its status has no agreed block. What follows with a stolen key is by reading.
They are one kind: each query had to call `check_agreement` itself, and these paths did not. Of the other queries, a client checks extracts, commands and payers itself.

| option | verdict |
|---|---|
| Refuse at once, as for history | A poll wakes before the core has signed its block, and a refusal costs the feed 500 ms |
| Execute no block without a commit certificate | After a restart of all nodes none has one |
| **Wait for the agreement, a query for up to 1 s** | Chosen. A restarted cluster without a quorum now serves no evidence and completes no update's receipt. The feed's latency was not measured |

## Left open

- At the full debt of unregistered keys, each of their 256 connections still gets about one large answer per second, which is far over 2 MiB/s in all. An unlimited debt would let one key silence `dimora status`.
- The status page shows a node's stored evidence without this check. It is that node's own claim.

## The seventh review

Its fixes hold by reading, and no sibling was found.

| suspicion | result |
|---|---|
| `skip_to` trusts the checkpoint's parent | No: the first block names its digest, and the chain ends in the certificate |
| `ledger commands` reads an unchecked block before the checkpoint | The command must have its certified digest, and a time needs a certificate. A copy can omit signers, as `docs/reports.md` says |
| A snapshot of rule version 1 supplies a calendar or command times that no hash covers | No: that format has neither |
| A positions, receipt or evidence file has a printed field that is not derived again | None found |
| Two complete records have bases on different branches, and a cursor is from the replaced one | Such a cursor takes 2f+1 nodes that have run in that era, and the replacement 2f+1 current disks that have not |
| Other uses of the base: receipts, statements, the outcome watch, revocations, the installation | They compare digests, use the kept height, or concern only the new chain |

## Tried or read, with no finding

| suspicion | result |
|---|---|
| A bank's query with a boundary value stops a node | No: `queries_with_boundary_values_stop_no_node_and_damage_no_history` |
| A fetch with a boundary height or an unknown lane overflows, or is served outside its budget | None found, by reading |
| A false measurement in a complaint vetoes a replacement | No, by reading: it is left out, and f+1 others suffice |
| A relayed or stored complaint or reply counts | No, by reading: its signer must be the sender |
| A bank fills the lookups, pending requests or query queue of others | None found, by reading |

Not read: the transport, the handlers of votes, lanes, view changes and recovery, the fetcher, the ledger's execution of transfers and commands, the
cluster file's parser and chain, a directory's identity, the id index, the client's dispatch, and the gateway's HTTP service and file import.
