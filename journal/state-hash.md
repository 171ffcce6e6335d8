# The state hash

## Problem

Every block header holds a state hash, and blocks come up to 100 times a second. The state of 2,400 banks encodes to 228 KB.

## Options

A running hash of each block's changes is the cheapest, but it is not a function of the state: a snapshot from a peer cannot be checked against it, and memory that is corrupted between two changes goes unnoticed. It was not built. The choice was a hash of the state itself, with cached digests for partitions of consecutive banks, and the question was the partition size.

Execution time per transfer with the hash included, from `cargo run --release -p dimora-ledger --example execution_cost`. Each cell is the median of three alternating runs, on a shared host with a load average of 75, so only large ratios mean anything.

| banks per partition | 2,400 banks, 1 transfer per block | 2,400, 800 per block | 24,000, 1 per block | 24,000, 800 per block |
|---|---|---|---|---|
| 1 | 106 µs | 1.11 µs | 994 µs | 2.9 µs |
| **16** | 10.5 µs | 1.00 µs | 58 µs (worst 289) | 1.9 µs (worst 3.4) |
| 64 | 9.1 µs | 0.88 µs (worst 1.52) | 24 µs | 2.4 µs |
| all | 103 µs | 0.93 µs | 1,148 µs | 2.8 µs |

One digest per bank looked like the finest and therefore fastest cache. It is no faster than no cache, because a digest is nearly as long as the account that it stands for. At the peak load the cache gains nothing at 2,400 banks either: 800 transfers touch most partitions. It pays on small blocks and with many banks. 16 and 64 cannot be told apart at 2,400 banks, and 16 stays because a partition also rehashes one digest per pending transfer of its banks.

Members and commands have one digest of their own, which only administration clears. The id window was not covered at first, because a hash of a set of 1.5 billion keys would cost more per transfer than execution does. [id-log.md](id-log.md) found a cheap way.

## The rest of execution

A request keeps its encoded bytes and decodes transfers on demand, with the reference inline, so a transfer allocates nothing. With a 32-byte reference a single signed transfer has 162 bytes, and one of 100 in a request has 63. Decoding took 0.45 µs and 0.14 µs per transfer, and execution without an index 0.82 µs and 0.40 µs. The profile of the bulk case is flat: SHA-256 is the largest part, then copying and the account lookup.
