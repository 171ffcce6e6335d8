# Transport: raw keys, two one-way connections, and timeouts

## Identity

Nodes and banks already have Ed25519 keys in the cluster file, and banks can be re-keyed in the
ledger at any block.

| option | why not |
|---|---|
| self-signed X.509 around each key | A certificate generator and a parser on the unauthenticated path, only to carry 32 bytes. A key in a hardware module would also have to sign a certificate. |
| a verifier that knows the registered keys | An unknown bank gets a TLS alert with no cause. `dimora status` has no key at all. The check would be stale for the life of the connection. |
| **raw public keys (RFC 7250), authorized after the handshake** | Chosen. TLS only proves possession. One more frame names the cluster, the channel and the wire versions, and a refusal names its cause. |

The price is a third round trip per connection, and that strangers get as far as a session. The
second turned out to matter. The first version paced a connection by its number of refusals, but a
request is refused only after it is decoded and hashed, so 256 anonymous connections with 64 KiB
requests could have occupied the thread that also sends receipts and batches. Each member now has a
byte rate, and all strangers share one of 2 MiB/s. This was found by reading the code, not by a
measurement.

The same reading found that a session went on reading queries while responses waited, so a slow
reader could queue 65,536 history pages. A session now reads only while its outbox is empty. The test
floods a node with queries without reading, and finds at most 64 messages queued when it is cut off.

## What rustls does that we had not assumed

- It reads 4 KiB per system call (`READ_SIZE` in its deframer). A 256 KiB batch would take 64 reads,
  so the bulk channel puts a 128 KiB buffer below TLS. Client connections get none, since there are
  thousands.
- A tokio socket stays registered with the runtime that accepted it, even if another thread polls
  it. Every vote would have woken the handshake thread first. `Incoming::admit` registers the socket
  again on the thread that serves it.

## One-way connections

Each node dials each peer and only sends on that connection. A shared connection per pair would
halve the sockets, but needs a rule for simultaneous dials, and a restarted node has to wait for the
peers that own the dial. With one-way connections a sender controls its own retries.

Nothing is retransmitted, because the core repairs from state. So a send queue can drop its oldest
message at its limit, and is emptied before each new attempt to connect.

## Timeouts

Three requirements conflict.

1. After a silent partition the ledger must resume within 5 s. TCP's back-off can leave a connection
   idle for as long as the partition lasted, so someone has to replace it.
2. A closed control connection triggers the watchdog's `unreachable` rule, which has no cooldown. If a
   3 s pause closed connections, a master that pauses every 30 s would be replaced every time, and
   P4 would fail.
3. A node that resumes after a pause finds all its timers expired, and must not close everything.

So the two ends differ. The dialer reconnects after 4 s without a keep-alive, which meets 1. The
watchdog hears only of the *incoming* connection, which times out after 10 s, and a connection that
is replaced by a newer one is not reported at all, which meets 2. Silence is counted in the
process's own ticks and not in elapsed time, which meets 3. A killed process still closes its sockets
at once.

Using the peer's own traffic as the sign of life was rejected: in a one-way partition it would close
the direction that works.

## Flooding peers

A limit on messages per second does not bound CPU, because one message can hold a thousand
signatures. Each link is instead charged the core thread's CPU time for reading, decoding and handling
its messages, and is not read while it is in debt. The thread's CPU clock is used, since wall time
would charge a pause of this node to whichever peer was being served.

The first version bounded only the average. At n = 4 one flooder never reached its budget and cost
little: the core thread went from 17% to 41% of a core, and p50 stayed at 41 ms (1,000 transfers/s,
shared host; an earlier run, with the load generator itself 100 ms late, had p50 1.1 s). That was taken as enough, wrongly. With four flooders at n = 13, p99 was 2 s: eight
links each had 32 expensive messages ahead of every correct one, and their 250 ms bursts added up.
A budget needs a bound on what is queued too, in cost and not in messages. A link that has
used 10 ms of its burst may now queue 2 messages, and an invalid message costs it 20 ms.

## Peers behind banks

After a restart or a partition every bank connects at once, and a peer's handshake waited behind
theirs. That is the worst order: banks keep reconnecting until the peers have a quorum, and a peer
gives up after 3 s. A second port for nodes would fix it, at the price of a second address per node
in the cluster file and the firewall. Instead a node names itself in the ALPN field of its first
message, and other handshakes start one per turn of the event loop.

| 3,000 client handshakes queued, three runs | peer connected after, ms | all clients answered after, ms |
|---|---|---|
| one queue | 639, 456, 473 | 645, 467, 479 |
| peers first | 46, 7, 3 | 495, 582, 574 |

The field is not authenticated, so this helps against a crowd of banks and not against an attacker,
who has to be stopped by a firewall.

## A test that hung

The first framing test waited for a close that never came. `async move` captured only
`client.writer`, not `client`, so the read half kept the connection open.
