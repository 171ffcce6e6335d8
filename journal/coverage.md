# One value for the history that a copy holds

**Problem.** A first height of 1 stood for "this copy has the history" in 21 places. It ignored gaps, account entries and outcomes, each of which had a flag of its own or none.
So a node deleted its state for blocks that it lacked, `status --history` succeeded without outcomes, and every ordinary signal let owners empty the last disks with old blocks.

**Decision.** `Coverage` has the intact ranges of blocks, entries and outcomes. A running store builds it from memory, without I/O, and a stopped copy from its files. Two questions are asked of it:

- *Does the node lack history?* Its oldest complete height is above the one that it must hold. That is `incomplete_history`, and may last.
- *Does it refill?* The same, without what it derives from its own whole log, and what nobody can supply: blocks that all peers have pruned, and entries and outcomes that fewer than f+1 held when all answered.

The second decides the margin. The tools that read a backup split its log at the gaps first, so for them a first height of 1 does mean a whole log.

| option | why not |
|---|---|
| a margin of the whole copies minus f+1 | f of those copies may be false claims, and entries need f+1 true ones |
| the whole copies minus 2f+1 | a cluster with f pruning nodes would have no margin for ever. A refilling node counts as failed instead |
| a node that lacks anything counts as failed | one permanent gap would take a node from the margin for ever, and operators would learn to ignore it |
| a node does not vote until it has refilled | a replaced disk would cost a vote for days, and f of them would leave no margin for a crash |
| a field in the status that clients get | released clients could not decode it. A problem is omitted for them |
| the exact ranges of outcomes at each start | it would read every file. A file counts as reaching the next until a read or the scrub shows otherwise, and `status --history` waits for the scrub |

**Left open.** A node cannot tell a pruned chunk of entries from a lost one without its height, so entries that too few peers hold are still refused as pruned, while `status` reports them as missing.
Headers are not fetched: a node signs them for renewed receipts, so one that f hostile nodes and a stolen key had sent would outlive the revocation of that key.

A refill still goes from the newest missing block to the oldest, and not to the rarest first. Only the chain from its own log proves an old block, and a node announces one first height.
A later node that started at the rarest range would fetch the blocks that an earlier one is fetching just then, from the same few holders, so no further block would be saved (argued, not
measured). A gain needs the nodes to divide that range among themselves, to announce sets of ranges, and to trust an old certificate alone.
