# What a request costs on its way in and out, at 750,000/s

**Problem.** At 750,000 transfers/s, one per signed request, a node of 8 cores spent 1.2 to 1.9 cores on `verify`, 0.6 on `links` and 0.6 on `banks`. A tunnel took 1.5 more.

**Method.** 4 nodes on 16 cores of a busy host with AVX-512 IFMA, at 340,000 presigned requests/s for 6 s after a ramp, under `perf`. A node then checks 170,000 signatures/s, and serves 85,000 requests/s.
The figures are microseconds per transfer, summed over the nodes. Each change is on other threads, so one run shows what each gains by itself. The generators were 6 to 11 ms late at p99.

| change | threads | before, one run | after, three runs |
|---|---|---|---|
| [longer rounds](#rounds) of signature checks on a busy thread | `verify` | 7.38 | 6.02, 6.02, 5.53 |
| a received batch's requests are hashed 16 at a time; it is copied once instead of up to three times; repeats of a bank stay out of the sort | `links` | 2.38 | 2.03, 2.01, 1.92 |
| a session's wake-up polls neither the two signals that close it, nor the cluster file, nor a channel's blocks; and the first form of the [write interval](#writes), which was 2 to 4 ms here | `banks` | 9.58 | 8.43, 7.87, 7.58 |

The p50 was 119 ms before, and 122, 129 and 106 after. The threads that no change touched moved by up to 15% between these runs, so the single control makes the gains uncertain by about as much.
The profiles agree with them: SHA-256 in `links` fell from 1,468 samples to 951.

On 13 machines, with other changes beside these, a round grew from 1,200 signatures to 2,700. A signature cost about 5 µs before and 4 after, counting the time that two virtual processors share a core.

## Rounds

With IFMA a signature costs 3.9 µs in a round of 256 and 1.9 in one of 4,096, since the buckets of the multiplication cost about 0.7 ms whatever its size. The interval between two rounds is now twice
the duration of the last one, from 3 to 12 ms, and a full round has 4,096 signatures. So nothing changes while one thread is under half busy, and a slow machine gets the larger rounds first.

| option | verdict |
|---|---|
| three times the duration | By the model above it reaches 12 ms at 140,000 signatures/s, and would add 13 ms to the p50 at 250,000 transfers/s. Not built |
| an interval from the lanes' rates | It does not see that a machine is slow |
| rounds of 4,096 without IFMA | They gain 6% and last 25 ms or more. The full round stays at 1,024 there |

The cost: on 13 machines at 750,000/s a verifier answers 20 to 40 ms after it has received a batch, against 6 to 14 ms at 450,000/s before. The p50 at 250,000/s was 237 ms, against 254 on noisier machines before.
A failed round now costs four times as much to repeat, so it is repeated lane by lane with SIMD, and only a failed lane goes to the scalar code.
When 801 banks began to send invalid signatures to 4 nodes at 280,000/s, the p99 was 5.0 and 5.9 s before, and 4.1 and 4.7 s after all changes of this release, with generators 31 to 137 ms late. That was not traced.

## Substitutes

A signature is checked 6.1 to 6.8 times, and not 5. In a trace at 450,000/s, a node was 50 ms late with an ack in the last 2 s for 81% of the time, and in the last 200 ms for 25%. Most of that is its disk.
Dismissing substitutes after 100 ms gave 5.9 checks at 450,000/s, from 6.4. At 750,000/s it gave nothing: the longer rounds make a verifier late more often.

All lanes took their first substitute from the nodes with the least designated load, so one node checked 64 to 75% of all requests. The first f/2 substitutes are now balanced as the designated verifiers are.
In a model of the ranking with random lanes, the busiest node's share falls from 63 to 51% with one substitute per lane, and from 73 to 60% with two. It stays 43% without any.
On 13 machines the busiest node then checked 59% at 750,000/s, in one run.

A longer lag before the first substitute would save up to a sixth of the checks. It was not built: each certificate would wait for the slowest of five, and the cluster loses its capacity when its latency passes the banks' resend delay, with two cores still idle.

## Writes

Single requests of small banks are most of the packets that a node receives. A client now writes at most once per microsecond for each request of the last block, which it reads from the length of a verified receipt's path.
That is 1 ms at 40,000/s, 8 ms at 250,000/s and 16 ms from 410,000/s. A bank still writes once 16 requests wait. For 2,400 Zipf banks we compute half as many writes at 750,000/s, and 1 to 2 ms more at 250,000/s.

The first design is the commit "Let submissions share a write for a 24th of the least latency". With the session's changes it saved 7 to 9% of `banks` at 40,000/s. But that is 1% of a node, and by our count it delays the largest
banks by 4 ms even at 2,500/s. The second design made no measurable difference to 4 nodes on loopback.

## Resends

Once the banks resend, a node indexes all outcomes of the last 2 s, and each resend probed up to 73 tables. That took 1.6% of a machine. An entry now has 16 bytes instead of 40, and a table four times as many. This was not measured alone.

## What failed

| guess | result |
|---|---|
| transparent huge pages | 70.7 s of processor time against 70.2, and 216 MiB more |
| mimalloc keeps freed memory for 10 s instead of 1 | The first pair showed 10%, and the reverse order nothing: the first run of a pair pays for pages that the host has not backed. It saves 30% of the page faults, or under 1% |
| adding up the scalars of equal keys | The SIMD library does that already |
| the public key in each request of a batch | A batch has each key once already. A request takes 145 bytes on a link, votes included, of which 121 are the signature, the id, the nonce and the reference |

## The targets on one host

A quiet host of 32 processors without AVX-512. Release 0.3.0 and this one alternated, for 6 or 7 s from a step to the full rate. Goodput counts only receipts within the load, so about 96% is all.

| | target | 0.3.0 | now |
|---|---|---|---|
| 13 nodes at 2,500/s, cores | 4.5 | 4.5, 4.8, 4.5 | 4.6, 5.3, 5.0 |
| 13 nodes at 40,000/s, cores | 8 | 12.0, 11.7, 10.7 | 11.6, 11.8, 10.9 |
| 4 nodes at 450,000/s, goodput | all | 294,000, 340,000, 288,000 | 352,000, 344,000, 263,000 |
| 13 nodes at 160,000/s, goodput | all | 136,000, 148,000, 114,000 | 154,000, 156,000, 137,000 |
| their p99, ms | 1,000 | 2,415, 1,749, 5,287 | 465, 306, 2,779 |
| one client on eight threads, µs | 20 | 22.8, 27.3, 22.9 | 23.7, 21.4, 22.2 |

The generators were 1 to 2 ms late in the first two rows, and 7 to 106 ms in the others. The rise at 2,500/s did not repeat on the host with IFMA: 3.6 and 3.3 cores for 0.3.0, against 3.9 and 3.3.
There 40,000/s takes 6.3 to 7.7 cores, before and after, and the client 18.9 µs at 219,000 requests/s.

## What stands in the way

- **Signatures.** The square root for R and the additions into buckets are half of `verify`, and larger rounds hardly reduce them. Without IFMA a signature costs three times as much.
- **`core`** is two thirds of a node at 2,500/s. The kernel has 28% of it, the peers' signatures about 10%, and nothing else over 4%. Only fewer messages would help, which costs latency (`cost-per-message.md`).
- **Copies** run at 2.5 GB/s on Zen 4 with glibc 2.36. `GLIBC_TUNABLES=glibc.cpu.x86_rep_movsb_threshold=1000000000` halved them in `links` in one run, which is 0.1 cores. It is no default, since it was tried on no other processor.
- **`banks`** has a third of its time in the kernel, and no function over 5%.
- **The client** spends 7 to 12 µs on the signature, and the rest on cache misses in functions of under 5% each.
