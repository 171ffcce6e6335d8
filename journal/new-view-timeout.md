# How long a successor gets

## Problem

Four hostile primaries in a row must not hold a request for over 5 s. If each got a whole lag
budget, the three that follow the first would fall in the cooldown and take 3.5 s each.

## Decision

A successor has taken over only when it has proposed everything that the backups had committed when
its view began. Until then it has no lag budget, only the new-view timeout. A new-view message alone
does not count, or a hostile successor would send one and stop. Four primaries that send unvotable
proposals hold a request for 3.66 s. Four that each release the backlog and then stop hold one for
3.73 s, which is the cooldown's limit for a single primary.

## The fixed timeout failed

The timeout was a fixed 600 ms, doubled after five failures. Every case passed, because none combined
a slow cluster with a replacement. With every disk 300 ms slower and the master killed, the view
change itself took longer than 600 ms, and the simulator showed six replacements: five correct
successors were unseated before the doubling took effect.

| option | result |
|---|---|
| a fixed 1.5 s | four hostile primaries then take over 6 s, by arithmetic |
| double after each failure | the same for hostile successors, and one correct successor is still lost |
| **three times the backups' latency from certificate to commit, between 600 ms and 5 s** | one replacement in each of 6 seeds; the hostile series are unchanged |

Only backups supply the latency. A hostile master could otherwise inflate it for its successor.
Hostile voters can raise it only to the pace of the slowest correct node, which a view change has to
wait for as well.
