# Restarting a lane after a loss of data

## Problem

An owner that had lost its disk continued its lane from the newest batch that a peer showed it. If a
lost batch arrived later, the peers split between it and its replacement, and no branch reached a
quorum. Seeds 1589, 39817, 66197, 126261 and 38622 all had this root. The first three were fixed with a
longer wait or a narrower rule, and each fix left a smaller race.

Nobody can safely leave a branch. With f hostile nodes, f slow ones and an owner that has forgotten its
ack, no quorum of answers shows whether the old batch is certified.

## Options

All but the last were rejected on paper.

| option | verdict |
|---|---|
| Order a reset in the master, after which all drop their acks above the committed tip | Heights are used twice, so acks, certificates and cuts all need an epoch anyway, to tell a late certificate from a new one. |
| Tolerate forks, and order whatever the new tip's ancestors are | It gives up L1, and the store would have to keep several batches per height available. |
| An epoch whose first batch is the owner's choice | A hostile owner could offer two first batches, one to a node before its loss of data and one after. No floor bounds an ack in an epoch that nobody has certified. |
| **An epoch with a fixed origin, empty until the master has committed that origin** | Chosen. |

The origin cannot be equivocated, so any node may ack it at any time. The owner's own ack of it is the
request, and statements are already durable and repeated, so there is no new message. The epoch lives in
the upper bits of the height, so cuts, certificates, view changes and the watchdog rank tips as before.

"Empty until committed" needed no rule of its own. Acks were bounded by the committed cut in order to
make the lane floors strict, and the next epoch lies beyond that bound.

## What it cost

- Abandoning a *certified* batch is new. A node that has answered a resend with "already certified"
  relied on that batch, so a hostile owner could have swallowed the resend. The node now queues it again.
- A voter may see the origin certified and never the old tip in an earlier proposal. With one certificate
  per lane the primary could not have proven that tip, and a hostile owner could have framed it. A lane keeps two.
- The watchdog estimates the transfers of batches that it lacks, and would have counted 2^40 of them.
- Lane floors are twice as high, 1,024 batches. Heartbeats now follow the batch interval.
- In a stall of the master of more than 1,024 batches, about 5 s at the peak, lanes pause and requests queue.

It removed the owner's special ack floor, the repetition of its unacked batches, the wait for 2f+1 peers
at its tip and two delays of 1 s. The simulator no longer excuses a second batch at one height after a
loss of data that the node has noticed.

## Evidence

`lane_resumes_although_a_lost_batch_arrives_after_the_recovery` fails on `bc3c69b` with the acks split
three ways. Two further tests fail if abandoned requests are not queued again. The new `abandon_epochs`
behaviour is drawn for 2 of 17 hostile faults. The exhaustive model does not cover lanes.

## Lanes that floors block

A repaired node showed `voting` as soon as the master had passed its floor, which a handover makes
immediate, and went on withholding acks below its lane floors. After f+1 repairs in turn a lane had no
quorum, so it could never reach those floors.

| option (argued) | fault |
|---|---|
| only wait for the lanes before voting | the lane of an absent or hostile owner never passes |
| each owner starts an epoch whenever a peer asks | one hostile node pauses every lane for three round trips, at will |
| only report `recovering` for longer, and vote meanwhile | two meanings of one role, and the quorum count would differ from the status |
| **wait for the voting owners' lanes; an owner that is blocked for 2 s beside a floor starts an epoch** | chosen |

The backups had the same fault: a floor needed a lock above it, which f+1 waiting nodes prevent in every
later view. A node now votes in a backup's next view. That can forget a backup's lock, which nothing executes.

## Damage to the log alone

A node whose journal is intact keeps its votes, and only ends its own epoch. In 400 simulated runs that
killed all nodes and flipped a bit in the newest segment on f+1 to f+3 of them, 399 healed. In the other, two
flips hit the last commit, which recovery takes for a torn write and cuts together with a statement that had
been sent. Keeping that statement was rejected: after a real torn write it acks batches that were never
synced, and a power loss on f+1 nodes could then certify a batch that no correct node holds.
