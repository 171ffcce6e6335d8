# The first block after a stall

## Problem

A silent primary in the cooldown leaves a backlog of 140,000 requests, and I3 puts all of it into the
successor's first block. From the first vote to the first receipt took 530 to 700 ms against a limit of
500, and 194 ms in the simulator, where processing is free.

## Where the time went

| step | ms |
|---|---|
| view change and agreement | 130 to 160 |
| assembling the block, and its sync | 50 |
| id lookups | 30 to 50 |
| execution | 130 to 200 |
| Merkle tree | 60 |
| removing the block from the index of resends, before the reply was sent | 30 to 40 |
| replies, and building all receipts before sending one | 65 to 100 |

A request is two allocations that were last touched seconds ago. Six passes that only summed sizes or
counts each paid a cache miss per request.

## Changes

A batch keeps its sums, execution loads a batch's bodies together, the index of resends forgets a block
at its next use, and the thread that builds receipts yields. They were measured only together.

| alternating runs of `replace-four-silent` | the last three stalls, ms |
|---|---|
| before | 532, 642, 668; 525, 559, 586 |
| after | 474, 571, 591; 463, 483, 463 |

## Not built

A small first block would give a receipt at once, but I3 exists so that a hostile successor cannot do
exactly that. Hashing outcomes on several threads would save under 45 ms, and less where 13 nodes share
a host.

[The opening of a view](view-opening.md) later gave small first blocks and kept I3.
