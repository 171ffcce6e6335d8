# What execution and storage cost per transfer

**Problem.** At 750,000 single transfers/s every node executes every transfer, so the slowest machines set the capacity. On 13 machines `execute` took 0.65 µs per transfer, `seal` 0.55,
`commit` 0.33, `prepare` 0.25, and the indexes and the history 0.42. The aim was half of that, and no serial stage above 0.4 µs. [large-commits.md](large-commits.md) has the pauses of the log.

## What the profiles showed

The time was in loads and stores, not in instructions. Each stage reads what another core has written, on pages of 4 KiB under nested paging. A test program that reads a random slot of 32 MiB
between 480 additions took these nanoseconds per iteration:

| | no prefetch | one at a time | 8 at once | 64 at once |
|---|---|---|---|---|
| small pages | 221 | 64 | 53 | 50 |
| huge pages | 184 | 49 | 47 | 44 |

The storage benchmark hid most of this, because it ran all stages on one thread. It now gives each its own, as a node does.

## Each change by itself

Nanoseconds per transfer, as samples of the functions concerned, in one profile before and one after. The host was shared, and unchanged threads differed by up to 20% between profiles.
Rows marked * are from the storage benchmark, and the others from 4 nodes at 300,000 single transfers/s.

| stage | change | before | after |
|---|---|---|---|
| execute | prefetches of the request, the key, both books and the output buffers, 12 requests ahead; an outcome of one transfer in 16 bytes, without an allocation | 330 | 150 |
| execute | the memtable on huge pages, prefetched 32 slots at a time; a lookup of a new id that returns at once | 105 | 55 |
| prepare | fingerprints 16 at a time, sorted by length; prefetches | 110 | 65 |
| prepare | filters tested in the order of the hashes, with prefetches; at 60 and 45 million ids* | 198 | 107 |
| prepare | 16 ribbon columns instead of 8, at 60 million ids: read calls per 1,000 transfers, of which the removed ones reach the device* | 10.0 | 7.4 |
| seal | entries ordered by account, and each link hashed in one call | 235 | 185 |
| seal | the outcomes in rows of 64 bytes | 50 | 25 |
| history | the same order of the entries | 140 | 68 |
| commit | a sender's key inline in its table | 46 | 41 |
| commit | a cache of the senders by bank, which can be prefetched* | 41 | 17 |

No hash has changed. The 16 columns cost 1.1 bytes per id, up to 268 million ids.

## All together

The storage benchmark on another, quiet host, with 9 million single transfers in blocks of 15,000, in three alternating runs beside a second benchmark. The host withheld time in the first two runs of the old build, so the third compares best.

| ns per transfer | before | after |
|---|---|---|
| `prepare` | 280, 325, 279 | 278, 281, 246 |
| `execute` | 639, 776, 592 | 526, 543, 506 |
| `seal` | 593, 654, 564 | 534, 548, 508 |
| indexes and history | 434, 381, 325 | 259, 280, 246 |
| a group commit, p50 in ms | 6.1, 5.4, 4.6 | 3.5, 4.1, 4.0 |

**That is 10 to 20%, not half**, and much less than the profiles of the shared host suggest. On 13 machines at 750,000/s, from second 15 to 22, `execute` took 0.51 µs, `seal` 0.48, `prepare` 0.33, `commit` 0.23, and the indexes and the history 0.44.
From second 30 to 45 `prepare` took 0.53 and the indexes and the history 0.56. That run was before the 16 columns. So both serial stages miss their 0.4 µs, and the id index is what grows.

## What failed

| attempt | result |
|---|---|
| one prefetch per lookup of the memtable, on small pages | the lookup rose from 70 to 109 ns. A prefetch waits for its page walk, and only adjacent walks overlap |
| a general radix sort of the entries | 32 ns, against 11 for one counting pass by bank |
| one order by account for a block of 600,000 | `seal` rose from 397 to 546 ns, since each entry missed the cache. Slices of 32,768 postings replaced it |
| huge pages for the whole heap | 833 and 900 ns against 856 and 992, for 40 to 65 MiB more. That is within the noise |

## What stands in the way

| part | ns | why it stays |
|---|---|---|
| the rules for one transfer | 150 | the profile is flat over about 1,000 instructions. A second path for plain transfers might take 70, and would write the rules twice |
| SHA-256 of the entries | 97 | 2.4 blocks at the latency of the SHA instructions. The 16 lanes need inputs of one length, and a busy account's links depend on each other. Another hash under rule version 5 would save about 45 ns (computed), and every check of a history would need each entry's rule version |
| the outcome tree | 70 | 4 blocks per request, already in 16 lanes. Receipts of 0.3.0 fix its shape |
| the filters | 100 | about 9 cache lines from memory per id |
| new pages of the cache for the id log and the runs | 10 to 100 | a virtual machine's host backs them on their first use. Resends read those pages |

A block of 600,000 transfers, as after a view change, passes the stages in turn, in about 0.6 s. Building its outcome tree beside the entries' hashes would save about 75 ms (computed), and is not built.

## A million expiries

Marking an expired reservation rewrote it, moved it between two trees and hashed it again. Now each group of expiries has a **watermark** in the state, and a reservation is marked if its expiry is at most that.
No new reservation can be below one, since ledger time never falls within a segment. The longest block of `execution_cost`, with 1,048,576 expiries, in one run each:

| | ms |
|---|---|
| release 0.3.0, in which they keep their cover | 11 |
| each one rewritten | 1,700 |
| watermarks | 389 |
| and one lookup per reservation, in groups | 271 |

The rest is reading each reservation's amount, payee and guards. Holding those in the tree of expiries would take about 30 ms and 19 to 29 MB more per million (computed). That memory is already above its target.

## Restarts

A replay now reads and seals large blocks on two other threads. A start decoded the checkpoint twice, first to check the directory before any write, and now once.
With a million reservations it takes 3, 3 and 2 s, against 4, 4 and 4. It still grows with them. Their peak memory is unchanged, at 604 to 625 MiB in all; a run whose allocator returned free memory at once had 190 MiB less than one beside it.
