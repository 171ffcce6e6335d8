# A power loss while a lane is forked

## Problem

With 4 equivocators, a power loss on all nodes unseated a correct master (`independent-check.md`). The
guess was that the primary could no longer prove a tip that it had proposed: certificates of lanes are
not journaled, 5 correct nodes have acked the tip and 4 the fork, and the hostile ones stay silent.

## Confirming it

| simulated run | result |
|---|---|
| 13 nodes, 4 equivocate before and after the power loss, 10 seeds | no replacement: they repeat their acks |
| the same, but they are cut off afterwards | 1 of 10 seeds had six replacements in a row |
| 4 nodes, scripted: only the primary holds its last proposal | one replacement under `lag`, as guessed |
| 4 nodes, scripted: a backup has committed the tip, and the master has not proposed it | **eight replacements in 17 s, without end** |

The guess was right and incomplete. In the second case every node timed a batch that no primary could
ever propose. My first script for it passed, because frequent checkpoints had saved the hostile ack.

## Options for the proposal

| option | verdict |
|---|---|
| journal each proposal's certificates | at least 9 statements more per proposal |
| journal them only for a lane that is seen to fork | the owner can send the fork after the restart |
| the primary resigns | a shorter stall, and still a replacement |
| **a view change that keeps the primary** | chosen: it writes nothing in normal operation |

Views already had a rotation, which only the backups used, and the safety argument does not depend on who
leads a view. A hostile primary could propose on time and withdraw each proposal before its commit, so a
node grants one renewal per view and start, and withdrawn proposals stop counting.

Nodes used to drop the rotation from the master's votes. They now amplify it at f+1, or a recovering node
whose floor is in the next rotation could wait for ever. Hostile nodes gain nothing that they lacked: to
choose a rotation they need a correct vote for the next view, with which they can end the view outright.

## Options for the backup's commit

A backup's certificate could serve as proof of its tips. But a voter accepts any digest at a height that
it has delivered, so a lagging node could be told a false one. Instead a backup's commit starts a batch's
clock only at a node that knows the batch to be certified. That node can prove it to the primary, which is
the rule that the certificate's allowance already followed.

## Result

In both scripted cases the view stays, and a request sent 1.5 s after the restart is answered within 1 s.
One run of `audit/equivocate-power-loss.toml` replaced the four hostile primaries and no correct one. The
fault did not show in every earlier run, so that run alone proves little.
