# A link after a partition

**Problem.** `flapping-partition` runs through the testbed's relay, which resumes at once. With `--packets`, receipts resumed 1.6 to 1.8 s after each partition of 3 s. TCP retransmits after about 0.3, 0.8,
1.8 and 3.9 s, the node gave a connection up after 4 s of silence, and an unanswered dial was repeated only once a second.

| option | verdict |
|---|---|
| a shorter timeout on silence | A paused peer is silent too, and would lose what waits in its sockets |
| `TCP_RTO_MAX_MS` | It needs Linux 6.15 and unsafe code, and is at least 1 s |
| **dial a successor after three retransmission timeouts, every 300 ms** | Chosen. The kernel's count tells a dead path from a paused process |

The old connection stays open until the new one has replaced it. Its close could otherwise arrive first, and the watchdog takes a closed link for an unreachable node.

4 nodes, 2,000 requests/s, three partitions per run, on 4 cores of a saturated host with the generator 0.5 to 0.8 s late at p99. The versions alternated, and the later one also has [the limit on acks after an outage](protected-lanes.md#an-outage-is-no-queue), which does not bind at this load.

| | receipts resume after, s | longest wait, s |
|---|---|---|
| before | 1.57, 1.79, 1.81; 1.67, 1.57, 1.80 | 10.4; 10.5 |
| after | 0.84, 0.96, 0.71; 0.95, 0.85, 0.83 | 5.3; 6.0 |

About half of the rest is the wait for the next dial and the three round trips of a handshake. The banks' connections are unchanged, since a client moves to another node.
