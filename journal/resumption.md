# Resuming after a disaster

## Problem

With more than f disks lost the ledger stalled for good. A new cluster would know no old id, so a resent payment would pay twice.

## The base

The highest certified block is the obvious base, and it is wrong. In 100 simulated power losses within 10 ms of a receipt, with f+1 correct
disks read, **26** had a receipt above every certificate on those disks. With the highest lock as the base, none lost a saved block.

A backup has no locks. A block that f+1 nodes' logs share also counts, and so does the certificate in a bank's receipt.

## How the record travels

| option | verdict |
|---|---|
| its own table in the cluster file, with its own messages | rejected on paper: it must interleave with the updates, since either can change the operators, and it repeats their fetching and storing |
| **an update of the cluster file, whose receipt has 2f+1 signatures** | no new message. Clients fetch, check and store it, and never go back, by existing code. An old node learns of it at its first exchange of updates |

The record is thus a command with a sequence number, and the state hash covers it. The commands inside it stay encoded, or a
record could nest until the decoder's stack overflows.

Hostile nodes can withhold their confirmations, wait for the operators to replace the record, and then show a client that the first one has started.
So a client lets a record with a higher number replace its last update. The replacement's sequence number rises with its era, or the client would skip it.

## Cursors

The plan was to put the era and a height in each cursor. Released cursors have no height, so the feed needs a search by the entries' heights
in any case. With that search the era suffices, and cursors of era 0 keep their text. It costs one read per account, once.

## What was wrong at first

| fault | found by | fix |
|---|---|---|
| A directory that was installed on an empty disk had no owner's signature. Without file creation ids, the first start took it for a copy, restored it, and cut the base's uncertified blocks. All three nodes of the quorum stood at block 70 of 73 for ever. | the simulator's seed 0; the tests with real processes had passed | the installation signs the directory |
| The plan preferred a source whose *proposals* reached the highest certificate. A hostile one with a long history and no batches would have lowered the base. | reading | sources rank by their complete blocks |
| An installation checked the operators against the node's cluster file, which can be older than the updates that the node has stored. | reading | it loads those updates |
| A backup from before a revocation had no valid certificate, and the plan chose block 0 without a warning. | the first test of `--accept-revoked-keys` | it is refused, and a lower base gets a warning |
| The loss of a whole era also lost the commands that its record had repeated. | reading, and now a test | they are repeated again |

## Time

Four nodes on one busy host, in memory files, in the test build, with 3 million batched transfers (255 MB):

| step | seconds |
|---|---|
| export | 0.18, 0.16 |
| plan from a full backup | 5.0, 6.7, 7.3 |
| install on a surviving disk | 0.43, 0.62 |
| install on an empty disk | 6.9, 6.1 |
| start, to the first receipt | 0.7 |

The plan and an empty disk each cost one restore. I scaled that to 6 to 8 minutes for 100 million transfers, which was wrong.

## Rehearsals on separate machines

| commit | nodes | transfers | result |
|---|---|---|---|
| 61e0607 | 13, of which 8 lost their disks | 100 million | ended after 330 s of the plan, which had checked about a third of the account history |
| 7ef5959 | 7, of which 4 lost their disks | 110 million | plan 78 s, installation 77 to 94 s, first receipt after 333 s |

The first plan read 116 GB from a log of 7 GB, on one core. A restore checks each account's history against its running hash, one account
at a time, so it reads the log at random, and the busiest account holds a fifth of all entries. The small test had everything in memory.

| option | verdict |
|---|---|
| split an account over the cores | not built: it divides the time by four, and the random reads remain |
| execute from block 1 | not built: 150 to 280 s for each of the two restores, computed from 1.5 to 2.8 µs per transfer |
| **leave the history to the node** | chosen. A restored node executes the log in the background anyway, to rebuild the evidence |

In the second run the 2,400 positions were equal before and after, an old receipt verified, its resend was a duplicate, and a feed continued from entry 10,000,000
in 0.3 s. The end of the background rebuild was not awaited. `backup restore --skip-verification`, and a resumption from pruned logs, still check the history the slow way.

Under 400,000 batched transfers/s, `ledger positions` for 2,400 banks took 1.0 to 1.1 s on the 13 nodes, and 0.6 to 0.7 s on the 7.
