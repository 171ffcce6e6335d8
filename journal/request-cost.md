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
| half as many generators, which wake every 1 ms | 69.6 | generators 14.5 | 104 | yes, with 2 ms, for a presigned load without shaped links |
| a client writes every 8 ms | 71.4 | generators 17.7, `banks` 11.0 | 105 | only while receipts are slow |
| `banks` threads poll every 6 ms instead of 2 | 76.2 | `banks` 11.1 | 109 | 4 ms, with four threads |
| rounds of 2,048 signatures | 74.9 | `verify` 25.7 | 131 | no |
| rounds of 4,096, without substitutes | 75.9 | `verify` 25.2 | 200, and a p99 of 1,588 | no |
| Reno instead of BBR | 78.2 | | 107 | no |
| huge pages, and no purging of freed memory | collapsed | generators 19.8, `banks` 11.5 | 228 | no |

A fixed longer write interval would cost wide-area banks several milliseconds while processors are idle. The interval is therefore a sixth of the latency beyond 1.5 times the connection's least, from 1 to 16 ms.
A connection that has never seen a calm cluster stays at 1 ms.

Larger rounds seem to lose more than they gain because a lane's window allows 100 ms of queue, and a request passes two rounds.

**A wrong guess.** Receipts were mostly Merkle paths, so a message now leaves out the siblings that the previous path has. That saves bytes on a node's uplink, and **no measurable processor time**:
one of the three controls had full paths, at 75.9 µs. The index of recent receipts, 5 to 8% of `banks` once a busy bank resends, now uses tables that fit the cache. It was not measured alone.

