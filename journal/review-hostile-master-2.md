# Review of distant witnesses and hidden batches

This follows [review-hidden-lanes.md](review-hidden-lanes.md). Figures are simulated, with one seed, at 4 nodes unless a row says otherwise.
Each finding needs one distant correct node besides the hostile ones. Nothing was found that f nodes can do on the reference network alone.

## Reproduced and fixed

| suspicion | control | attack | after the fix | test |
|---|---|---|---|---|
| A complaint expires 1 s after the receiver's announcement that it repeats. A correct node with a round trip of 1.1 s votes and counts as responsive, but none of its complaints counts. The primary orders nothing and does not complain (P3). | replaced in 1.52 s without the delay | the primary stays for all 20 s, and a successor for all 30 s | 2.64 s, and 4.72 s with a round trip of 3 s | `distant_witness` |
| An overtaking batch was dated by when the observer stored it. An owner shows its ack to the primary alone, withholds its lane from one node, and fills that node's byte budget with unlinked batches. The primary's round trips are 450 ms longer, in the cooldown (P4). | it stays | replaced in 8.7 s, and in 3.5 s if only its outgoing messages are late | it stays, with no complaint under `overtake` | `hidden_batches` |

### The complaint

A complaint now lives 1 s from its arrival if the receiver has complained without a gap since the uptime that it repeats, for under 10 s. The two then complained at the same time.
This weakens R1 a little: two delayed complaints each overlap the receiver's, and need not overlap each other. Hostile nodes cannot delay a correct node's complaint, since no relay counts.
A longer lifetime for all was rejected on paper, because a node that resumes from a pause would count complaints that have ended.

The first run hid the defect: the hostile successor's own core resigned after 5 s. The test's first limit, the round trip and 200 ms, was a guess that the 3 s case met exactly and so failed. It is now 500 ms.

### The batch

The earlier argument was that f correct nodes store each certified batch, so at most 2f nodes complain. But the others can complain under another rule, and a finding lasts 5 s, in which
the owner can change its target. Here the former primary, which has no cooldown, complained under `lag`. A batch is now dated by the acks of f nodes other than the primary, which every node sees.

Withholding alone reproduced nothing at 4 or 7 nodes, since the target fetches the batches that its peers ack. The runs use a lane budget of 256 KiB. With production's, each turn takes 24 MiB.
False acks of two nodes in 7 do not shield a primary that holds a lane, also if they begin in the view before.

## Reproduced, and not fixed

The new-view timeout follows the observer's own pings. One distant node measures all of them long, and a replacement needs its complaint. The docs had said that this takes two such nodes and false pings.
Cells are the time from a handover to the end of the hostile successors' views.

| nodes, and the one node's longer round trip | own pings | the 2f-th highest of the pings that peers announce |
|---|---|---|
| 4, none | 0.50 s | 0.50 s |
| 4, 500 ms | 2.34 s | 0.97 s |
| 4, 900 ms | 3.95 s | 1.39 s |
| 7, 500 ms | 4.49 s | 1.90 s |
| 7, 900 ms | 7.71 s | 2.70 s |

The announced pings passed every test, and were dropped. If the four nodes that understate their pings in `framing` are the primaries of views 7, 9, 10 and 11, three correct successors are replaced.
With the own pings none is. That would break P4, while the longer views stay within P3.

## Tried, and nothing found

At 13 nodes, four owners send a correct primary a certificate for each batch and no batches, hide their acks and master votes, and accuse it. With 100 requests/s per hostile lane, no correct
node complained in 4 s. The certificates were not padded with links, so the exhaustion of the primary's fetch budget is still untested.

## Read, and not run

- **The cap on the forwarding pause** holds on paper: the pause and one interval, less the forwarding delay, give 150 ms against 200 ms.
- **Both fixes for a restart in a takeover** hold. At most f correct nodes join by the first certificate, so their larger backlog cannot frame a successor. Restoring a takeover also starts a pending cooldown, at that node only.
- **The refactorings of the core** (`ConditionTimer`, `Term`, `check_signatures`) change no condition.
- **The last review's remaining items** each need a fault besides the hostile nodes. The primary that hears correct nodes late and the lifted bar were missing from the tables in the docs, and are there now.
