# Certified positions and daily closes

## Problem

No command showed the clearing house a position or a payment. An auditor needs every account at one block, for any day,
without trusting a node, and reading them must not slow payments. Commit 28f8c56 had a first version. It kept only about
40 closes, reopened closed days when time fell, had a fixed offset from UTC, and did not show who was short.

## How positions are proved

| option | result |
|---|---|
| an ordered query whose outcome is the table | a receipt proves it for free. But any lane can replay the 100-byte request, and each replay makes every node build and hash the whole table. A message holds only 2 MiB, and a backup could not answer |
| f+1 nodes send the same table | nothing to verify offline, and nodes are never at the same block |
| **an extract: the accounts and the registry, with the digests of the rest of the state** | chosen. It hashes to the state hash, so a block certificate proves it, online and offline |

The extract also certifies each account's entry count and each command's digest, so a node cannot shorten `transfers` or
`commands`. An ordered read precedes it, which makes it fresh. The hash of version 4 is laid out for it. For earlier
versions the extract is simply the snapshot, which took 6 lines instead of a second encoding of three old hashes.

A read runs on the executor thread between two blocks, and pauses four times as long as it took. The first version had
only the limit of 200 queries a second, so on a ledger of 100,000 banks one operator's key could have occupied that thread.

## Where the closes are kept

| option | result |
|---|---|
| in the state | every checkpoint writes them again: about 40 MB a year at 2,400 accounts. Hence the earlier limit of 40 |
| files beside the log | they need their own backup, restore, repair and scrub |
| derived from the blocks on demand | a replay of 30 GB per day, and nothing once blocks are pruned |
| **records of the permanent log, with one digest per day in the state** | chosen. That log has backups, snapshots and repairs already. A record holds 20 bytes, so a close of 2,400 accounts is about 5,000 records |

## A close never changes

A jump of the clocks cannot be told from an outage, so it closes the open day. Reopening that day at the correction made
a close that had verified offline differ from a later one. Leaving all skipped dates closed would stop the closes for as
long as the error was large. Now only a date that had a block gets a close, and after a fall the open blocks take the
first date without one. The price: a date without a block has no close, where it had an empty one.

A close stores its heights and each account's entry counts, so `transfers --day` reads exactly the entries that the close
sums, with no search by time. That search took 19 s over 2,400 accounts.

## Time zones

A database in the ledger would make the state depend on each node's installation, and a POSIX rule string on a library's
version, and cannot express Morocco. So the command lists the offsets of 50 years, about 100 entries, and each signer's
program compares them with its own database.

## A suspension of debits is no update

The first version stored it in the bank's directory entry. That made it an update of the cluster file with a new action,
on which every released bank program fails, and it told all banks who is in trouble. It is now a set in the ledger's state.

## Measurements

A release build, 4 nodes and the command on 4 cores of a host with a load of 30 to 60. 2,400 banks, 1,000,000 transfers in
requests of up to 1,000. Times are whole runs of the command.

| command | time |
|---|---|
| `positions`, idle | 119 to 190 ms |
| `positions` while a bank imports at full speed | 116 to 301 ms |
| `positions --day --json`; `verify positions`, 1.3 MB | 159 to 175 ms; 60 to 100 ms |
| `commands`; `transfers --id` | 112 to 137 ms; 233 to 246 ms |
| `transfers --bank`, 100,000 rows | 380 to 394 ms |
| `positions --data`, `commands --data` | 1.1 s, 0.9 s |

Listing all transfers first read both entries of each. A payee's entries lie in all blocks, so each of its pages decoded
hundreds of them: the day took 125 s from the nodes and 107 s from a directory. A page now leaves out the credits before
it reads any block. In an optimized test build that takes 16.8 s and 5.5 s.

**Counting the turnover costs execution time.** In eight alternating runs of `execution_cost` on the same host, the median
went from 1.09 to 1.49 µs per transfer at 800 transfers per block, and from 0.43 to 0.59 µs at 10,000. Each account's
state grows by 112 bytes, and its hashed form by about 17. Moving the opening values and the fundings to a part that is
hashed only when it changes should halve that, and is untried. Keeping each book's encoding won most of it back
([repeat-checks.md](repeat-checks.md#cost)).
