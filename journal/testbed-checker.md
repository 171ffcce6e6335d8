# Checking a history of millions of transfers

## Problem

One minute of the reference scenario is 2.4 million transfers. The checker has to find one lost or doubled transfer or one stale read among them, in seconds, and must not share the ledger's mistakes.

## Options

1. **A general linearizability search.** It is exponential in the number of concurrent operations, and about 8,000 are in flight at any time. Not tried.
2. **Run the ledger's state machine on the blocks and compare outcomes.** Fast, but a bug in duplicate detection is then in both copies.
3. **Take the account entries as a claim and check them.** Every receipt names its block, so the order is given and nothing has to be searched. The checker recomputes balances from the entries, merges entries and answers by (payer, id), and checks real-time order with one table of the earliest receipt per height.

The third is built. The state machine only produces the entries, and the certified state hashes tie those to what the nodes computed. The first design compared positions within a block. Heights turned out to be enough: a block is complete before its first receipt exists, so a request sent after that receipt must be in a strictly later block. That mattered because statements carry heights only, so the same checker runs unchanged on a remote cluster that it can read only as a bank.

With pruning there are no entries. Each closing balance is then compared with the bank's receipts, which still exposes a lost or doubled transfer but not which one.

## Definitions that had to be chosen

- **A paused primary.** The watchdog must replace one that stays paused, and must keep one that pauses for a second. If every pause counted as "down", the second kind of scenario could never fail. A pause or a partition justifies a replacement only if it lasts 2 s.
- **An offline bank's backlog** is scheduled at its return. Otherwise the worst bank's wait measures the bank's own outage.
- **Throughput** is divided by the span of the receipts when that exceeds the load's duration. Dividing by the duration alone credits an overloaded cluster with the offered rate as long as it drains in the end.
- **The resume time** counts only requests sent after the outage began. At first it took any receipt, and showed 1.7 s for a restart whose primary was still down: the receipts were for blocks from before the power loss, and new transfers waited about 5 s.
- **A quorum outage** starts after the kill has completed and ends before the restart begins, and nodes count as connected through relays. Every error in it makes the P5 check more lenient, never wrong.

## Power loss

SIGKILL leaves the page cache intact, so it tests no fsync. FUSE and device-mapper need privileges. Buffering writes in the node until a sync would make a plain `kill` lose data too. So writes go to the real files, and an undo log in the node's process keeps what they replaced. At a power loss the log is applied and one write is torn.

The lock that stops all I/O is not held during the real fsync. If it were, the power would wait for every sync in progress, and nearly all unsynced data at any moment belongs to one.

To show that it sees a missing sync, file syncs were turned into no-ops for the last second before all four nodes of a small cluster went down. With `kill` the run passed. With `power_loss` the checker reported lost blocks, stale reads and nodes that never voted again.

## The generator as the bottleneck

The first run of `five-down.toml` at 40,000 requests/s saved nothing for its last 28 s, with a quorum up. The backlog of the outage had outgrown the client's limit of 131,072 requests per bank, and every refused request tried again ten times a second on the generator's threads. A bank's backlog now waits in order behind 32,768 requests in flight, and the same scenario drains. Two generator threads were then still 93% busy during the outage and up to 2 s late, so a scenario with events gets four times the generators that its steady load needs.
