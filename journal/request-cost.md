# The cost of a request on one host

**Problem.** 4 nodes and their presigned banks were to settle 450,000 transfers/s on one host of 32 processors, and saved 276,000 to 298,000.
That rate allows 71 µs per transfer for everything. The known figures came from a collapse.

All runs are on an otherwise idle virtual machine of 32 AMD EPYC (Zen 3) processors without AVX-512, on disk, with 2,400 Zipf banks and **one transfer per request**.

## Below the capacity

Microseconds per transfer at 300,000/s, summed over all processes, in three runs of 8 s. The p99 was 156 to 170 ms, and the generators 3 ms late.

| threads | measured | floor | what the samples show |
|---|---|---|---|
| `verify`, two checks per request | 26.0–27.5 | 16: twice a square root of 4.2, point additions of 3.0 in rounds of 4,096, and 0.8 for hashes and scalars | 45% in the square root for R, 38% in point additions, 2% in the kernel |
| generators and client library | 19.8–20.5 | 5: one client on one thread, less its signature | 36% in the kernel, and no function over 5% |
| `banks` | 12.3–12.9 | 5 | 35% in the kernel, and no function over 5% |
| all other threads | 16–17 | 6 | SHA-256 14%, copies in `links` 5% |
| **sum** | **75–78** | 32 | |

The floors of `banks` and the other threads are those of `where-the-time-goes.md`. All floors are for an unshared core, and two of the 32 processors probably share one. At 450,000/s about 135,000 writes per second carry submissions, and 50,000 carry receipts (computed).
Each finds its connection's state outside the cache at both ends. So the lever for the two flat profiles is the number of writes and wake-ups.

## A collapse below the capacity

Two of eleven runs at 300,000/s had a p99 of 3.4 and 4.1 s, and `verify` took 40 and 42 µs in them. A verifier that is 75 ms late gets a substitute, and after 150 ms all nodes verify,
both for 10 s. On a busy host that is an overload, which keeps the verifiers late.

| option | verdict |
|---|---|
| **a lane with 25,000 requests/s waits 300 and 600 ms, and its substitutes stay for 0.5 s, or while a verifier lags by 300 ms** | Chosen. Lighter lanes are unchanged. A hostile verifier can delay a heavy lane of 4 nodes by up to 300 ms instead of 75 |
| timeouts by the number of waiting signatures | A pause at the start of a load finds few, and the substitutes then stay for 10 s of the full load |
| no substitutes | Measured as a control. A hostile verifier would delay its lanes by 1 s |

The lanes' rates were 5 to 10 s old, too late for this and for the balance of the verifiers. A window of 16 blocks now counts if it shows over twice the known rate.
The master's primary also counts as verifying 120,000 signatures/s more: on 13 machines a primary that had lost cores verified 65% of the batches, and its proposals took 77 ms instead of 24.

## Each change alone

One run each at 300,000/s, through temporary switches, against 75 to 78 µs in the three controls. Differences under 2 µs in the sum are within their range.

| change | sum, µs | its threads | p50, ms | kept |
|---|---|---|---|---|
| controls | 75.0–77.7 | | 103–104 | |
| half as many generators, which wake every 1 ms | 69.6 | generators 14.5 | 104 | 2 ms and a fifth fewer, for a presigned load without shaped links |
| a client writes every 8 ms | 71.4 | generators 17.7, `banks` 11.0 | 105 | only while receipts are slow |
| `banks` threads poll every 6 ms instead of 2 | 76.2 | `banks` 11.1 | 109 | 4 ms, with four threads |
| rounds of 2,048 signatures | 74.9 | `verify` 25.7 | 131 | no |
| rounds of 4,096, without substitutes | 75.9 | `verify` 25.2 | 200, and a p99 of 1,588 | no |
| Reno instead of BBR | 78.2 | | 107 | no |
| huge pages, and no purging of freed memory | collapsed | generators 19.8, `banks` 11.5 | 228 | no |

A fixed longer write interval would cost wide-area banks several milliseconds while processors are idle. The interval is therefore a sixth of the latency beyond 1.5 times the connection's least, from 1 to 16 ms. That least counts as at most 250 ms.

Larger rounds seem to lose more than they gain because a lane's window allows 100 ms of queue, and a request passes two rounds.

**A wrong guess.** Receipts were mostly Merkle paths, so a message now leaves out the siblings that the previous path has. That saves bytes on a node's uplink, and **no measurable processor time**:
one of the three controls had full paths, at 75.9 µs. The index of recent receipts, 5 to 8% of `banks` once a busy bank resends, now uses tables that fit the cache. It was not measured alone.

## Together

With half as many generators and a fixed interval of 16 ms, polls of 4 ms, rounds of 4,096, huge pages and no substitutes, one run of 8 s at 450,000/s took 57 µs, with a p50 of 256 ms and a p99 of 1,756.
The changes that were kept, as of 8624790f, gave these runs on another instance of the machine. They start at the full rate.

| offered/s | duration | receipts/s | p50 / p99, ms | lateness, ms | µs per transfer | `verify` | generators | `banks` |
|---|---|---|---|---|---|---|---|---|
| **375,000** | 30 s | **all** | **130 / 225** | 7 | 68 | 25.8 | 15.5 | 10.8 |
| 400,000 | 30 s | 377,000 | 581 / 5,488 | 40 | 70 | 27.7 | 15.5 | 10.8 |
| 450,000 | 30 s | about 300,000 | stopped before it had drained | | | | | |
| 450,000, the machine's first run | 8 s | 262,000 | 1,862 / 9,295 | 70 | 101 | 28.7 | 29.8 | 16.1 |
| 450,000, with queue targets two to three times as long | 8 s | 314,000 | 902 / 6,121 | 75 | 84 | 30.7 | 21.5 | 14.1 |
| the same, with rounds of 2,048 and no purging | 8 s | 344,000 | 788 / 4,996 | 59 | 79 | 28.5 | 19.7 | 13.3 |
| 450,000, with no purging | 8 s | 337,000 | 740 / 5,685 | 50 | 80 | 29.1 | 20.2 | 13.4 |

`verify` no longer rises to 37 to 42 µs in an overload. But the generators and `banks` cost more than with the fixed interval, and two corrections followed, **neither measured on this machine**:

- The generators of the small banks were 62 to 80% busy and those of the large ones 21 to 38%, so the former were probably the limit. A generator now takes 25,000 requests/s instead of 40,000.
- A connection that opens in an overload took that latency for the usual one, and wrote every millisecond. That is the reason for the 250 ms.

On a machine with AVX-512 IFMA, with both corrections, one run of 10 s sustained **450,000/s** with a p99 of 175 ms. It took 54 µs: `verify` 12.3, generators 17.0 and `banks` 10.3.

## What stands in the way

**Processor time.** At 68 µs, 450,000/s needs 30.6 of the 32 processors, and no run used more than 27.5.

- **The square root for R**, 12 of the 68 µs. The bank or the entry node could send R's other coordinate, but curve25519-dalek 5.1 cannot build a point from both, and we write no curve arithmetic.
  The verifiers that take several roots per vector need AVX-512 IFMA. Fewer than two checks would let a hostile node order a forged request.
- **One write per request of a small bank**, and one per bank and block for its receipts. Only a longer wait removes them.
- **Above the capacity a request costs more**, so the rate falls by a tenth to a fifth.

## One client on many threads

`client_benchmark` on the same machine, with live signing and one transfer per request. It now also prints the time of a signature alone, which differs between the machine's instances.

| build | threads | 1,000 requests/s | µs each | a signature alone |
|---|---|---|---|---|
| shortened paths and three allocations fewer, one run each | 1; 8; 16 | 69; 294; 329 | 14.4; 21.2; 22.9 | 9.3; 9.9; 11.4 |
| another instance: with padded locks and no lock for the era | 8 | 236, 214, 229 | 24.2, 26.5, 24.9 | 12.7, 12.3, 14.4 |
| alternating with it: the thread that delivers receipts carries the others' submissions | 8 | **262, 255, 270** | **23.4, 23.7, 22.7** | 11.3, 12.1, 11.7 |
| the same | 1 | 64 | 15.7 | 9.3 |

Eight threads miss the 20 µs. Half of their time is the signature. The rest is 11 µs against 6 on one thread, with no function over 8%: a request is signed, dispatched, written, matched and
completed on up to five cores, and its task's state has left the cache by then. A dispatcher per thread would keep it on one, but would split the ranking and the windows that catch a censoring node.

