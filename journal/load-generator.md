# A load generator that is not the limit

A profile of 2d7b256 attributed most of its plateau to the testbed: generator and client library took 38 to 53 µs per
request, one thread signed for the busiest bank, and there were at most 8 generators, with the banks dealt out by rank.
A prototype that wrote signed frames to sockets took 5 to 8 µs, but it verified nothing and never resent.

All figures are from an otherwise idle virtual machine of 32 AMD EPYC processors, whose host had other tenants. Runs have
4 nodes on one disk, 2,400 Zipf banks, random ids and **one transfer per signed request**, unless a row says otherwise.

## Decisions

| question | chosen | not chosen |
|---|---|---|
| how to send a presigned load | through the client library, so resends, entry nodes and timeouts are the product's | raw frames: a third of the cost, but no recovery from a single refusal |
| when to verify receipts | as they arrive. SHA-256 and Ed25519 are 6 to 7% of a generator's profile | after the run: the library would need a mode that accepts forged receipts, and would then not resend past them |
| a bank that exceeds one thread | several generators, each with a client for its key | one client on several threads: they would share its dispatcher's lock |
| the date of a presigned transfer | the start of the signing plus its scheduled time | a predicted start: an estimate that is too long idles, or dates transfers ahead |

Splitting a bank hides the limit of a single client. That limit needs a benchmark of its own.

## The generator's cost

CPU time of all generator threads per request, at 200,000/s for 10 s. The two versions alternated three times.

| a request ends in | presigned, µs | signed live, µs | lateness p99, ms |
|---|---|---|---|
| a task of its own | 27.8, 24.8, 23.3 | 41.4, 40.5, 38.2 | 2.5 to 4.0 |
| **the library's callback** | **23.1, 22.7, 22.1** | **37.6, 36.2, 37.0** | 2.3 to 3.2 |

Signing is 14 µs. The generators of the busiest bank take 14 µs per presigned request, and those of the small banks about 27,
because each of their requests has its own write and read. The profile is flat, with 27 to 34% in the kernel.
At 450,000/s the generators would take about 10 cores, which is more than the 8 that the plan for that rate assumes.

Two wrong guesses:

- The profile suggested that tasks were a quarter of the cost. Removing them gained a tenth.
- With callbacks, the sender at first yielded after 128 arrivals, to serve the connections during a burst. On a saturated
  host that throttled the load: with 13 nodes and 160,000/s offered, the lateness p99 was 10 s in a run of 30 s. Without the
  yield it was 255 ms in a run of 10 s.

## Baseline: the capacity of 4 nodes

Three alternating rounds of 20 s. The nodes have no speed change since 2d7b256. Cells are saved/s and p99 in ms.

| generator | offered/s | round 1 | round 2 | round 3 | lateness p99, ms | testbed, µs per request |
|---|---|---|---|---|---|---|
| 2d7b256 | 230,000 | 229,655; 314 | 148,999; 17,779 | 200,387; 6,530 | 47 to 273 | 40 to 54 |
| new, live | 230,000 | 229,732; 230 | 161,081; 20,709 | 229,684; 174 | 3.5 to 8.3 | 40 to 50 |
| new, presigned | 230,000 | 229,254; 278 | 207,873; 4,484 | 197,903; 7,984 | 2.3 to 4.8 | 24 to 32 |
| new, presigned | 260,000 | 257,402; 472 | 177,969; 20,006 | 181,092; 18,414 | 2.5 to 4.1 | 24 to 33 |

**The capacity is between 200,000 and 230,000/s.** 200,000/s held in all twelve runs of 10 s above, 230,000/s in four of nine,
and 260,000/s in one of three. In round 2 the host withheld the most processor time.

Presigning did not raise it, against our expectation: on 32 cores the nodes are the limit before the generator. At 230,000/s
the busiest `banks` thread is 85 to 97% busy, and in the runs that held a `verify` thread is over 90%. The busiest bank then also
reaches its limit of 50,000 requests/s. No generator thread exceeded 73%. Past the capacity the rate falls instead of levelling off.

## The target scenarios

One run each, before the sender's yield was removed. None lost, doubled or reordered a transfer, or replaced a primary.
The host withheld much processor time during the three `capacity` runs.

| scenario | offered/s | saved/s | p50 / p99, ms | other |
|---|---|---|---|---|
| `capacity-4-nodes`, presigned | 450,000 | 186,463 | 31,243 / 52,968 | 3% unanswered; lateness p99 171 ms |
| `capacity-13-nodes`, presigned, in memory | 160,000 | 97,401 | 8,952 / 33,376 | 123,608/s in a run of 10 s without the yield; the host is full |
| `capacity-batched`, 100 per request, in memory, load factor 0.5 | 750,000 | 746,207 | 55 / 2,573 | the generators take 1.7 cores |
| `two-phase` | 100,000 | 42,848 | 565 / 60,232 | 32% rejected, and decisions unanswered |
| `cost-peak-load` | 40,000 | all | 230 / 294 | 15.6 cores |
| `cost-average-load` | 2,500 | all | 203 / 219 | 7.7 cores |

The p50 limits of the last two are these medians plus 15 ms. In 10 s of `two-phase`, 2d7b256 and its generator gave the same
result as the new one: 45,000/s, 17 to 19% rejected, and unanswered decisions. The `execute` thread was 98% busy there.
