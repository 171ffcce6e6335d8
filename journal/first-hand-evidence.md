# Evidence states only first-hand facts

## Problem

The tally of `endorsed-evidence.md` chose the likeliest cause, and was patched twice. Three cases stayed:

1. At most f nodes endorse a handover. One correct node was complaining and followed the votes, and f
   hostile nodes add stored complaints. The record said `replaced`.
2. The next primary's stamps end the 1 s wait, and it orders only those submissions.
3. A primary resigns while nodes complain, and the record shows no measurement.

The first two have one cause: a follower endorsed `complaints`, which it had not seen. So "one of f+1
endorsers is correct" proved nothing about the cause.

## Options (argued, not measured)

| option | fault |
|---|---|
| require 2f+1 endorsements | f nodes and one crash leave a replacement without evidence |
| followers endorse nothing | hostile nodes complain to one correct node and vote with it; the view then has no record |
| rewrite the record as endorsements arrive | needs no timeout, but files, backups and `verify ledger` assume that a record is final |
| **an endorsement holds the cause that its node saw proven and its own finding, apart** | a record can say `unconfirmed` |

A fact enters a record with f+1 signatures. That holds for any subset of the submissions, so the timeout
affects only completeness. The set of followers and the comparison of counts are gone. The timeout rose
from 1 s to 10 s, since a stamp may be 5 s old. A replacement does not wait for it, and a handover only if
some node is complaining or fewer than 2f+1 endorse it.

Each endorsement can now hold a finding of 9 KB, so a page of evidence has two items instead of four
(computed: 31 nodes, 560 KB per item, and 2 MiB per message).

## Tests

| case | test | control |
|---|---|---|
| 1 | ledger `only_nodes_that_heard_a_quorum_...` | the correct node has heard the quorum: a replacement |
| 2 | ledger `a_successor_that_withholds_...` | all submissions are ordered: a handover |
| 3 | ledger `a_handover_is_recorded_with_the_findings_...`, sim `handover_does_not_bury_live_complaints` | one finding, or none: no measurement is shown |

## What remains

- Hostile nodes that complain to one correct node and vote with it get `unconfirmed` in place of a rule.
  The findings are recorded, but prove only one correct complainer if there are just f+1.
- A node's vote on complaints stands until the view ends. If that node never receives a later handover,
  it and f hostile nodes record a replacement. A quorum of complaints was then live at a correct node.
- Metrics and the status page count `unconfirmed` among the replacements, so that it raises the alert.

## Two other findings of the ledger's review

- **256 open steps.** A joined step kept the older end time, so a fall moved back a reservation that
  preceded the error by the error's size. The joined step now takes the newer end time, and a time inside it
  moves only to its start. Test `a_fall_keeps_the_lifetime_...`; 10 steps are the control.
- **Replayed invalid signatures.** The quota counts only requests that the operator signed around an invalid
  signature. Validity does not depend on the ledger's state, and `admin submit` drops invalid signatures
  unless the number is already decided, which the ledger answers without a check. So the quota reaches only
  an operator whose own program signed two such requests. Remembering failures across blocks would need
  unbounded state. The limit is now documented, and unchanged.

## Seed 100530

A node read a message under its old keys, received the new keys, and reported the message 2 ms later at its
next poll. The checker looked at the keys of that moment. It now notes the senders as the messages are read.

## Seed 103662

A handover never completed, and no later one could in that view. Starting nodes had journalled the proof,
and lost power before they could sign their votes. Each then repeated the proof, and ignored it as known.
A proof is now redundant only if the node has also voted. Test `handover_completes_although_...`.

## Seed 104209

With a lane budget of 10 KB, a correct lane stopped for good after several quick view ends. Admitting the
batch above the certified tip into a full lane, as the only change, makes the seed pass.

## Seed 107764

A forged snapshot of height 0 was restored, since no certificate covers that height, and the node then
executed block 1 on false balances. The decoder now compares such a snapshot with the cluster file's opening
state. Test `no_altered_snapshot_of_height_0_...`.

## Seed 116465

A node that catches up from block certificates does not advance its committed cut, which alone pruned the
lanes' certificates. They exceeded their documented bound. Delivery now keeps only that many of delivered
batches. Dropping all of them was not tried: the node may still have to prove such a tip to vote.

## Second reading of changed tests

| change since the release | verdict |
|---|---|
| the final audit let any node that had lost data lack early blocks | weaker; now only in runs that restore a snapshot |
| the limit on a node's failed evidence was pinned to rule version 1 | weaker; version 2 has its own test now |
| the simulated bank reaches f+1 nodes after 800 ms | easier from 7 nodes on, and the client's slowest schedule. The client resends only four requests at a time, which is not modelled |
| blame is excused at a node with old keys, whatever the message | weaker, but only after a key change, which no run had before |
| result code rows are compared in any order | the order is no longer checked; the rows are |
| `OneChain` from counted proposals, and the wider `Memory` | new checks, so no loss; both are below the letter of their invariants |
| conflicts, `EarlySequence`, the 15 s margin, page counts, vote events, endorsement causes | as strict |
