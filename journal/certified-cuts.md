# Certified cuts, against uncertified tips

## Problem

The network floor with certified cuts is 156 to 171 ms, depending on the master's region, so a p50 of
175 ms leaves almost nothing for six syncs and their pacing. Proposing a batch before its certificate
exists overlaps the acks with the proposal.

## Both built

Commit 4f402e6 proposes the tip that the primary has stored, and 3ba3033 removes that. Voters still wait
for their own certificate, so safety is unchanged. Simulator, reference network, 13 nodes, 1,000
requests/s, no processing cost, three seeds each:

| | p50 | p99 |
|---|---|---|
| certified cuts | 195.2 to 195.4 ms | 212.0 to 212.3 ms |
| uncertified tips | 177.4 to 177.8 ms | 199.0 to 199.2 ms |

The computed floor of 125 to 136 ms needs voters that prepare on merely *having* the batch. That would
give up "one correct node has verified it" and was not built. Waiting for the certificate also makes
each proposal wait for its slowest lane, which is why the gain is 18 ms and not 35.

## Choice

Certified cuts. An owner that gives the primary one branch and the others another makes a correct
primary sign a proposal that can never be prepared. A primary cannot retract a proposal, so the watchdog
replaces it, and the owner can do the same to each successor. That breaks L3 and P4, which rank above
18 ms.

This is an argument, not a measurement. Neither the simulator's equivocating node nor a duplicated node
caused a replacement under uncertified tips in three seeds each, and I did not find out why. A safe
version needs a way for the primary to retract, and a probation for lanes that have forked.
