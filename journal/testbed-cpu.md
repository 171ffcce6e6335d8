# The testbed's own CPU

## Problem

The load generators and link proxies share a host with the 13 nodes, and took 5 to 6 cores at the
reference load. Signing needs 0.5. Each message crossed threads: a scheduler thread or a timer thread
woke a worker of a multi-threaded runtime, about 35,000 times a second at a quarter of that load.

## Changes

All runs were on a shared, oversubscribed host. Starvation itself batches work and lowers CPU time,
so only pairs of runs with equal latency are compared. The first is the reference network at
10,000 requests/s, alternating, twice each.

| version | testbed cores | wake-ups/s | p50 |
|---|---|---|---|
| multi-threaded runtimes, one timer thread | 3.9, 3.9 | 35,000 | 232, 234 ms |
| single-threaded loops that poll every 0.5 ms, each with a `timerfd` | 2.7, 2.7 | 5,800 | 229, 236 ms |

- The first try had six generators and a tick of 0.25 ms, and was no better than before: every loop
  wakes on every tick. The number of generators now follows the scenario's peak load.
- Two proxy threads were each 80% busy in the runs above, so there are three on 32 cores.
- With one thread per generator the busiest bank, 22% of the load, used 0.69 of it at 100,000
  requests/s, which would not reach 150,000. Signing moved to a second thread that works up to 50 ms
  ahead, and the loop fell to 0.34. That run (4 nodes, loopback) took 3.7 cores in all, and no thread
  was over 0.7. Latency no longer includes signing, about 12 µs for a single transfer.
- The profile of a stalled run showed P-384 arithmetic. rustls computes a key share for the first
  classical group as well as the post-quantum one, so the transport no longer lists P-384.

## What remains

The proxies' time is nearly all system calls: one read and one write per message between nodes.
Shaping inside the node process would avoid them, but would charge the cost to the node and could not
limit a node's total ingress. The 0.5 ms tick can add that much on each side of a link, which the runs
above are too noisy to show.
