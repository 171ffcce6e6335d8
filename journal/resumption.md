# Resuming after a disaster

## Problem

With more than f disks lost the ledger stalled for good. A new cluster would know no old id, so a resent payment would pay twice.
Commit 28f8c56 had eras on another core and another storage format. This is that design, with the changes below.

## The base

The highest certified block is the obvious base, and it is wrong: a bank has its receipt before the certificate reaches any disk. In
that commit's 100 simulated power losses within 10 ms of a receipt, 26 had a receipt above every certificate on f+1 correct disks.
So the base is the highest lock. A backup has no locks, so a block that f+1 logs share counts too, and so does a bank's receipt.

## How the record travels

| option | verdict |
|---|---|
| its own table in the cluster file, with its own messages | it must interleave with the updates, since either can change the operators, and it repeats their fetching and storing |
| **an update of the cluster file, whose receipt has 2f+1 signatures** | no new message. Clients fetch, check and store it, and never go back, by existing code |

Hostile nodes can withhold their confirmations, wait for the operators to replace the record, and then show a client that the first one
has started. So a record with a higher number may replace a file's last update, and the comparison of the nodes' lists ignores the replaced one.

## What changed

| earlier | fault | now |
|---|---|---|
| a record was complete or not | complete takes 2f+1 current disks, with which nobody needs to resume. Every real disaster read "any later transfer is rolled back" | the record has the number of current disks, and says how many of them may be hostile |
| an installation checked the owner's cluster file | a node never updates that file, so an empty node refused the record | the base carries the operators' updates |
| a node that had started on its empty disk had to be emptied again | that is what every owner does first | a directory that is far behind is moved aside and restored |
| any installed node voted from the base | after a second loss, the same record would start its era again, without the payments in between | only an installation from before the start does, and the marker `node.started` holds the era's id |
| empty disks alone resumed at block 0 | that silently reset every balance | a base of 0 is refused |
| the blocks between the last certificate and an era's base counted for nothing in the next plan | their receipts had verified as kept | the current base counts like a certificate |
| the plan left old blocks out of the base if a current disk's oldest block was as old | that disk can have a gap, lack later blocks, or be discarded by its installation | the base has every block ([below](#the-plan-accounts-for-everything)) |
| the era was in every cursor, in each announcement and in a message to clients | three wire changes | cursors have a check of their entry, the peers' handshake has the era's id, and a node without a quorum answers no bank |
| a client signed its call again with a new nonce | a kept transfer came back as another call's duplicate | it signs the same bytes |

## Duration

`benchmarks/operators.sh`: 4 nodes are killed after a load of 100 transfers per request, and two lose their disks. One run each, in memory, on 4 cores of a busy machine, with the four installations at once.

| transfers | export | plan | slowest installation | start, to the first receipt | history on all nodes, afterwards |
|---|---|---|---|---|---|
| 2.0 million | 0.1 s | 2.8 s | 2.9 s | 1.3 s | 8 s |
| 7.9 million | 0.2 s | 4.5 s | 5.8 s | 1.1 s | 29 s |

The id log grows with the ledger, at 39 bytes per transfer, and is hashed, copied and indexed by the plan and by each restore. The first two steps ran
on one thread, and now take the files in parallel. That change was not measured by itself.

Later runs, one each, on 3 cores of a busy machine:

| transfers | id log | plan | slowest installation | start | whole resumption | `positions --data` | `transfers --data --bank` |
|---|---|---|---|---|---|---|---|
| 0.7 million | one thread | 1.3 s | 1.6 s | 1.2 s | 4.5 s | 0.9 s | 1.0 s |
| 5.2 million | one thread | 4.0 s | 5.6 s | 1.5 s | 11.7 s | 3.6 s | 11.4 s |
| 10.9 million | parallel | 4.5 s | 6.4 s | 1.9 s | 13.4 s | 4.3 s | 17.6 s |

A straight line through the first and the last row gives 92 s for 100 million transfers. **That size has not been measured.** One attempt built the
ledger, with 12.5 GB per node, and then hung: the script ended the load generator with SIGTERM, which its audit ignores.

The reads from the nodes do not grow with the ledger. Those with `--data` do: both copy and index the id log, and `transfers` executes every block.
For one bank it now starts at the checkpoint, and checks that bank's stored entries against its running hash. It still executes every block if the hash does not prove them all, or if the bank has over a sixteenth of all entries.

## The plan accounts for everything

Testers showed that the default plan of release 0.3.0 could lose all statements, or book a funding twice. Each case was a place where the plan
dropped what it could not use, or took a file on trust. The times above are from before this change.

**Blocks.** The plan builds the longest history that it can, and then compares each source with the result. One comparison catches a wrong choice of
source, an unknown era, damage and a missing link alike. A difference is a refusal and not a warning, and all refusals come at once, since each attempt copies the ledger.

**Commands.** Each number from the base's next one to the operators' last one has a command, a rejection, an earlier era's decision or a waiver.
The option is not required with f+1 current disks, whose guarantee covers commands as it does transfers.

The whole log is now copied. Alternately with 0.3.0, on 4 cores of a host with a load of 60, from two reports and one directory:

| transfers | base, 0.3.0 and now | plan, 0.3.0 | plan, now | installation, 0.3.0 | installation, now |
|---|---|---|---|---|---|
| 8,500 | 3 MB | 0.35, 0.48, 0.48 s | 0.53, 0.49, 0.50 s | 0.30, 0.51, 0.40 s | 0.44, 0.51, 0.44 s |
| 5.0 million | 303 and 557 MB | 2.9, 2.9, 3.3 s | 4.5, 3.9, 3.9 s | 3.5, 2.6, 3.1 s | 4.0, 3.6, 3.5 s |

The difference grows with the log. The 103 million transfers that took 12 s in memory were not measured again.

Two wrong guesses:

- An installation restored its directory a second time, because the first restore leaves it unsigned. With block 1 in the base, that executed every block and checked
  every signature. Skipping it exposed that a pruning node deleted block 1 before it had rebuilt its entries, and lost them all. The pruner now waits for that rebuild.
- Entries looked comparable by height, like blocks. But every restore of a pruned log loses each account's first partial chunk, so the sources are ranked by their number of proved entries.

A pruned ledger still loses those entries, and the outcomes and headers before its checkpoint. Nothing certifies a block's events, and the record's released
encoding has no field in which the operators could vouch for them.

## A bare sequence number

A reader at `EUR:12` or `after=12` skipped the new entry 12 after a rollback. The number does not say when it was read.

| option | verdict |
|---|---|
| leave a gap in the sequence numbers at each era | old numbers would be exact. But the size of the lost history is unknown, and statements, pins, closes and the history's index rely on dense numbers |
| refuse every bare number after a resumption | it refuses the position that a bank has just confirmed, at or below the base |
| **refuse it if its entry is in a block after the base** | chosen. The reader fetches that entry anyway. A record that is proved complete makes nothing ambiguous |

The price: after such a resumption, paging by `next_after` ends with an error, and a program must page by `cursor`. A user still needs a way to
name today's entry 12, also a pruned one that has no hash. That is `EUR:12@1`, which the next resumption checks in the same way.

## Lost commands are sealed

The record is an update of the cluster file, so every bank read the amounts of the fundings that it repeated. Every node must execute
them before the era's first request, also one that joins years later, and so must every replay.

| option | verdict |
|---|---|
| the operators submit them after the start | a bank could first spend what a lost withdrawal has paid out |
| a file in the data directory | backups, snapshots, repairs and `verify ledger` would each have to carry it |
| encrypted to the nodes' keys | keys change, and an auditor's replay has none |
| **encrypted under a digest of the state at the base** | chosen. Whoever executes the first block has that state, and no bank has |

The key is as secret as the state. Whoever can guess every account's balance and history can derive it, as on a ledger where no other bank
has paid yet, but can then confirm all balances against the state hash of any receipt too. The signers get the key in the record's file, and
`ledger commands` gets it from the certified state. If an era is lost as a whole and the next base is older, the plan needs that file.

## An era starts once

A node voted from the base if its cluster file had lacked the era at the installation. So 2f+1 owners who lost their disks and markers, and
installed the record again with old files, started the era a second time without its payments.

Now each installation signs its confirmation with a random nonce, and stores it. A node founds the era only if the start in its cluster file lists
that very signature. The operators' file lists the first ones, and `resume start` refuses to replace them. The signature is the nonce because
the receipt's format is released, and has no room for one.

**No fix exists if the operators' file is from before the era too.** The owners then have empty disks, their keys, the base, the signed record and an
old cluster file, and the operators have that file and their keys. Those are exactly the inputs of the first start, which must succeed. Random draws
and further signatures are available in both runs, and a deadline in the record only shortens the time in which the two look alike. Only a party that
remembers the era can tell them apart. The runbook therefore starts from the newest file that any node or bank has.
`era_does_not_start_again_if_the_operators_have_lost_their_cluster_file_too` is the expected failure.

## One bank's transfers from a directory

A directory of 59 million transfers in memory, on 5 cores of a busy host, alternately. `transfers --data --bank` printed the same 6,632 lines for bank 1,000 in 23.0, 7.5 and 5.9 s, against 171, 111 and 118 s with a replay. `positions --data` took 6.3 to 8.1 s,
and both now spend their time on the copy, the hash and the index of the id log. The first 100 rows of bank 10 took 18 s, since its whole history is proved first.
