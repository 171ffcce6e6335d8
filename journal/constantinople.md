# Against Constantinople on one host

**Problem.** The target of 450,000 transfers/s was set as twice Constantinople's published 224,709, and the two had never run side by side with tuned settings.

**That figure is outdated.** Its `PERFORMANCE.md` at commit 08d9962 (branch `store-file-count` of commonwarexyz/constantinople, November 2026) reports 706,000 to 738,000/s with a stable leader,
and 342,000 to 345,000/s with rotating leaders, on 50 machines of 16 processors in two regions. Dimora has not reached the first on any machines.

## Method

That commit takes its Commonware crates from crates.io, and has the stable leader. Its optional indexer and its evidence for single transactions were removed, since they need crates from Git.
It listened on loopback, had page caches of 768 MiB, and logged its progress every second. Both systems were built with thin LTO for generic x86-64, and use the same SIMD verifier. Dimora was at 358bc80f.

Both ran 4 nodes on one disk and all 32 processors of a virtual machine (AMD EPYC Zen 4, with AVX-512 IFMA), alternately, for 10 s, **with live signing and one transfer per signature**. The hypervisor withheld up to 5.5 processors.

| | Constantinople | Dimora |
|---|---|---|
| load | closed loop: 48 streams, each with one HTTP request of 2,500 transfers among 2,500 accounts | open loop: 2,400 Zipf banks, each with its own TLS connections |
| signature checks | every validator, and its relayer is a fifth full node | 2 of 4 nodes |
| duplicates | nonces | an index of random ids |
| state | a Merkle tree over accounts | a running hash, and each account's history |
| the sender gets | one unsigned report per batch | a receipt per transfer, which it verifies |
| a slow or censoring leader | not measured against other instances | measured by backup instances |

## Results

| round | withheld processors | Constantinople: per second | mean latency, ms | validators, µs per transfer | Dimora, 250,000/s offered: p50 / p99, ms | lateness, ms | nodes, µs per transfer |
|---|---|---|---|---|---|---|---|
| 1 | 4.6, 4.8 | 177,000 | 677 | 75 | 146 / 325 | 11 | 46 |
| 2 | 4.8, 5.5 | 179,000 | 672 | 75 | 135 / 325 | 10 | 46 |
| 3 | 0.5, 0.5 | 214,000 | 560 | 70 | 70 / 103 | 3 | 42 |

Dimora settled every transfer. Constantinople's latency is its transfers in flight over its rate, and its relayer took 3.2 to 3.6 more cores.
It left about 8 processors idle, so more tuning may raise it. Dimora's figure is a rate that held, not its capacity.

| Dimora's other runs | withheld | result |
|---|---|---|
| 400,000/s, live, 8 s | 5.7 | **collapsed** to about 130,000/s |
| 200,000/s, live, 10 s | 7.3 | all, p99 229 ms |
| 450,000/s, presigned, 20 s | | no result: the run was cut off after 55 s, before its report |
| 450,000/s, presigned, 10 s | 0.5 | **all**, p50 104 ms, p99 175 ms, lateness 5 ms, 54 µs per transfer with the generators |

## Tuning

One run of 5 or 6 s each. The first row was used above.

| leader | async and Rayon threads | block limit, MiB | transfers in flight | withheld | per second |
|---|---|---|---|---|---|
| stable | 3, 8 | 4 | 120,000 | 2.4 | 180,000 |
| stable | 3, 14 | 8 | 302,000 | 4.9 | 140,000 |
| stable | 3, 12 | 2 | 54,000 | 5.9 | 137,000, at 397 ms |
| stable | 4, 6 | 6 | 160,000 | 8.0 | 150,000 |
| stable | 4, 12 | 6 | 160,000 | 0.2 | 173,000 |
| rotating | 4, 8 | 4 | 109,000 | 3.4 | 158,000 |

The withheld time varied more than most settings did. 13 nodes were not compared.
