# What the state hash costs under rule version 2

## Problem

Two things were wrong with the hash of version 1.

- It left out the account entries, so a backup could hold an altered statement that verified.
- It hashed every pending transfer of a partition of 16 banks whenever one account there changed, and
  a block released every expired reservation. One bank could slow every block, and 64 could stall all.

## Measurements

`execution_cost`, old and new at the same time on a machine with a load of about 50 on 32 cores, median
(range) of three runs. SHA-256 ran at 1 GB/s there, which is 62 ns per 64 bytes.

| workload, 2,400 banks | version 1 | version 2 |
|---|---|---|
| a block of one transfer | 10.7 (10.5 to 11.6) µs | 10.7 (6.9 to 12.0) µs |
| the same with 24,000 banks | 45 (44 to 51) µs | 9.8 (9.1 to 14) µs |
| 800 single transfers per block, per transfer | 0.90 (0.89 to 0.96) µs | **1.50** (1.42 to 1.78) µs |
| the same with 24,000 banks | 1.8 (1.6 to 2.6) µs | **3.2** (3.0 to 3.7) µs |
| 10,000 per block in requests of 100, per transfer | 0.29 (0.27 to 0.39) µs | **0.52** (0.50 to 0.83) µs |
| a block of one transfer beside 16,384 reservations | 534 (450 to 805) µs | 7.3 (6.7 to 8.9) µs |
| the same beside 1,048,576 | 22 (19 to 25) ms | 12 (10 to 25) µs |
| the longest block while those expire | 939 (796 to 1,113) ms | 15 (14 to 17) ms |

The plain path is slower. At 40,000 transfers/s the difference is 2.4% of one core, but it lowers the
ceiling of batched load, where the executor is the limit. That ceiling was not measured again.

## The running hash

| option | result |
|---|---|
| one link per entry | four SHA-256 blocks per transfer, 250 ns, whatever the load (computed) |
| **one link per account and block, cut at every 64th entry** | 1.8 blocks per transfer and 1.2 per touched account; a pruned copy can start at any cut |
| hash a pointer into the block instead of the entry | about a tenth of the bytes, but a check then needs the block, and the verifier must follow the storage format |
| a sum of hashes | needs kilobytes per account, or a curve operation per entry, to resist collisions |

The first build collected each link in a buffer per account. It took 0.69 to 0.77 µs per batched transfer,
and the guess was cache misses in those buffers. Keeping the SHA-256 state per account instead gave 0.62
to 0.96 µs beside it, so the guess was wrong or the noise hid it. It stayed because it holds no heap memory.

## The pending transfers

| option | fault |
|---|---|
| a tree of buckets by id | a payer chooses its ids, and can put all in one bucket |
| a tree over slots with a free list | an untrusted snapshot can name a huge slot |
| **a dense list, where the last element fills a removed one's index** | the order is state, so the upgrade must sort it: a version 1 snapshot does not keep it |

Expiry takes 2,048 per block. Taking them by time would put one bank's reservation behind a million of
another's, so payers take turns. Whatever touches an overdue reservation releases it first, so no answer
depends on the backlog, apart from the payer's cover.

The panic at about 1,400 full banks was a snapshot of over 4 GiB (computed). Evicting the largest holder would
break a promise to its payees, so a global limit lowers each payer's limit to an equal share instead.

## Work that costs no money

Counting expiries per payer would stop all of a bank's instant payments when one payee is down, so they
count per payer and payee. Rejections by the payee do not count, since the payee chooses them.

Simply not recording a suspended bank's transfers, or ones that are dated far ahead, lets a replay pay: the
bank corrects the transfer, the record expires, and the first version becomes valid. A range of blocked
creation times per bank needs no records, but two mistakes years apart would block the years between them.
So a bank has 16,384 records first, and only then the range.
