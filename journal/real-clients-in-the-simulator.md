# The simulator runs the real client and the real admission

**Problem.** The simulated bank resent every request on three fixed timers, and went straight to the core. Overload and outages go wrong
between the client's windows and the service's shares, and the simulator had neither. On a real cluster, no quorum for 3 s in every 6 made
a bank wait 37 s, and the cause was unknown.

**Decision.** `SimulationConfig::real_banks` drives `dimora-dispatch` and `dimora-service`, with ordered connections, handshakes, and a
processor time per handshake, message and signature.

| choice | alternative | why |
|---|---|---|
| A mode, used by half of the seeds and by new tests | replacing the imitation | The scripted tests of the core were tuned against the imitation, whose unlimited resends are harder on the core |
| A bank is on its home node's side of a partition | banks reach every node | The testbed does the same, and the client's outage rules depend on it |
| A tenth of the real rates and budgets | real rates | A run takes 8 s instead of over a minute. With signatures as the limit, the longest waits were 34.5 s and, at full scale, 33.4 s. With execution, 6.0 and 5.2 s |

## The flapping partition

4 nodes that execute 3,000 requests/s, 127 banks of Zipf sizes, and five outages. A third of the capacity is two thirds of it in the time
that has a quorum. At that load the longest wait was 6.3 and 6.7 s in two seeds. At two fifths it was 20 and 27 s, always of the busiest bank,
while small banks waited under 5 s. The real run had 30 to 46% of its capacity.

1. The backlog arrives at once, and the execution queue grows to about 1 s.
2. The delay of the block that starts keeps rising while that queue drains. The share controller takes each rise for more load, and cuts the
   share from 629 kB to its minimum of 512 bytes within 1 s. It needs 2 s or more to grow back.
3. The busiest bank is refused. Its client limits each node to a window for 10 s, which grows by one per receipt.
4. The next outage sets that window to 1. The bank gets 10 to 300 receipts per half second, while the executors have time to spare, and
   its backlog carries over from one outage to the next.
5. Each `NoQuorum` error sends a request to the back of the client's queue, and its retry was sent as a new request, which nodes order again.

| change, at two fifths of the capacity | longest wait in seeds 1 and 2, s | duplicates |
|---|---|---|
| none | 19.6, 26.9 | 7 to 8% |
| late requests do not go newest first (a wrong guess) | 16.9, 23.9 | 7% |
| the client never fails a request | 23.7, 18.0 | 4 to 5% |
| a retry is marked as a resend | 21.6, 13.6 | 5% |
| **A:** a report of no quorum ends the window of an earlier overload | 19.3, 11.9 | 8 to 10% |
| **B:** a retry is marked as a resend, and keeps its position | 10.7, 8.4 | 5% |
| **A and B, which are kept** | 6.4, 6.9 | 5% |
| no share controller, without A and B | 5.6, 5.6 | 10% |

With A and B a third of the capacity gives 5.9 and 4.9 s. The share controller is the root cause, and is unchanged: without it nothing
keeps the queues short in an overload. Its replacement should act on the work that is queued now, and not on the past delay of one block.

B also fixed seed 231423, the only one of 2,000 that failed with real banks. In its lasting overload, seven requests of the busiest bank timed
out and went to the back for 60 s. B recognizes a retry by its digest, so it does not help a program that signs the transfer anew.

## Signatures as the limit

The first run reproduced 34 s at what was thought to be a third of the capacity. That was a wrong calibration, which assumed that two of
the four nodes share each signature evenly. With one node per region, a lane's verifiers are its owner and the master's primary, so the primary
checks everything, and the others relieve it only as substitutes for a late verifier.

| offered requests/s | settled | settled without substitutes |
|---|---|---|
| 3,000 | 2,871 | 1,762 |
| 9,000 | 2,177 | 1,843 |

A node substitutes only while its own queue is short, so an overload or a backlog takes a quarter of the capacity away. The first guess had
been the opposite, that substitutes waste it. At a third of that capacity the flapping partition gives 28 and 26 s without A and B, and 15
and 21 s with them, and 21 to 25% of what is ordered is a duplicate. Holding a resend for 2 s instead of 300 ms changed neither.

## Not reproduced

At a fifteenth of the capacity the simulator's longest wait is 4 s, and the real cluster's was 10.4 s. The simulator's links resume within
200 ms of a partition's end, without TCP's back-off, and its banks never lack processor time.
