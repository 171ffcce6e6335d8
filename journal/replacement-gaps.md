# Evidence after a power loss, and a master that hears too few nodes

## Evidence was lost with the power (R5)

`faults/power-loss-during-replacement` ended view 0 without evidence. The simulator repeats it: 7 nodes, the master killed, and all nodes lose power
340 to 620 ms later, in steps of 20 ms. At 340 and 360 ms the view ended without evidence, and at the 12 other delays that ended it there was some.

A vote was durable and its reason was not. After the restart the votes ended the view, and no node had a cause to endorse. A second window was found by
reading: the endorsement waited in the admission queue, which is in memory, until the lane sealed a batch.

| option | verdict |
|---|---|
| complain again after the restart | on paper: the old primary is back, so nothing is measured |
| endorse with the vote | on paper: a vote alone ends no view, so f nodes could complete a record that is false (`endorsed-evidence.md`) |
| seal the endorsement in the group commit that leaves the view | on paper: a lane cannot seal without a quorum or beyond its window, and an epoch can abandon the batch |
| **journal the complaints with the vote, and the endorsement until a block holds it** | no delay from 330 to 410 ms, in steps of 10, ends a view without evidence |

The complaints still expire after 1 s, but only time with a quorum counts, and the expiry is journaled too. A node that only follows other votes keeps its own
complaint, so that hostile voters among the first f+1 leave an `unconfirmed` record. The journal holds the evidence and not the signed request: a request under
a key that has since been replaced would make the node's own batch invalid.

What remains: if the complaints end over 1 s before the view does while a quorum runs, the view can get no evidence of them.

## Silent nodes and one dead link (R1)

A primary needed the median of 2f+1 clocks to propose. With f nodes silent to it and one link down it had 2f, stopped, and was replaced under `lag`
(`silent_accusers_and_one_dead_link_do_not_replace_the_primary`, which failed before the change).

The median only mattered when fewer than f other clocks agreed with the primary's own. In every other case the result was the own clock, so the requirement was
dropped for those cases. The primary then learns certificates by forwarding and commits by fetching, and stays. With f+2 silent peers it hands over as before.

| option | verdict |
|---|---|
| hand over at f+1 silent peers | on paper: that is the framing itself, under another name |
| relay the announcements | on paper: they are unsigned, so a relay could invent clocks |
| **propose on f+1 agreeing clocks** | no replacement in 12 s at 4 and 13 nodes, and no wait reaches 2 s |

Such a primary has no quorum of its own, so it refuses banks, which go to other nodes.

On separate machines, `faults/power-loss-during-replacement` then passed with evidence for both views that ended. On one host, a 9 s copy of
`keep-framing-dead-link` at 20,000 requests/s replaced nobody: the median wait was 525 ms and the longest 2.2 s.

## Handovers after a partition

`trouble/flapping-partition` on separate machines had a handover after four of its five splits, and a wait of 30.8 s where an earlier run had 9.1 s. In a 7/6 split the
primary has f+2 silent peers. The links return one by one, and a commit can reach it before their announcements. The simulator repeats that at 7 nodes when the primary's links return 1 s late.
Receipts came 0.86 s after the healing without a handover, and 1.05 to 1.67 s with one. The rest of each 3 s carried about 180,000 of the cycle's 240,000 requests, so the backlog grew.

Commits now count only 2 s after the master last had a proposal uncommitted for 1 s. A primary that leads through relays has no such stall, so its handover is as fast as before.
Requiring commits without a gap was rejected on paper, since an idle cluster always has gaps. The scenario has not run again.

## Links of 80 Mbit/s: is the rule right?

On separate machines the master is replaced once, under `lag`, 2 s after the limit starts, and not again in the remaining 33 s. So P4 holds, and the goal of none does not.
The queues that the first second builds make the primary's proposals late, and no observer can tell that from a delay on purpose. A margin that follows the backups' latency would excuse it,
and was measured earlier to give hostile nodes 1,700 ms of free delay. The rule stays, and the queue is admission's to prevent (`flow-control.md`).
