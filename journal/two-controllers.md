# Two controllers instead of six

**Problem.** Four nodes settled 345,000 requests/s when 350,000 were offered, and 200,000 to 275,000 when 450,000 were, with no thread over 64% busy.
In an overload small banks waited 2 to 7 s, large ones heard of it after 10 s, and a flapping partition made a bank wait 37 s.

## The trace

Each node's limits were read once per second, on a quiet host with 32 virtual processors. Loads are presigned, in memory, and one run each.

| 4 nodes | the limits as they were | the fixed limits raised | what binds |
|---|---|---|---|
| 300,000/s over 40 to 80 ms | 267,000/s, p99 1,716 ms | 290,000/s, p99 332 ms | the window of 512 KiB per bank |
| 1,500,000/s, 100 per request | 877,000/s | 1,083,000/s | the lanes' rate, and then the executor |
| 450,000/s | 183,000/s | 246,000/s | the host: 20 cores of nodes beside the generators |

The third row is an overload, since the same nodes drained the backlog at 370,000 to 400,000/s once the generators were idle. The rest was lost in the
share controller, which acted on the delay of past blocks. The executors' queues swung between 0 and 900 ms, and 40,000 to 210,000 requests/s were refused
while they were empty.

## Decision

Every bottleneck is turned into one signal, the time to a certificate, and the excess waits where it can be served fairly.

| part | replaces |
|---|---|
| Acks are paced at the executor's **measured speed**, divided max-min among the lanes | the share of execution, and the execution delay in the banks' share |
| One **window** of uncertified bytes: the certified rate times a target delay | the banks' share, their window, the lane's limit and its congestion meter |
| A **fair queue** ahead of the signature check, which keeps what a bank is served in 100 ms | refusals of whatever arrived last |

So most limits follow the machine because they are measured. The rest follow the number of cores. The rate limit on the f busiest lanes stays, as the second
bound on the same token buckets. `link_queues.rs` paces votes and not requests, and stays too.

The client fails a request once f+2 nodes have refused the bank and it has waited 250 ms. With f+1, f hostile nodes and one overloaded node failed 3 of 30 requests.

## What each step gained

Simulated with the real client: 4 nodes that execute 3,000 requests/s, one seed, cumulative. Cells are duplicates, and the small banks' longest wait.

| step | 1.5 times | 3 times | 3 times, batched |
|---|---|---|---|
| the three parts, with start-time fair queueing | 8.9%, 0.80 s | 7.5%, 1.89 s | 15.6%, 2.37 s |
| a request that has queued is looked up in the other lanes; an operation counts 128 bytes | 4.0%, 0.78 s | 1.5%, 1.76 s | 28.3%, 5.16 s |
| the index keeps a block until its certificate; the least served bank goes first | 0.0%, 0.86 s | 0.2%, 1.51 s | 8.3%, 1.60 s |
| a batch is at most a quarter of the window, which at most doubles and is never restored in a jump | 0.0%, 0.66 s | 0.1%, 1.31 s | 0.9%, 1.26 s |

The longest waits are in the first second, and later ones are 0.5 to 0.7 s. The flapping partition went from 6.4 s at two fifths of the capacity to 4.8 s at a third.

## What failed

- **Start-time fair queueing** has no memory. With 100 banks near their share, a small bank waited for a whole round.
- **Restoring the window** once a delay proved to be the route's sent one large batch. Its debt in the peers' buckets looked like a longer route, and the target rose to 1.5 s.
- **Refuting a queue by halving the window** ratchets on a shared link, where the other lanes keep the queue: 20 of 200 requests/s settled. It now applies to moderate delays only.
- **Deferring the resends that are in no batch** after a stall raised duplicates from 3.6 to 5.9%. The copies wait in connections, and arrive later than any short deferral.
- **Splitting batches** lowered the capacity of a lane with few heights (seed 231423), so it stops when those run out.

## Hostile lanes that fill the disks

The simulated longest wait in eight seeds, against a bound of 4.2 s:

| | s | within the bound |
|---|---|---|
| before | 3.3 to 8.4 | 4 |
| a burst of 100 ms instead of 500 | 3.2 to 6.8 | 3 |
| and a delay lowers the limit at once | 2.7 to 8.2 | 5 |
| and lanes without credit raise it by a tenth, not a quarter, while writes are late | 2.8 to 7.9 | 7 |

## Real processes have a third queue

With half a core per node, the `banks` thread is the bottleneck. Its queues lie before the admission and after the execution, so certificates were prompt while
receipts waited for seconds behind the reading of new requests, and 8,000 of about 40,000/s settled. With receipts first, a window that follows that thread's
round, and refusals for a connection that stays behind, 21,000/s settled (2,400 banks, nine times the base load, on a busy host).

Once the latency passes 500 ms, every small bank also sends copies. A back-off after a useless copy was rejected, since a hostile entry node can make any copy
useless by releasing the request just then. Instead the client pings its nodes, and needs f+1 reports of slow receipts.

## The scenarios

`scenarios/overload/`, presigned and in memory, on a quiet host without AVX-512. Four nodes share 4 virtual processors, and serve 2,400 banks. One run each, and none
replaced a primary. The generators were at most 7 ms late at p99, and 92 ms in `banks-return`. Backlogs of single transfers drain at about 70,000/s.

| scenario | settled per second | waits | target |
|---|---|---|---|
| `half-more-single` | 53,500 | all attempts: p99 2.5 s; normal after 1.75 s | 67,500; 1 s; 2 s |
| `threefold-single` | 44,400 | small banks: 4.0 s; normal after 2.75 s | the same |
| `half-more-batched` | 568,000 | all attempts: p99 1.8 s; normal after 0.5 s | 450,000; 1 s; 2 s |
| `threefold-batched` | 504,000 | small banks: 1.4 s, p99 0.87 s; normal after 0.5 s | the same |
| `spike` | 51,600 | small banks: 3.2 s | 67,500; 1 s |
| `flapping-partition` | all | 10.7 s | 6 s |
| `banks-return` | all | 3.01 s | 3 s |

`keep-full-lanes`, shortened to 14 s, had a longest wait of 1.5 s. It had 5.2 s before, in a run that other tenants disturbed. At 450,000/s on the whole host, 317,000/s settled,
and the backlog then drained at 470,000 to 510,000/s.

**What stands in the way** is the `banks` thread. In the single rows the fair queue refused in 47 to 134 periods, while sessions were behind in 1,200 to 4,400 turns. A client
sends without a limit until its first refusal, so the sockets fill, and each refusal costs a read, a hash and a write on the thread that also sends the receipts. The next step
is a window in the client from the first request on, and dropping what it has not yet written once a node refuses.

`send-window.md` continues this, and removes the window that followed the thread's rounds.
