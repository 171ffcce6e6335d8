# Admission under overload

At twice its capacity the cluster must still serve 90% of that capacity, must not starve small banks,
and must refuse the rest at once. It must not refuse anybody merely because the master is being
replaced.

The core's only limit is 12 MiB per lane. That is 70,000 single transfers per node, or seconds of
queue, first come first served.

## Options

1. **Only the table's limit.**
2. **A fixed rate per bank.** It exists, as a guard against one flooding bank. It cannot do this job:
   the busiest bank legitimately sends a fifth of all traffic, and capacity varies a hundredfold with
   the transfers per request.
3. **Half the mean.** While a queue is over its target, refuse banks that hold more than half the
   mean of pending bytes. It has no state and reacts at once. It was built first.
4. **A share with feedback.** All banks get the same limit on pending bytes. Every 100 ms it is
   multiplied by 0.6 if a queue is over its target and not shrinking, and otherwise grows. Chosen.

## Model

One FIFO stage of 12,000 requests/s, 170 ms of agreement, 200 banks with Zipf 1.2 weights and no
retries, 12 s. Small banks are ranks 50 to 200.
`cargo test -p dimora-node --lib overload -- --nocapture` runs the chosen policy.

| load | policy | served | queue p50 / max, ms | refusals of small banks |
|---|---|---|---|---|
| 1.25x | limit only | 100% | 1,200 / 2,400 | 0 |
| | half the mean | 100% | 36 / 64 | 1,097 |
| | share | 100% | 90 / 126 | 0 |
| 2x | limit only | 100% | 3,000 / 6,000 | 6,437 |
| | half the mean | 100% | 56 / 103 | 8,466 |
| | share | 100% | 90 / 376 | 0 |
| 4x | limit only | 100% | 4,500 / 8,272 | 48,435 |
| | half the mean | 100% | 115 / 207 | 40,274 |
| | share | 97% | 91 / 1,051 | 11,437 |

Half the mean has the shortest queue, but it is not fair. Between refusals the large banks are not
limited at all, and while it refuses, it refuses nearly everybody. The share reacts more slowly, by
design: one sample over the target changes nothing, so a stall of the host does not send banks to
other nodes.

## Real nodes

Four nodes pinned to one core each, 2,400 banks, one transfer per request, 10 s, on a busy shared
host. There is one run of each. The builds and the offered loads differ, so only the waits' order of
magnitude compares.

| policy | offered/s | saved/s | wait of ranks 101 and up, p50 / p99 | their refusals |
|---|---|---|---|---|
| limit only | 80,000 | 20,000 | 5.9 / 12.7 s | 19%, and 20% unanswered |
| half the mean | 100,000 | 33,000 | 1.7 / 8.0 s | 30 of 206,000 |
| share | 80,000 | 61,000 | 0.43 / 0.94 s | none |

With the share, the ten busiest banks took the excess: they waited up to 7 s in their own clients.

The run with half the mean showed two things that the model lacks.

- **Clients retry in bursts.** Whenever the queue fell below its 50 ms target, everything was admitted
  again, at the speed of decoding. The measured queue was 408 ms. A limit that persists between
  samples does not have this gap.
- **The queue may be on other nodes.** One lane held 2.2 MB that was not yet in a block, which its
  owner's own queues do not show. The age of the owner's oldest uncertified batch is now a signal
  too. The time to a receipt would have been simpler, but a slow master raises it, and then a hostile
  master could make nodes refuse the load by which the backups expose it.

## Guard against false congestion

A slow disk or a pause also makes queues old, at any load. With an almost empty table the share would
then fall to nothing, and the next burst would be refused for 2 s. So a queue counts only while at
least 1/32 of the table (384 KiB) is in use. That is why the model's queue settles at 90 ms and not 50.

## A stalled master and the table

The half-full table was at first a fourth queue of the feedback. During a stall it only grows, so within a
second every share was 512 bytes, small banks were refused, and the shares needed 2 s to come back. It is
now a stateless rule, the dynamic threshold of shared switch buffers: a bank may hold as much as is still
free. It also replaced the reserve for idle banks.

## One flooding bank

`scenarios/faults/flooding-bank.toml` adds 200,000 transfers/s from one bank. One run per row, cumulative,
with the flood shortened to 7 to 10 s.

| change | other banks' p99 | longest wait |
|---|---|---|
| the certification delay counts above its recent minimum, target 100 ms instead of 400 in all | 2,733 ms | 3.3 s |
| only the busiest lanes shrink their shares | 1,741 ms | 3.0 s |
| the flooding bank has a generator process of its own | 1,691 to 2,195 ms | 2.0 to 2.6 s |
| **a window of 512 KiB per bank** | 622 ms | 0.95 s |

Three guesses failed before I looked at each node's gauges over time. The bank put its whole share of 6 MiB
into one node within 100 ms. That is 72 MB for twelve peers, or 0.6 s of the link, ahead of every other
bank there. When the feedback refused it, it did the same to the next node. No feedback at 100 ms can
catch that, so the limit has to hold from the first byte.

A fair queue per bank inside the lane would admit the burst and still spare the others. It was rejected
because the queued requests are in no batch, so their resends would be ordered twice. An exact count of
uncertified bytes in the core was rejected because it refuses only after the signature check.
