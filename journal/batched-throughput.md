# Throughput with 100 transfers per request

## Problem

The target is 1,400,000 transfers/s for 20 s, with 13 nodes on one host, and 700,000 as a first
pass. Every node stores and executes every transfer.

## Roofline

| resource | measured | cost per transfer | limit for 20 s |
|---|---|---|---|
| disk | 2.2 to 2.6 GB/s for the first 19 GB, then 0.52 to 0.68 | 13 × about 125 bytes | about 600,000/s; 350,000/s for ever |
| processors | 32 | about 25 µs in all when the host is full | about 1,200,000/s |
| load generator | 1.5 to 2.3 cores | | not the limit |

The disk was measured with 13 writers of `dd bs=1M oflag=dsync`, in ten steps of 2.7 GB. The signed
bytes alone, 64 per transfer, are 23 GB at the target. So this disk cannot meet it with any index.

## Results

`loopback-batched.toml`, old (bc3c69b) and new (3a4000a) alternating on an otherwise idle machine.

| offered per second | data on | old | new |
|---|---|---|---|
| 420,000 | disk | carried for 19 s, then stalls | |
| 490,000 | disk | | p99 80 to 176 ms for 18 s, then stalls (2 runs) |
| 560,000 | disk | falls to 160,000 after 4 s | p99 96 to 142 ms for 17 s, then stalls |
| 700,000 | disk | falls to 150,000 after 3 s (2 runs) | p99 106 to 301 ms for 12 s and for 17 s, then stalls |
| 700,000 | tmpfs | carried for 12 s, then falls to 300,000 | |
| 910,000 | tmpfs | | p99 63 to 91 ms for 14 s, then falls to 600,000 |
| 1,050,000 | tmpfs | | carried for 4 s, then falls to 700,000 |

Each stall of the new version comes after 14 to 20 GB have been written, with the processors idle or
waiting for the disk. tmpfs has no fsync, so those rows only
locate the processors' limit. Every completed run settled every transfer once. On a machine that lost
up to half of its processor time to other tenants, neither version carried 420,000/s.

The host of the other measurements has a disk that allows a longer burst. Single runs of the new
version there:

| offered per second | result |
|---|---|
| 420,000 | passed: p50 82 ms, p99 136 ms, 12.5 node cores |
| **560,000** | **passed: 557,311/s, p50 93 ms, p99 187 ms, 13.1 node cores, 284 MiB per node** |
| 700,000 | one run kept p99 under 1 s in every second, and was stopped before its check; a second failed with 620,068/s and p99 6.9 s |

A stall of one second is enough to lose the rest of a run: banks resend, and the duplicates take the
capacity that the backlog needs.

## What the profiles showed

| finding | change | effect |
|---|---|---|
| the id index was the largest cost | [id-log.md](id-log.md) | see there |
| a transfer was decoded three times through `io::Read` | read it in place | see there |
| 23% of the host went to first touches of memory, which this hypervisor backs on demand | reuse the memtables; release the page cache of a segment that filled within seconds | those kernel functions left the top of the profile |
| the executor's thread was at 89% with 17% of the host idle | history on its own thread; the next block's lookups prepared on another | 69%, and no gain in the peak rate, which the disk and the resends bound |
| a history entry took 7.5 bytes | omit a repeated block and consecutive indexes | not measured alone |

The third and fourth rows together cut the host's processor time for 13 s at 910,000/s offered from
372 to 308 s. That is one run each, and the second stalled for three seconds, so it overstates the gain.

The reply no longer waits for history, merges or the start of a checkpoint. With one transfer per
request and 400 per block, the executor's whole work on a block went from 491–543 µs to 358–381 µs,
and 0.1 µs per transfer moved to other threads.

## Failures

- I also released the cache of old id pages. One lookup in about 200,000 then read the disk on the
  executor's thread, 3 to 5 ms each, and every run stalled at 10 s, when all nodes merged their id
  runs together. The pages now stay cached and the merges are staggered (057c85b).
- I blamed that stall on the scrub, which does not run until an hour after the start.
- The first second of a run on a host with cold memory is spent in page faults while the heaps grow.
  Nothing in the node avoids that.

## Not tried

A cheaper fingerprint than SHA-256 would save about 8% of the executor's time. It would let a payer
forge a reference for its own receipt more easily, so it stays.
