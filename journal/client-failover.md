# Resends and the choice of entry node

## Problem

A request is late for one of two reasons, and they call for opposite reactions. If the entry node
holds it, the bank must go elsewhere within 1.5 s. If the cluster has stalled, as it does while a
master is replaced, going elsewhere only adds load. With the plain rule (every request to a second
node at 500 ms and to f+1 soon after), a 3 s stall at 40,000 requests/s makes about 370,000 resends
(computed), and they arrive just when the new primary has a backlog.

## How to tell the two apart

| signal | why not |
|---|---|
| another node delivered the receipt first | After a stall all holders deliver at once, so jitter decides and most banks would move. Worse, a censor that does not order a request can still be first to deliver its receipt. |
| the second node says "I have it certified already" | It is one node's claim, and that node may collude with the first. |
| the resend was answered quickly | That is also true of every resend made just before a stall ends. |
| **the lane that carried the request** | Chosen. |

The outcome leaf now includes the lane: one byte, signed by f+1 nodes with the rest of the receipt.
In a stall the request is already in the entry node's lane and the other nodes only wait for it, so
the receipt names the entry node. Under censorship it names a node that got the request later.

With such a proof, one request is enough to judge the node. So only 4 overdue requests per client
are resent at a time, and the others move when a sample convicts the entry node. One sample is the
oldest request and the rest are random. If they were simply the oldest four, an entry node could
order exactly those in time, hold everything else and never be blamed.

Three cases leave no trace in the lane. A node that orders a request and withholds the receipt is
left if it has not delivered 250 ms after another node did. A node that holds requests and fails
them just before the resend is left the third time. A node that delays everything by less
than 500 ms is found by a probe: about every 20 s one ordered read goes through another node and is
compared with the median of the last 9 requests. Sending real payments through the candidate was
rejected, because it puts a far or hostile node on the path of payments that were doing well.

## Results

From the model in `dispatch/tests`: virtual time, 13 nodes, 200 ms to a receipt, 260 ms to connect.

| case | first version | now |
|---|---|---|
| 3 s stall, 3,000 requests: resends, new connections, moves | 16, 4, 0 | the same |
| 4 censoring nodes ranked first, 500 requests/s: longest wait | 2.43 s | 1.16 s |
| 4 nodes that withhold receipts, 1 request/s: wait of later requests | 1.02 s | 0.2 s |
| every node overloaded: open connections | over 6 | at most 6 |

## What went wrong

- **Demoting the guilty was not enough.** The third to fifth holders get a request at the same
  moment, so none of them is overtaken, and the bank moved from one censor to the next. The node
  that did the work is now promoted to first, which alone took 2.43 s to 1.41 s.
- **The second stage was planned for 1 s.** A connection takes three round trips (TCP, TLS, hello),
  260 ms to the farthest region, and the receipt can take 300 ms more. That is 1.56 s, so the stage
  is at 750 ms. A bank with more than 4 pending requests skips to it at 500 ms, because its other
  requests need one more round trip after the sample: 1.41 s became 1.16 s.
- **Back-off does not stop the first wave.** I expected under 900 sends for 9,000 requests when
  every node is overloaded, and counted 3,901. A node that has not refused yet gets the whole
  backlog once. Starting each new node with a small window would prevent that, but would let a
  hostile entry node force the busiest bank through about seven round trips of slow start. The wave
  stays, bounded by f+2 sends per request. After it a refusing node gets one request per back-off.
- **Backing off at exactly f+1 refusals can starve a bank**: f hostile nodes and one slow correct
  node would be asked for ever. The client tries one more.
- **A rate limit on connections can starve too.** With 2 attempts a second and four dead nodes
  ranked first, the dead ones took every attempt. The node whose failure is oldest now goes first.
- **Closing idle connections caused a storm of its own.** In a quorum outage the nodes that had
  refused were closed after 3 s and then needed again: 64 handshakes a minute for a quiet bank in the
  model, and up to 4,800 a second from 2,400 banks in the testbed, which a host short of CPU never
  recovered from. A connection to a node that will be retried now stays open (at most 12 handshakes
  for the whole outage), and the connect timeout grows so that slow handshakes are not restarted.

## Standby connections

At first a bank opened its other f connections when a request was late, to spare the nodes five times the
connections. But a stall makes all banks late at once, and 9,600 handshakes arrive when CPU is shortest
(`resends-under-overload.md`).

| option | verdict |
|---|---|
| the second node answers "in progress", and the bank spreads no further | two colluding nodes take the wait past 1.5 s; not built |
| spread later and with jitter | the same handshakes, and a censor gains the time; not built |
| **open them in advance, one per 500 ms after a receipt** | about 920 connections per node instead of 185 |

A client that sends one request and exits never opens them. With a resend that costs no handshake, the
first one can come at 1.5 times the recent latency. Under four flooding entry nodes, p99 of a 10 s run
went from 1,107 to 1,041 ms with that alone, which is within the noise. Sending a busy bank's samples to
f+1 nodes at once matters more, because the second node is often in the same region and hostile too.

## Returning to a near node

The node that takes over is whichever holder ordered the sample first, and may be 80 ms away. After a full
restart the p99 stayed at 300 ms instead of 240. A probe came only every 20 s, and had to win by a fifth
plus 25 ms, which a 40 ms detour never does. A move now schedules a probe after 1 s, and 25 ms suffice to
return to a node that the bank ranked higher at first.

## An entry node that knows the samples

Random samples are secret only until they are sent. A colluder among their f+1 recipients can tell the entry
node, which then orders just those. It carries every sample itself and is never blamed, while the other
requests drain at four per round trip. An independent reading found this; the tests had given all four
hostile nodes one fixed behaviour.

Any receipt now serves as evidence. If its request was sent 500 ms after the oldest one, and that is still
unanswered after a further allowance, the oldest one's holder is left. In the model the longest wait is
1.48 s, and 2.36 s if the hostile node is the configured `entry_node`. A single burst has no later request,
so it is not covered. Using the time of the resend instead would cover it, but would move every bank's
requests whenever the whole cluster is slow.

### Bursts, and nodes that take turns

A burst does hold evidence: a lane keeps the order of arrival. If a sample is answered promptly, every request
that its first holder got earlier is due. Random samples would then drain a burst in a logarithmic number of
rounds. Sampling the *newest* overdue request takes one, so the samples are now the oldest and the newest in
turn, and need no secrecy.

A hostile node can also order a sample, be promoted and hold the moved requests. A request that two nodes
were shown to hold now goes to the rest of f+1 at once. Sending it to f+1 after the first would save a round,
but one censor could then have a bank's backlog ordered four times. Both rules need a receipt within 500 ms
of a resend, so a stall still costs 16 resends per bank.

| model, 1,000 requests | before | after |
|---|---|---|
| a burst, and one node orders only samples | 808 time out | 0.95 s |
| a burst, and four such nodes | not run | 1.90 s |
| a burst, and four nodes take turns | 2.50 s | 1.40 s |
| 3 s of load, and four nodes take turns | not run | 1.59 s |

## A hostile region

`audit/censoring-region` had taken 1.77 s on 8 cores. I logged every send and receipt of a run that took
1.42 s. Replays and conflicting ids were not the cause. One round costs 1.2 s there: 440 ms until the resend,
370 ms for the sample through another region, and 390 ms for the moved requests. The trace showed what adds
to it.

| cause | fix |
|---|---|
| New requests rotated to a second hostile node, and needed a round of their own. | They move with the first proof, if that node also got the sample and lost to a farther one. |
| That round started late: requests that had just moved were still overdue, and took all four slots. | A move restarts the resend delay. |
| A `no_quorum` refusal at start-up limited a node to one request until it delivered a receipt first. Resends skipped the standby nodes. | The limit ends with the failure, or when the node's lane carries a request. |
| A quiet bank waits at a second hostile node before it asks f+1 (1.30 s in the model). | 300 ms instead of 500 |

The four were built together, so their separate gains are not known. In the model, a bank with 500 requests/s
went from 1.53 to 1.18 s. Longest waits in the testbed:

| run | before | after |
|---|---|---|
| 8 cores | 1,417 ms | 1,133 ms; 1,312 ms in a run whose p50 was 377 ms instead of 310 |
| 8 cores, seed 1 | not run | 1,153 ms |
| 8 cores, seed 2 | 1,195 ms | 1,083 ms |
| 32 cores | not run | 917 ms |
| `keep-censoring-entry` | 752 ms | 767 ms |
| `replace-stall` | 1,481 ms | 1,528 ms |
| `replace-four-silent`, over its limit both times | 5,245 ms | 5,249 ms |
| `hostile-flood`, over its limit on p99 both times | 2,231 ms, p99 1,055 | 1,810 ms, p99 665 |

## Refusals after an outage

On separate machines, gateways answered `no_quorum` until 9.4 s after a partition had healed. The nodes' logs
ruled out their reconnect timers: those that logged a quorum did so within 0.6 s of each other. The audit's
load against a testbed cluster reproduced it, at 9.4 s after the first node had a quorum.

It was a livelock. A node that has refused gets one request at a time, and it got the oldest, which was 50 ms
from failing with `no_quorum`. The ledger executed it, but the client ignored the receipt of a request that
was no longer pending. That repeated until the failures expired after 10 s. It needs a steady stream of *new*
requests. The testbed's banks resubmit the same bytes, and the model's outage test had the early failure
turned off. Any receipt now ends its sender's failure, and the last refusal came after 0.74 s. A shorter
lifetime for failures would only have shortened the livelock.

The testbed now reports `last_refusal_ms`, and counts it against `max_resume_ms`. It was 4.3 s for `five-down`
before that fix and 3.9 s after it, and 3.5 s after a partition of 23 s.

**A copy of `five-down-for-minutes` misses the limit.** It builds the same backlog in 24 s, at five times the
rate. Its first receipt takes 3 s, because the master is among the dead, and the generators run 1 to 2 s late.
A trace showed two wrong verdicts: a timeout between receipts was reported as `no_quorum`, and so was a request
that five nodes held. Four dead nodes and one more failure, such as a handshake timeout, sufficed.

| client | last refusal |
|---|---|
| the fix above | 5.7 s |
| not kept: a ping to each refusing node per back-off, which nearly doubles the answers in an outage | 5.9 s; 11.5 s with the trace on |
| the pings, and rules against both wrong verdicts; 9% of the host's time was stolen | 13.4 s |
| kept: only failures since the last receipt count, and f+1 holders override them | tested in the model only |

## A client that lacks CPU

With everything on 8 cores, `partition-for-minutes` answered `no_quorum` until 24 s after the healing, although receipts had
resumed within 1 s. I had twice guessed at the verdict's rules. Printing the errors showed the cause in one run: healthy nodes
were listed with "no message for 3.5s" and "no handshake within 6s". A generator has 1,200 banks and 100,000 tasks on one thread,
and its timers ran 1 s late. A ping waits for that thread several times. So the clients closed good connections, and the new
handshakes and resends made them later still. A bank's gateway on a busy host has the same problem on a smaller scale.

The rows add up. They are single runs on 8 cores, of copies that build the backlog of 240,000 requests in 24 s.

| client | last refusal, five down | partition |
|---|---|---|
| before | 17.7 and 20.3 s | 24.3 s (the full file) |
| the timer's lateness does not count towards silence or handshakes | under 5 s | 19.5 s |
| unreachable nodes are no lost quorum while a working node holds a request | | 3.9 and 4.5 s |
| unreachable nodes are not dialled while f+2 report no quorum | | 3.0 and 3.2 s |
| all three, narrowed as below | 4.1 s | 2.9 and 3.1 s |

The first change did little for the partition, because every bank had a handshake pending with each node of the far side. All
resumed at the healing, and the nodes closed those that took too long. The third change cut the connections that one generator
opened in the 15 s after the healing from about 3,900 to at most 440.

An independent reader then broke each of the three, in the model.

| fault | effect | fix |
|---|---|---|
| Lateness was summed over ticks, which multiplies a timeout. | 20 ms per tick: told after 5.5 s instead of 4.2 s | a timeout grows by four times the current tick's lateness |
| One hostile holder hid five crashed nodes. | `timeout` after 10 s, or a late `no_quorum`, in 280 of 400 seeds against 38 | one report of no quorum overrules the holder |
| Four hostile and two isolated nodes suppressed dialling for good. | no receipt in 120 s | a redial every 20 to 40 s |

The same reader found that a request can wait up to 7 s for `no_quorum` if the set of paused nodes changes during an outage: over 5 s in
139 of 1,200 seeds before the narrowing, and in 61 without the three changes. Each newly silent node takes its own 3.5 s to detect. That is not fixed.

**The short copies hid a fourth cause.** The full file still failed three times, with 17.5 to 18.7 s. The trace showed one bank. It had been
idle for over a minute, which no short copy allows, and so had no connection. Its five handshakes all timed out on the late thread.
No allowance can help there, since a node closes a handshake after 5 s. A connection that fails while the client is late is now no
evidence of a lost quorum, unless some node reports one. The full file then gave 3.3 and 3.5 s on 8 cores, and 3.8 s on 6.

With "late" as the decaying peak of single ticks, one hiccup of 300 ms delayed the report of a total outage to 5.3 s. It now takes two
late ticks in a row. A third reader predicted what remains, and the model confirmed it: if all nodes are silent and the client is late
just as they time out, it is told after 6.9 s instead of 4.2 s. I kept that. The client cannot tell the two cases apart, and both end as `unknown`.

Not built: stopping the dispatcher's whole clock while it is late. That would also end the thousands of needless moves between entry nodes
in these runs, but it would stretch the 10 s that a caller is promised. More generator processes would have hidden the fault.
