# Ledger time comes from the proposal

## Problem

Expiry and the id window need a time that all nodes derive alike, that f nodes can neither advance
nor freeze, and that does not block a re-proposal after a long stall.

## The first design: stamps on batches

| option (argued, not measured) | fault |
|---|---|
| the primary stamps the proposal; voters compare it with their clocks | a re-proposal after a stall fails the check for ever, or must be exempt; a primary can lag time within the tolerance |
| the proposal names 2f+1 statements and takes the median of their clocks | a hostile node sends the primary a statement that nobody else has, and every voter must fetch it on every proposal: one more round trip, charged to a correct primary |
| the proposal carries those statements | 11 KB per proposal instead of 0.6 KB, five instances, twelve receivers |
| each batch is stamped by its owner, and ackers refuse the future | none found at the time |

Rule version 1 took the last one, and it was wrong twice. A batch keeps its stamp through a stall: with 2 of
4 nodes paused for 30 s, a transfer settled 27 s after its expiry. And the bound for acks was the highest
time that f+1 clocks had *ever* shown, so one short error of all clocks stayed for good.

## The second design

Version 2 takes the first option, and answers its objection: a lock is exempt, and a primary resigns if
its proposal went stale before it was prepared. No clock reading is remembered.

| choice | reason |
|---|---|
| the primary's own clock before the median | four low claims beside three slow correct clocks make the median slow, and the six right clocks would refuse every proposal |
| the attested time if the choice is over 4 s behind it | in that case a *slow* primary finds f clocks beside its own, and would propose a time that nobody admits |
| a resignation, not a renewal of the view | a renewal was granted once per view, so the second of six outages would end in complaints against a correct primary. Six outages of 6 s now cause none (simulated) |
| staleness is measured against the time that the primary would propose now | against its own clock, a primary with a fast clock would resign over every proposal |
| clocks are read on demand, not at each tick | a step between the tick and the proposal would put an unchecked time into it |
| backups do not check times | they are never executed, and after an outage each would be blind until it rotates |

## What cannot be had

The lower bound uses the (f+1)-th highest clock, so f high claims and one fast correct clock stop the ledger
until that clock is set. Without the bound, f+1 nodes whose clocks froze would settle expired transfers. At 4
nodes the two cases give the same readings, two high and two low, so a rule can serve only one. A stall
names its cause in the status and ends with it; a late settlement is final.

The idle heartbeat is an empty *batch* and not an empty proposal, which sends it through all instances and
the watchdog like any other.
