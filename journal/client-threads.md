# Several client threads

**Problem.** One `banks` thread read every client connection, admitted the requests, built the receipts and encrypted the node's batches. With 4 nodes
and 350,000 requests/s it was 98 to 99% busy on the busiest node, and the cluster saved 213,000 to 260,000/s.

**Decision.** A node has a quarter of its cores as `banks` threads, from 1 to 4, so a node of 2 or 4 cores is as before. Each thread runs one shard of the
service. A shard is behind a mutex, and a connection need not be on its shard's thread: a bank's first connection is, and its further ones go to the other
threads. TLS, system calls, decoding and hashing then run in parallel for one bank, and its limits stay exact. The bulk links are spread over the same threads.

| option | why not |
|---|---|
| Every connection on its shard's thread, with no lock | The bank with 45% of the load would have one thread, however many connections it opens |
| A shard per connection, with a part of the bank's limits | A bank's limit would depend on where its connections are, and a resend on another connection would not join its pending request |
| A work-stealing runtime, as in the first prototype | Not built again. A session's wait for its turn, which detects an overload of the sockets, assumes a FIFO queue, and the pause between polls assumes one thread per runtime |

**Measured** on a quiet host with 32 virtual processors (AMD EPYC, without AVX-512), shared by 4 nodes and the generators. 350,000 presigned requests/s of
one transfer each for 8 s, 2,400 Zipf banks, random ids, data in memory. Three runs each, in turn. The generators were 3 to 25 ms late at p99.

| | receipts/s during the load | p50, ms | p99, ms | busiest `banks` thread | `banks`, cores of all nodes |
|---|---|---|---|---|---|
| one thread | 166,200, 183,100, 271,600 | 1,999, 1,816, 357 | 9,261, 8,767, 7,795 | 98 to 99% | 3.8 to 3.9 |
| four threads | **285,400, 288,100, 291,900** | 204, 208, 230 | 5,893, 5,434, 6,069 | 37 to 40% | 5.0 to 5.1 |

Two of the runs with one thread ended with requests unanswered after a drain of 3 s. With four, the two `verify` threads are full: see `verification-rounds.md`.

## What failed

**Admitting a turn's requests together.** Each admission clones the shared directory and status, and locks the shard and the verifier's queue. We expected
those cache lines to bounce between the threads, and built one admission per turn of a connection. On top of the larger rounds, at 345,000/s, the `banks` threads took
4.66 to 4.70 cores with it and 4.67 to 4.76 without. It was left out.
