# When a node on an empty disk may vote

## Problem

2f+1 nodes that were reinstalled while no other node ran answered each other's probes, found no trace of a vote,
and started a second ledger from the genesis balances. The guard was a flag for a cluster file with an update or
over 30 days old. Even with the flag, the wait ended as soon as one peer *claimed* a block, so one hostile node
defeated it.

## Options

The operators' signatures tell a founding from a reinstall. What remained was how a node without them learns that
the ledger exists.

| a node without an authorization | verdict |
|---|---|
| waits for a peer that claims a block | one false claim suffices |
| waits for a block with a certificate | a hostile node holds true old blocks. It serves the first few, and the reinstalled quorum forks above them |
| counts as having lost data, and recovers | safe, but a recovery needs 2f+1 other voters and about 15 s. If f of the 2f+1 founders are hostile and fall silent, the absent correct nodes never join, which is a stall within f faults |
| waits for f+1 peers that show a statement of their own | chosen |

One of f+1 such peers is correct and has voted, so the ledger was founded. That peer also shows any statement
of the node that it has seen, which starts a recovery as before. After 2f+1 reinstalls at most f peers hold a statement.

"Has voted" is read from the journal's own statement, not from the log, because an unfounded node fetches and stores
the blocks that a hostile peer offers. The authorization is never written to the disk: the first statement takes its
place within a tick, and an image of a disk that only waited must not found anything.

## A wrong guess

The first test of a reinstalled quorum restarted the nodes in the instant of the wipe, and they did not wait.
Certificates that were still in flight showed them their own old statements, so they went to `recovering`, which
stalls as well. The tests now keep the nodes down for a second.
