# Several client threads

**Problem.** One `banks` thread read every client connection, admitted the requests, built the receipts and encrypted the node's batches. With 4 nodes
and 350,000 requests/s it was 98 to 99% busy on the busiest node, and the cluster saved 213,000 to 260,000/s.

**Decision.** A node has a quarter of its cores as `banks` threads, up to 4 in a cluster of 4 nodes and up to 2 in a larger one, so a node of 2 or 4 cores is as before. Each thread runs one shard of the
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

## The cost at the reference load

The first version had four threads in any cluster, each polling its sockets every millisecond. We had estimated a quarter of a core for all 13 nodes, and it took
0.9: a wake-up costs more than the few requests that it serves. So a larger cluster gets two threads, and several threads poll every 2 ms.
13 nodes on that host, the reference network and 40,000 presigned requests/s for 8 s, with the generators 1.4 to 2.3 ms late at p99:

| threads, interval | `banks`, cores of all nodes | p50, ms |
|---|---|---|
| first series: 1, 1 ms | 1.63, 1.51, 1.56 | 208, 202, 204 |
| 4, 1 ms | 2.51, 2.42, 2.59 | 202, 201, 210 |
| second series: 1, 1 ms | 1.58*, 1.39, 1.41 | 223*, 200, 200 |
| 2, 1 ms | 1.99*, 1.92, 1.95 | 270*, 200, 201 |
| **2, 2 ms** | 1.68*, 1.46, 1.52 | 213*, 200, 200 |

\* Other tenants disturbed the host in this round, and the generators were up to 37 ms late.

At 350,000/s on 4 nodes, four threads at 2 ms took 4.2 to 4.3 cores, against 4.7 at 1 ms in an earlier series, and gave 262,300*, 345,000 and 345,200 receipts/s.

## What failed

**Admitting a turn's requests together.** Each admission clones the shared directory and status, and locks the shard and the verifier's queue. We expected
those cache lines to bounce between the threads, and built one admission per turn of a connection. On top of the larger rounds, at 345,000/s, the `banks` threads took
4.66 to 4.70 cores with it and 4.67 to 4.76 without. It was left out.

**450,000 requests/s.** With the larger rounds and an interval of 1 ms, 4 nodes gave only 200,800, 275,100 and 249,500 receipts/s, with a p99 over 9 s, and no thread over
64% busy. The cause is not traced. The fixed limits per bank and per lane are unchanged, and the busiest lane is near its 131,072 operations/s at that rate.
