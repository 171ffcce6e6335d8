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
| the era was in every cursor, in each announcement and in a message to clients | three wire changes | cursors have a check of their entry, the peers' handshake has the era's id, and a node without a quorum answers no bank |
| a client signed its call again with a new nonce | a kept transfer came back as another call's duplicate | it signs the same bytes |

A nonce in each confirmation would bind a start to one installation, as in the founding. But anyone can assemble another start from the
signed record, so it helps only if the operators sign twice. It was not built.

## Duration

`benchmarks/operators.sh`: 4 nodes are killed after a load of 100 transfers per request, and two lose their disks. One run each, in memory, on 4 cores of a busy machine, with the four installations at once.

| transfers | export | plan | slowest installation | start, to the first receipt | history on all nodes, afterwards |
|---|---|---|---|---|---|
| 2.0 million | 0.1 s | 2.8 s | 2.9 s | 1.3 s | 8 s |
| 7.9 million | 0.2 s | 4.5 s | 5.8 s | 1.1 s | 29 s |

The id log grows with the ledger, at 39 bytes per transfer, and is copied by the plan and by each restore. A straight line through the two rows gives 85 s for 100 million transfers. **That size has not been measured.**
