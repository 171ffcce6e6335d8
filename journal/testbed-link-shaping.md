# Shaping links without the kernel's help

## Problem

The reference scenario has 40 to 80 ms round trips, a bandwidth limit per node and silent partitions, and the kernel has no `netem`. The target is a median of 175 ms on a network floor of 156 ms, so the shaper may add only a small part of 19 ms over the seven or so hops of a transfer. And 2,400 banks that each try 13 nodes make 31,200 connections, against a limit of 20,000 file descriptors per process.

## Where to shape

| option | for | against |
|---|---|---|
| inside each node, through its connector hook | no extra socket | the node's CPU figure would include the shaper, and SIGSTOP would freeze data that is already on the wire |
| a TCP proxy per ordered pair of nodes | the node is untouched and can be killed or paused at any time | two more system calls per message |
| the same proxy for banks | one mechanism | three descriptors per connection |

Nodes use proxies. The cluster id leaves addresses out, so each node simply gets a cluster file whose peer addresses are its proxies. Banks use the same relay inside the generator, behind an in-memory pipe. Banks are divided among as many generator processes as it takes for every bank to hold a connection to every node at once, which is what they do in a quorum outage.

A partition holds bytes and closes, and loses nothing. That is what an application sees of dropped TCP segments. Closing the connections instead would tell the watchdog at once that the primary is unreachable, and test the easy case.

## The timer

Overshoot of a sleep of 2 to 3 ms, 500 samples each, alternating on a busy 32-core host:

| timer | median | p99 |
|---|---|---|
| Tokio | 1,115 and 1,105 µs | 2,039 and 2,064 µs |
| one thread with a condition variable and 200 µs ticks | 223 and 241 µs | 487 and 389 µs |

Tokio's timer would have cost about 8 ms per transfer. Subtracting its mean overshoot was rejected without a trial: a shaper that is sometimes early can beat the network floor, and then no figure can be trusted.

## What went wrong

- The proxy accepts a connection at once and only then waits for the link. During a partition, each attempt that a node abandoned stayed open until the link healed. Found by reading: at one attempt per link every few seconds, a partition of some minutes would have used up the runner's descriptors. The proxy now drops a connection whose dialer has closed it.
- The first runs on a host that was also compiling had a median of 10 s at a tenth of the peak load, although the compilers ran under `nice`. The first guess was fsync; moving the data to tmpfs changed nothing. The cause was the scheduler's autogroups: each session gets an equal share whatever its nice values, so 13 nodes shared 3 to 4 cores. `generator_lateness_p99_ms` showed it (2,000 ms against 2 ms), and is the first figure to read in a bad report.
