# Certified positions and daily closes

## Problem

No command showed the clearing house a position or a payment. An auditor needs every account at one block, for any kept day, without trusting a node, and reading them must not slow payments.

## How positions are proved

| option | result |
|---|---|
| an ordered query whose outcome is the table | a receipt proves it for free. But any lane can replay the 100-byte request, and each replay makes every node build and hash the whole table. A message holds only 2 MiB, and a backup could not answer |
| the same, limited to one per block | a hostile node can then take that slot from the operator |
| f+1 nodes send the same table | nothing to verify offline, and nodes are never at the same block |
| **an extract: the accounts and the registry, with the digests of the rest of the state** | chosen. It hashes to the state hash, so a block certificate proves it. It is the same online and offline, and for rule version 1 |

Only the last was built. The extract also certifies each account's entry count and each command's digest, so `transfers` and `commands` cannot be shortened by a node. An ordered read precedes it, which makes it fresh.

The node copies the books between two blocks, under the executor's lock, and encodes them on a reader thread. The extract is at the node's newest block, which its peers may not have executed, so the client waits for their signatures.

## Where the closes are kept

Files beside the log would need their own backup, restore, repair and proof. In the replicated state they get all four, and the price is that every checkpoint writes them. Hence the bound of 6 MiB. Turnover is counted per account during execution, because summing a day's entries would read the day's log.

A clock error of a year would close today early and leave no close for a year. So a fall of ledger time reopens the days whose cut-off is still ahead, and merges their turnover.

## Measurements

A release build, 13 local nodes on tmpfs, on a shared 32-core host at a load of 8. Times are whole CLI runs, with 2,408 banks and 24,000 transfers.

| command | time |
|---|---|
| `positions`, three runs | 211, 221, 239 ms |
| `positions --day --json` | 194, 206, 261 ms |
| `verify positions`, 1.2 MB | 99 ms |
| `positions --data` | 69, 75, 101 ms |
| `transfers --bank`, `--id`; `commands` | 207, 332; 200 ms |
| all transfers, online and with `--data` | 5.2 s and 2.7 s |
| all transfers of one day, online | 19.2 s with a binary search in every account. An account of up to 16 entries is now read in one query |

Three alternating rounds of 25 `transfer send` runs had medians of 118, 127 and 125 ms alone, and 120, 124 and 137 ms beside a loop of `positions`. The maxima were 154, 164 and 163 ms against 187, 163 and 200 ms. The reader shared the nodes' host. Neither the effect at peak load nor the cost of hashing the turnover has been measured.

## What failed

- A running node can write a checkpoint before the certificate that covers it. A pruned directory then has no provable state for a moment, so `--data` retries for 5 s.
- In a pruned directory, the chunk of 64 entries that spans the pruning boundary cannot be checked against its running hash. Those entries are reported as not searched.
