# Damage costs only the damaged record

## Problem

Two flipped bits on each of two nodes of four stopped a ledger for good, although every block was repaired:
recovery took any damage to the newest segment for a loss of votes, and discarded the intact journal. And one
flipped bit in a history run made a pruning node delete its checkpoint and id log, because one check covered all
derived files and its only remedy was a replay from block 1.

## The log

The journal is now kept whenever it is whole. That alone does not heal. Recovery also cut the log at the first
block that the executor could not read, so after a crash four nodes with four different damaged blocks would each
end before their own. The highest of those blocks would then be on three disks and served by none.

| option | why not |
|---|---|
| serve the blocks that were set aside | nodes fetch only from a peer that announces a greater height |
| repair before the core starts | every node would wait for peers that wait too |
| **keep the whole log, and let the executor wait** | chosen |

The core needs only the last proposal in order to vote and serve, and already copes with an executor that is
behind. The scrub repairs the awaited block first. The executor's wait also replaced a fatal error, for an id
index whose rebuild meets a damaged block.

Of 400 simulated seeds that kill all nodes and flip a bit in the newest segment of f+1 to f+3, 399 heal. In the
other, two nodes had the flip in their very last commit, which is indistinguishable from a torn write. Keeping the
journal's matching commit would let a node claim batches that it never synced, so that case remained until
the [review](review-trust.md#the-last-commit).

A pruning node that loses its id log is the exception: it sets its log aside and follows from block 1, since
fetching the whole past backwards would fill a disk that was sized for pruning.

## The history

It has its own checkpoint. The two checkpoints are not written atomically, so the history was made idempotent
instead: an entry carries its sequence number, a known one is ignored, and a gap is stored as missing entries. That
one rule covers a crash between the two files, a lost history, a restored snapshot and a replay from genesis.

For the rebuild, the first design patched chunks into the running history, which needed a merge for every partial
chunk and left the damaged runs in place. With idempotent entries a second execution can build a whole new history
and be swapped in once it is at or beyond the running one.

The first flag for a loss was a boolean. On a node that prunes it could never clear, and a search by date could not
tell pruned entries from lost ones. It is now the highest block that may be affected.

A test for "a pruned store stops when its id index is damaged" turned out to pin the fault: it flipped all runs, and
the store stopped only because of the history's.
