# Figures that cannot look healthy during a stall

## Problem

The status page, `status`, the metrics and the HTML report all showed the watchdog's comparison of
instances. That is the wrong source for an operator, in four ways that were each seen on a cluster:

- The watchdog's clock stops without a quorum, so that a primary is not blamed for an outage. The
  last rate therefore stayed on every screen during an outage. After a restart the same stopped clock
  gave a divisor of 1 ms, and the page plotted 8,069,000 transfers/s.
- It counts ordered transfers, repeats included, and knows nothing of refusals. `status` showed 13 of
  13 nodes and a worst delay of 1.6 s while banks waited 60 s.
- The page's verdict was "this node would admit a request". It was green for 25 s without a block.
- Replacements were derived from the view number. It also rises with a handover, and jumps when a
  node catches up, which gave false markers and false alerts.

## Options for the rates

| option | verdict |
|---|---|
| Give the watchdog a second, running clock | It fixes the frozen rate only, and adds display logic to the code that replaces primaries. |
| Counters, and `rate()` in Prometheus | A node that catches up executes an hour in seconds. The page and `status` have no Prometheus. |
| A sampling task that publishes rates | If the task or the core hangs, the last sample stays: the same fault again. |
| **Keep recent events, and compute each figure when it is read** | Chosen. Nothing has to run for a figure to decay. |

A block leaves the 2 s window by ledger time as well as by monotonic time. With monotonic time alone,
a unit test that executes ten minutes of blocks at 500 transfers/s in one instant would report 150,000.
With ledger time alone, a frozen ledger time would keep every block in the window.

The watchdog's figures remain, since they explain a replacement. The node blanks them until the core
has reported a quorum without a gap for 1.5 s, which is longer than their window.

## What a node cannot know

A refused bank retries, and the node keeps nothing for it, so that wait is invisible. The age of a
transfer's `created_at` was rejected as a measure, because the bank chooses it. Any transient refusal
of a signed request therefore makes the verdict "delayed". Refused queries do not, since any key can
cause those.

Cluster figures are the (f+1)-th highest claim. For waits that would hide a dead lane at up to f nodes,
so waits and refusals are shown per node, as that node's claim. A hostile node can thus turn the verdict
to "delayed" under its own name. It cannot turn it to "stalled", or hide a stall.

Each owner scrapes only their own node, so versions and the oldest block must travel between nodes.
Polling peers on the client port was the first plan. It takes 12 client connections and their handshakes
on every node. One peer message a second costs neither. The core ignores it.

## A stalled ledger, or a cut-off caller

`status` took the smaller of the nodes that answered and the count that they claimed. It now has a third
result: f+1 claims of a quorum mean that there is one, f+1 claims of none mean that there is none, and
otherwise the state is `unknown`. Nodes count a frozen peer as voting for a second. So where the quorum
rests on nodes that did not answer, `status` asks the others again after 1.5 s.

## Ends of views

The list, the markers and the alerts now come from the ledger's evidence, verified with the current node
keys and not those of the cluster file at start. A handover's evidence has no time. A time signed by the
departing primary would be its own claim, so the node finds the successor's first block by binary search.

## Wrong guesses

- `accuse` seemed to ignore its `until_s`, but the behaviour did stop. With 7 nodes and an attack from
  1 s to 12 s, peers still logged its invalid messages at 22 s. Each costs the link 20 ms of a CPU budget
  that is 8% with 13 nodes, so four are read per second, and the accuser's later votes and fetches wait
  behind the rest. That penalty is intended. The testbed now reopens such a node's links when the attack
  ends, and keeps the old sockets open until then, so that peers see no disconnection. In the same run
  the last invalid message then came within a second of the end.
- The metrics encoder was assumed to write label values unescaped, and a peer's version was escaped by
  hand. Its source showed that it escapes them, so that would have been done twice.
