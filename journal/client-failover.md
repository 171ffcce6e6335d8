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

## What remains

- A hostile node that orders the sample, is promoted and then censors costs the moved requests
  another round of resends. Each round demotes a hostile node, but the total can exceed 1.5 s.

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
