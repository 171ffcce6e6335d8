# Repair by comparing heights, not by retransmission

## Problem

Connections break, queues are bounded, nodes restart, and a hostile sender reaches only some peers.
I2 requires that what one correct node holds reaches all within about a round trip.

## Options (argued, not measured)

| option | cost |
|---|---|
| every node relays every proposal and certificate | 156 copies of each; a commit certificate is 11 KB, 500 times a second |
| reliable links with acknowledgements and replay buffers | pins memory for a dead peer, and does nothing against a hostile sender or a restart |
| **announce heights every 50 ms, fetch what stays missing** | 3,120 small messages/s in the cluster; a gap costs 50 to 125 ms plus a round trip |

## Choice

The last one, with one exception. Pulling would put the master's primary up to 280 ms behind the
backups (announcement, allowance, two hostile sources, round trip), which is over the watchdog's
250 ms margin. So certificates are *pushed* to the master's primary (L2).

The first design had one timer per subject. A hostile peer that claims a huge height would keep that
timer in back-off for ever and delay real repairs. Each peer's claim now has its own timer.

## Repair as a cause of collapse

31 nodes at 40,000/s collapsed in two of four runs without any fault. I had suspected the tunnel, the links' CPU
budgets (a tenth of the share each at f = 10), and batches fetched from all peers. Per-second samples showed no hit
of a control link's budget, and the primary's input going from 150 to 1,050 Mbit/s within 4 s.

The simulator had never shown it, because it had no bandwidth. Counting one node's input by message type did, at
1,000 requests/s of ten transfers, in MB/s. A statement has 1.2 KB at n = 13 and 2.7 KB at n = 31.

| one node's condition | n | statements | repair before | after |
|---|---|---|---|---|
| the primary reads 150 ms late | 13 | 3.8 | 10.7 of lane certificates | 1.3 |
| | 31 | 21 | 72.5 | 6.3 |
| two thirds of a follower's links are 150 ms late | 13 | 3.8 | 4.5 of certificates | 0.8 |
| | 31 | 21 | 40.6 | 5.1 |
| its batches, 0.4 MB/s, are 500 ms late | 13 | 4.0 | 6.0 of batches | 0.4 |
| | 31 | 22 | 7.7 | 0.5 |

There were three loops, and each made a late node later.

- **Every node forwarded**, every 50 ms, so the traffic grew with n cubed. The successor was hit next, which
  explains a second replacement inside the cooldown.
- **A fetch counted as answered once the node had advanced at all.** A late stream advances at every tick, so the
  whole gap was fetched 40 times a second. A fetch now lasts until its target is reached, or 300 ms.
- **All f+1 instances fetched two certificates after 50 ms.** The backups now wait 200 ms.

Ties between sources also went to the lowest index, which is the first primary. Sources are now tried in an order
that starts in the node's own region, and a late one goes to the end. That replaced the per-claim back-off and a
count that peers could reset.

For forwarding, the test was a delay of 300 ms for 0.5 s on a primary whose downlink is about half used. The price is
the master's lag while f nodes send the primary and f-1 others only claims, of which the margin is 250 ms.

| forwarding, with the new fetches | replaced at n = 13 | at n = 31 | greatest lag under that attack |
|---|---|---|---|
| every node, always | yes | yes | 50 ms |
| 4 MB/s for all nodes together | yes | no | not measured |
| **80 statements per second and node** | no | no | 175 ms |

A fixed byte rate fails the small cluster, whose links are sized for less. Waiting for the primary's claim before
forwarding again was only argued: it still lets all n nodes send at once.

### A regression that the independent check found

A hostile source could claim only the next element and serve it on time, so every fetch was complete and it stayed
first. A source now also goes to the end if another claim is overdue when its answer arrives. False claims can
thereby make the order round-robin, which keeps the bound of f others. The next check measured that price on stubs:
40 fetches beside four silent peers take 3.0 s instead of 1.4 s, and 17 s with a single truthful peer. It stays, because
ignoring the claims of a peer that has timed out would reopen the hole once every truthful one has.

### A regression under forks

With one outstanding fetch, a fetch on a forked branch blocked the one for the certified batch. Three alternating
runs of `hostile-equivocate` had a p99 of 410 to 507 ms on 4caecc0, and 508 to 545 ms on ba61520, against a limit
of 500 ms. A certified batch now preempts such a fetch: 454 to 490 ms, alternating with 504 to 534 ms. That is
still about 35 ms above the old median.

## Catching up from slow sources

Peers that served each range of blocks just within the 400 ms timeout were never avoided. Each peer is now charged
with the time for which it is the oldest outstanding source. After 30 s of downtime among two such peers of six, a node
had 1,824 of 2,615 blocks after 4 s, and now has all.

## Flow control

In `audit/repair-in-minimal-quorum.toml` two nodes are hostile and two paused, so the ledger needs three
whose links carry about 1 MB/s each. A bulk file puts those 64 blocks behind. A trace showed 7 to 9 MB/s of relayed
batches for 1 to 2 MB/s of live ones. A range of 32 large blocks cannot arrive from one peer in 400 ms, each retry
starts it again, and it includes batches that the node holds. The limit is 5 s. Each run had 8 cores.

| variant | runs | longest wait |
|---|---|---|
| a11612d | 6 | 8.1 to 9.6 s; 2.4 s in one run on 32 cores |
| fetches back off after f+1 timeouts, which was my first guess | 11 | 3.7 to 11.0 s |
| and a source that keeps sending gets 1.6 s, and a timeout costs it 1.6 s | 8 | 4.3 to 8.9 s |
| and ranges start at 192 blocks behind instead of 64 | 4 | 2.5 to 8.3 s |

None is a fix, so only the cost of a timeout stayed: the trace showed silent peers being asked again and again.

**Wrong guess: the held batches were the cause.** A range request that names the missing heights of each lane (the
filter) changed nothing by itself. A trace of received bytes by kind then showed a congestion collapse. In each half
second a node got 2 to 7 MB of batches that it already had, and usually under 0.5 MB of useful relayed ones. It went on
asking every 100 ms, whatever was still queued for it, and the answers delayed the peers' own batches. That lasted
until the links were restored, 20 s after the bulk file.

So an answer now ends with a marker, and the asking node counts what is in transit. A check of the server's send queue
would not do, because the socket buffers hold megabytes. Each run had 8 cores, with two or three others beside it.

| variant | runs | longest wait |
|---|---|---|
| d41e554 | 3 | 8.2 to 8.8 s |
| the filter alone | 3 | 6.9 to 8.9 s |
| no fetch to a peer whose answer is 100 ms late | 6 | 3.4 to 5.2 s |
| the same with the filter | 9 | 2.6 to 6.2 s |
| the same without it, answers cut at 128 KB | 3 | 2.5 to 6.8 s |
| and at most two fetches per peer | 3 | 2.5 to 3.2 s |
| only a window of two fetches per peer | 4 | 2.7 to 6.6 s |
| the same, answers cut at 256 KB | 4 | 2.2 to 5.2 s |
| only a window of one | 12 | 2.7 to 5.8 s |
| a window of one, and the filter | 4 | 3.8 to 4.2 s |
| the same, and ranges start at 160 blocks | 4 | 2.3 to 3.7 s |
| a window of one, the filter, and fetches from memory up to 192 blocks behind | 4 | 2.6 to 3.5 s |
| f5a33b8: that, with separate windows for memory and disk | 9 | 2.9 to 5.1 s |

The filter earned its place in a second trace. With a window of one, a node stood still for 4.5 s for want of 22 small
batches, while each retried range brought large ones that it held. Cutting answers was dropped because it would cap
a lane's repair at a few MB/s. A shared window would let fetches from memory, which are empty after a restart, starve
those from disk.

In the simulator, a node behind links of 125 KB/s was 713 blocks behind 10 s after a bulk file, and now is 16. My first
version of that test had links twice as fast, and passed on the old code.

### What flow control broke

Skipping a busy peer favours a hostile one, which can always look idle, or never. An independent reader found both
cases within minutes, and confirmed them with 4 simulated nodes.

| fault | effect | fix |
|---|---|---|
| A peer that ends no answer is skipped by retries, so it is charged least and gets every search for a certificate. | a node stayed at block 18 for 300 s | searches go to idle peers, and a skipped peer is charged too |
| Fetches on a hostile fork keep the correct peers busy, so a correct lane always asks the hostile peer. | no receipt in 20 s at 3 of 49 link delays; 0.84 s without flow control | a peer is reserved for a lane that has skipped it 8 times more than the others: 1.64 s |

**That second fix was wrong too.** The next reader saw that a skip counted only if another source was chosen. A lane
that no hostile peer claimed never counted one, and the forked lanes reserved every correct peer for good. A
reservation now goes by how long a lane has waited. My test first guessed a bound of 1 s and two answers, and failed with
2.4 s at 500 ms per answer. Each forked lane can be ahead once, so the bound is 1 s and five answers.

It also sent three of four withheld lanes to distant peers. In three alternating runs of `hostile-withhold`, p99 went
from 394, 398 and 460 ms to 430, 432 and 437 ms. A peer whose last answer took under 75 ms may now get the fetches of
several lanes in one tick. That gave 372, 376 and 469 ms, alternating with 387, 408 and 447 ms on d41e554.

With all of these, the scenario's longest wait was 2.6 to 3.6 s in four runs of 86d61fd, and 2.1 to 3.2 s in three of c7a9055.

### Answers that take seconds

At first a marker did not name its fetch, and counted as lost after 2 s. Slower answers piled up again: 29 after 60 s at 2.1 s each,
on stubs. I expected an id in the fetch to end that, but it cannot: a timeout that releases a fetch every 2 s still outruns a link
that needs 2.1 s. So a timeout now releases nothing. It repeats the fetch *empty*, under the same id, and only the marker returns.

My first version had a message of its own for that, which the core answered. A reader saw that this marker overtakes the ranges
in the block server's queue, which fills with stale ones. These are simulated catch-ups of 722 blocks from three slow servers:

| time per range | timeout of 2 s | marker from the core | empty fetch of the same kind |
|---|---|---|---|
| 0.7 s | 5.2 s | 5.2 s | 5.2 s |
| 1.5 s | 10.8 s | 49.7 s | 10.8 s |
| 3 s | 93.3 s | 108.2 s | 21.3 s |

That first version also failed `repair-in-minimal-quorum` once, with a wait of 6.2 s, while builds ran on the other cores. I did not trace
it. Its other seven runs had 2.0 to 4.1 s, alternating with 2.6 to 4.0 s for the timeout.

## The recovery floor

A node that has lost data waits until the cluster is two windows past the certificates of 2f+1 peers.
Taking the peers' *claimed* heights plus one window would halve the wait, but one false claim would
block the recovery for good, and just after a view change the claims are all zero. On an idle
cluster 1,024 heartbeats would take 17 minutes, so a recovering node asks its peers for an empty
batch every 10 ms. A hostile node can ask too; it gains nothing that its own lane does not give it.
