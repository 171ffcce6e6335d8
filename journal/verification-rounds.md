# Larger rounds of signature checks, on more threads

**Problem.** With several client threads, the two `verify` threads of a node were 99 to 100% busy at 290,000 requests/s. A second thread started as soon as
256 signatures waited, and a queue gave a round no more than 256, so rounds stayed small when the processor was scarcest.

Microseconds per signature by the size of the round, with 2,400 Zipf signers, on one AMD EPYC core with AVX-512, best of 25:

| 1 | 16 | 64 | 256 | 512 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|---|---|---|
| 25.6 | 10.1 | 8.8 | 7.0 | 6.6 | 6.2 | 6.0 | 5.8 |

**Decision.** `capacity-cost.md` has since lengthened the rounds of a busy thread.

- One thread takes all that waits, at most every 3 ms, as before. So nothing changes below 256 signatures per round, and rounds grow with the load by themselves.
- A further thread starts at 1,024 waiting signatures. Twice that would gain 3%, and double the time of a round, which a transfer passes twice.
- It also starts at 256, once the last round began 8 ms ago. Otherwise a thread that has lost its processor would hold up to 1,023.
- A round takes 256 from each queue in turn until it is full. A flood on one lane still delays the others by one round, and now fills the rest of it.
- A node has its cores less two as threads, from 2 to 16. The idle ones form a stack, so a light load stays on one thread. A shared condition variable
  wakes them in turn, and each would have had cold caches and its own table of decompressed keys.
- After a failed round, submissions are checked in groups of 32 before any is checked alone. One invalid signature would otherwise cost 1,024 single checks.

A fixed longer interval, such as the prototype's 8 ms, was not built: it delays every transfer at a low load, where no processor time is lacking.

**Measured** as in `client-threads.md`, without AVX-512, at 350,000 requests/s. The generators were 5 to 7 ms late at p99.

| | receipts/s during the load | p50, ms | p99, ms | busiest `verify` thread | `verify`, µs per request on all nodes |
|---|---|---|---|---|---|
| before | 285,400, 288,100, 291,900 | 204, 208, 230 | 5,893, 5,434, 6,069 | 99 to 100% | 27.0 to 27.7 |
| after | **344,800, 333,100, 343,500** | 110, 156, 119 | 180, 427, 197 | 43 to 50% | 25.8 to 27.4 |

**A wrong guess.** We expected a quarter less processor time from the larger rounds, and got about 4%. Saturated threads already had rounds of several
shares, and half of the cost is the square root for R, which no size reduces. The gain is from the threads. `execute` is now the busiest, at 70%.

**The cost in latency**, together with the client threads, in three runs each. With 13 nodes on the reference network, p50 is 191 to 192 ms before and after at 2,500/s,
and 202 to 208 against 201 to 210 ms at 40,000/s. With 4 nodes on loopback at 120,000/s it rises from 38 to 40 ms to 43 to 44, for 7% less time in `verify`.

## SIMD

commonware-cryptography-curve25519 2026.10 detects AVX-512 IFMA at run time. ed25519-simd 0.1 needs it at compile time, so one binary cannot serve all processors.
The first takes, on the core and the signers of the first table:

| 1 | 16 | 64 | 256 | 512 | 1,024 | 2,048 | 4,096 |
|---|---|---|---|---|---|---|---|
| 68.8 | 6.5 | 4.2 | 3.9 | 3.1 | 2.5 | 2.2 | 1.9 |

It verifies only messages that start with a namespace's length. The trial sets the first byte of the signed digest to 0 for requests with the nonce tag 7, which no release
has, and gives all others to today's verifier. Both agreed with the single check on the 196 cases of ZIP-215, on torsion, on every flipped bit and on rounds of up to 1,100.
In a cluster of 4 nodes at 20,000/s on a busy host, `verify` took 5.4, 4.3 and 4.1 µs per request and node, against 5.8, 6.0 and 5.5.

The trial, commit f0dcf87, was at first left out: the quiet host has no IFMA, it adds 45 crates to the node, and its authors call the interface alpha. Then 13 separate machines
with IFMA showed `verify` as a node's largest cost, with half of it in the square root for R, and it was merged.

| `verify`, µs per transfer | before | after |
|---|---|---|
| on one of 13 machines with IFMA, at 250,000/s and then 350,000/s, single runs with other changes between them | 5.2 | 2.7 |
| on all of 4 nodes on a host without AVX-512, at 200,000/s, alternating | 24.3, 24.2, 26.6 | 24.7, 26.0, 26.9 |

- Only a false acceptance could do harm, since a failed round is checked again by the scalar code. The library's authors compare it with ed25519-consensus by fuzzing, and its versions are pinned.
- Only the node depends on it. A bank's program does not.
- The zeroed byte leaves 248 bits of the digest. A client could instead draw nonces until the digest's first byte is below 32, which is a valid namespace length and needs no change of format.
  That hashes each request eight times.
- Without IFMA the square root remains: curve25519-dalek 5 cannot build a point from both coordinates.
