# Links that lose packets: QUIC with a window floor

One TCP connection under CUBIC carries about 1.22 x MSS / (RTT x sqrt(loss)), which is 2 to 4 Mbit/s at 1% of loss. A node
sends each peer 5 to 12. At 1%, 12% of the peak load settled.

All runs: `dimora-testbed machine`, 13 nodes and 4 bank machines with 4 cores each, 40,000 requests/s of one transfer,
15 s from a cold start (30 s at 0.1%), CUBIC, MTU 1,500. Each cell is **one run**, as p50 / p99 / longest in ms, and the
versions did not alternate. After the first row of the banks' table, UDP buffers were limited to the stock 208 KiB.

## QUIC or TCP

| case | TCP | QUIC |
|---|---|---|
| no loss | 250 / 528 / 818; 10.1 cores | 242 / 316 / 602; 11.6 cores |
| 0.1% | 440 / 1,073 / 2,180 | 259 / 713 / 1,296, with the third client below |
| 1% | 17% settled | 319 / 944 / 2,087 |

QUIC is the default, for 15% more CPU. TCP stays as each link's control connection, so the watchdog's view of a link is
unchanged, and a blocked UDP port can be told from a dead peer. One shared UDP socket would let one peer overflow the
buffer of all, so each connection has a connected socket.

## The banks' links were the larger problem

| client | 0.1% | 1% | 3% |
|---|---|---|---|
| one connection, resends by timeout | | 343 / 11,108 / 14,850; 9% unanswered | 420 / 15,860 / 17,134; 17% unanswered |
| credit, lookups, a connection per 1,000 requests/s | | 319 / 944 / 2,087 | 418 / 2,777 / 4,251 |
| one per 400, up to 16, opened after 100 ms | 259 / 713 / 1,296 | 316 / 879 / 1,268 | 398 / 1,523 / 3,697 |
| a late receipt among punctual ones is ignored | 243 / 327 / 477 | 283 / 785 / 1,631 | 359 / 1,341 / 2,841 |

The guess that more connections would remove the tail was wrong: p99 was 713 ms at 0.1%, where throughput is no limit.
One receipt over 350 ms moved a bank to its next node, where it began again with one connection.

With 1% only between nodes, the last client had 281 / 419 / 602. With loss everywhere, the p99 of each second was
354 to 446 ms at 1% after the first 6 s, and 475 to 639 ms at 3% after the first 8 s. So most of the remaining tail is
the start, in which the busiest bank goes from nothing to 9,000 requests/s on one connection. The likely cause, which was
not traced, is that its backlog makes lookups answer `absent`, so that it distrusts correct nodes. With reordering the
tail also recurs later.

## Full links

`scenarios/trouble/full-links.toml`, at 100 Mbit/s:

| transport | transfers/s | longest wait, s | false replacements |
|---|---|---|---|
| TCP, with the second client | 28,700 | 5.7 | 0 |
| QUIC, the floor falls above 10% of loss with a queue | 23,713 | 5.5 | 1 |
| QUIC, also above 2% with a queue of 25 ms; two runs | 29,789 and 28,133 | 6.4 and 7.2 | 0 |

The last is kept. At 3% of random loss it had 346 / 994 / 1,718.

## Catch-up

In `scenarios/loss/empty-disk.toml` a node should vote 10 s after its start. With the 10% rule it had not voted at the end
of one run, beside the first client, and took 12.0 s in another. With the 2% rule it took 22.1 s. Whether that rule or the
fetcher causes the spread is open.

## Second pass: where the time went

These runs are on one 32-core host with real packets, 13 nodes and **one run per cell**, unless they say otherwise. `--history` gave each
request's wait by bank and by second, and a temporary trace printed the busiest client's connections at each tick.

At 1% and 40,000 requests/s the old code had 333 / 898 / 1,395. Every bank but the three busiest had a p99 near 500 ms, and the busiest had 1,138.
That is three causes, of which the first feeds the third.

### 1. A retransmission costs over a round trip, at several hops

A link carries 600 to 2,000 packets/s, so at 1% its stream of batches waits for a retransmission about half of the time. A certificate needs all f+1
verifiers, and a block needs every lane.

| option | why not |
|---|---|
| a stream per batch | A node acks a lane in order, so a later batch is of no use. |
| lower thresholds for loss detection | It saves at most a quarter of a round trip, and takes reordering for loss. |
| send small frames twice | It helps only the votes, which already repair themselves: the next vote vector replaces a lost one. |
| receipts from a second node | It doubles the receipts, which are the busiest bank's bottleneck. |
| **XOR parity below QUIC** | Built. It needs no change to quinn, and covers votes and batches alike. For a burst of one packet it is the repetition above. |

| 15,000 requests/s, 200 banks, 8 s | without parity | with parity | packets |
|---|---|---|---|
| 1% | 248 / 349 / 456 | 228 / 282 / 496 | +25% |
| 3% | 300 / 519 / 855 | 239 / 386 / 768 | +19% |

The nodes' CPU did not rise (14.8 against 14.6 cores, and 15.6 against 14.7). Parity would hide the loss that turns it on, and congestion with it. So the
receiver hands quinn a restored packet with the ECN mark for congestion, which the sender's controller sees. It is off without loss and on a full link.

### 2. The busiest bank began on one connection

Connections opened only on a tick, one per tick, and the first tick came up to 350 ms after the first request. The receipts of all those requests
return on the first connection, which carries about 10 Mbit/s at 3%. The earlier guess, that lookups answered `absent`, was not needed to explain the start.

| the busiest bank's first second at 3%, with parity | p50 / p99 / longest |
|---|---|
| all connections open at the first tick | 266 / 742 / 767 |
| one opens per 100 requests in 250 ms, and the least loaded one takes each request | 270 / 392 / 429 |

The second run also has other changes of that hour, to the client and to admission. With it the whole run had 251 / 353 / 526, and 1% at 40,000 requests/s had **257 / 356 / 689**.

### 3. Above 350 ms a busy bank left its entry node

It moved about every 300 ms, and soon to nodes 40 to 80 ms away. There it began again with one connection, which carries 2 to 3 Mbit/s at 1%, so it stayed late.
In one run on a disturbed host, whose forwarder was 32 ms late at p99, this never ended: 26,000 transfers/s settled, with waits of 19 s and a replacement.

### The floor on full links

The smoothed round trip also rises while the peer's core thread is busy, and a sample of 45 packets made one loss exceed 2%. So the old rule could lower the floor under random loss, and it
needed five rounds to get from 30 Mbit/s to a link's actual rate. The queue is now the *least* delay in a sample, any loss under 15 ms of it counts, and the floor falls at once to the delivered rate.
Yielding on delay alone was rejected, since any CUBIC flow on a shared line would then starve the ledger.

### Catch-up: the wrong event was measured, and the right one is slow

A wiped node votes only after 1,024 further blocks have passed its recovery floors, which takes at least 10.2 s at 100 blocks/s. At 1,000 requests/s after the wipe it voted 10.9 s after it
noticed the loss. A loaded host made 68 blocks/s, which gives 15 s. 
The testbed now reports `catch_up_s` from the nodes' block heights. `empty-disk.toml` limits that to 10 s, and needs the node's vote after 20 s instead of 12.

That showed a real miss. On separate machines the node had not caught up after 28 s. It stood still for 5 to 9 s at a time and then gained about 330 blocks, and banks waited 3.9 s once the quorum needed it.
One host reproduces it at 32,000 requests/s and 0.3% of loss, with a trace of every fetch:

| one run each, about 550 blocks behind | block after 9 s | median response target | late announcement at a resize |
|---|---|---|---|
| 16 spans of 32 blocks; a window is halved if the last announcement is 50 ms late | 58 of 970 | 81 KiB | 46% |
| halved only if all announcements of the round are late | 531 of 1,236 | 182 KiB | 22% |
| that, and 64 spans of 8 blocks (kept) | 976 of 1,216 | 82 KiB | 43% |

A span has one fetch at a time, and 32 blocks now hold about 4 MB, so at 81 KiB per 190 ms it took 9 s. All 16 advanced together, which explains the jumps. The windows stayed small because the node took
its *own* lateness for a queue on each link: its core thread read the announcements 50 to 700 ms late. The kept version fetched about 19 s of load in 9 s, which is twice the load's rate, so **the target is still missed**.

A profile of that thread, at 12,000 requests/s on a busy host, has no single cause. The largest part, about 16%, is the scan of every held batch at each poll (`list_missing_batches`, `find_chain_end`, `find_gap`).
The node also fetches certificates for the instances' tips 22 times per second, and one block response in ten is not useful. Not tried: keeping the scan's result between polls, skipping
lane and tip fetches while a node neither votes nor is near, and stamping an announcement with the time of its arrival at the socket.

### QUIC or TCP, again

| one host, 13 nodes | QUIC | TCP |
|---|---|---|
| idle, loopback, 8 s; two runs | 2.3 and 2.3 cores, 30 MiB | 1.4 and 1.5 cores, 27 MiB |
| 200,000 requests/s offered, loopback, 6 s | 69,700/s on 21.7 cores | 111,100/s on 22.5 |
| 130,000 offered | 80,400/s on 16.4 cores | 105,300/s on 20.0 |
| links of 100 Mbit/s with real packets, 40,000 offered, 12 s | 34,100/s; 952 / 2,378 / 4,537; 2.1% of packets dropped | 31,900/s; 869 / 2,738 / 4,614; 0.8% dropped |

The idle difference is 0.07 cores per node. Each lone message gets a delayed acknowledgement, with a timer on the core thread and a wake-up at the sender, which TCP leaves to the kernel.
That cause is from reading.

The two capacity rows saturated the host, and loopback gives TCP segments of 64 KiB against QUIC's 1,400 bytes. In the second, QUIC lost no packet, no link's CPU budget was reached, and no backlog
exceeded 24 ms. The admission window refused three times as many requests, and the rate swung between 50,000 and 178,000/s. So the link was not the limit. The core thread, which also handles the
packets, answered them 9 to 23 ms late, and admission probably took that for congestion.

Under a moderate load, `perf` gave the core thread 25% more samples with QUIC, and the links' thread 58% more. No function stood out. Handling the packets on another thread was not tried.
On separate machines QUIC carried 138,000 requests/s in `overload/single-150-percent-retried`. TCP has not run there.

### On separate machines

| one run each | before | after | target |
|---|---|---|---|
| no loss | 242 / 316 / 602 | 248 / 318 / 483 | |
| 0.1% | 243 / 327 / 477 | 267 / 347 / 684 | 300 and 700 |
| 1% | 283 / 785 / 1,631 | 276 / 387 / 750 | 350 and 1,000 |
| 1% on the master's site | p99 402, longest 632 | 240 / 311 / 446 | 350 and 1,000 |
| 3% | 359 / 1,341 / 2,841 | 262 / 441 / 1,110 | 550 and 1,500 |

The median follows the machines and not the loss: it is 262 ms at 3% and 267 at 0.1%. The two runs that miss had a forwarder that was 3.4 and 3.6 ms late per hop at p99, and the two
that pass 1.9 and 2.1. A request crosses seven hops. So the remainder is mostly the p99 without loss, which is itself above the target for 0.1%.
On top of it, about 2% of a quiet bank's requests at 1% lose a packet on its own connection, and wait a retransmission timeout of about 60 ms.

## Third pass: catch-up at three times the peak

One 32-core host, `scenarios/loss/empty-disk.toml` at 40,000 requests/s, **one run per cell**. The node starts about 1,000 blocks behind. The busy host also ran compilers, and gave the
node's core thread about 60% of a core. Its first three runs ended the load 10 s after the node's start. Each row includes those above it.

| change | busy host | quiet host |
|---|---|---|
| none | 988 blocks behind after 10 s; in a longer run 1,462 after 12 s | |
| an index of chain ends, one poll per tick, no tips, and windows ignore the delay that 2f+1 links share | 819 behind after 9 s | |
| frames over 64 KiB are decoded off the core thread | 132 behind after 9 s | |
| 96 spans of 4 blocks | | `catch_up_s` 7; longest wait 768 ms |
| the shared delay counts again; a fetch of small blocks covers several spans | | 10; 1,155 ms |
| a node that does not vote accepts a queue of 100 ms (kept) | 12; 3,095 ms | **7; 683 ms** |
| the same, with UDP buffers of 208 KiB | 11; 7,819 ms | not run |

- **The core thread was the limit**, and not the sources. Planning fetches took 29% of it, because each response started a walk over every held batch. That is now 10%.
  Decoding responses, which hashes each request, then took 21%.
- **The first span held up the rest.** Eight blocks are 1.3 MB, or eight fetches in turn, and the executor idled for 2.5 s meanwhile. With four blocks the node receives 35 to 45 MB/s.
- **Short spans were a regression for small blocks**, already at eight: `repeated_ranges_do_not_fill_the_queues_of_slow_peers` failed. A fetch now grows to 32 blocks while it is expected to be under 128 KiB.
- **Ignoring the shared delay was wrong.** A full downlink is shared too, and `catch_up_leaves_a_shared_downlink_to_the_votes` measured a queue of 306 ms against its limit of 150. The fixed 100 ms gives 126.

The first second still goes to following 1,000 proposals down, and about 8% of the fetched bytes are duplicates. The long waits on the busy host were not traced.

### What loss adds to the p99

| quiet host, 15 s, one run each | p50 / p99 / longest | p99 of banks 1 to 3 | 4 to 50 | the others | forwarder's lateness, p99 |
|---|---|---|---|---|---|
| no loss | 219 / 249 / 289 | 252 | 249 | 246 | 1.6 |
| 0.1% | 239 / 287 / 428 | 291 | 284 | 284 | 2.6 |
| 1% | 228 / 307 / 607 | 321 | 280 | 300 | 1.8 |
| 1% between nodes only | 239 / 327 / 489 | 347 | 307 | 300 | 2.0 |
| 1% with reordering | 243 / 356 / 738 | 380 | 326 | 325 | 1.9 |

The median again follows the host. The p99 lies 30 ms above it without loss, 48 at 0.1% and 79 at 1%. Lossless links to the banks do not reduce that, and the busiest lanes have the most of it.
This fits the losses that parity cannot restore. At 1%, 0.34% of full groups lose two datagrams. The busiest link sends about 200 groups per second, so its batches wait for a
retransmission 0.7 times per second (*computed*). A second parity datagram would make that about 40 times rarer, for a tenth more bytes. It was not built, since this host meets the targets and the separate
machines exceed the first one without any loss.

### The simulator's collapse

All six `loss-*` cases missed, and the guess was that the model lacked parity. That was wrong: **the simulator still defaulted to TCP**, and with `--transport quic` all six passed unchanged.
The model also had errors in both directions. It had no parity, a TCP timeout of 200 ms and none for a lone packet, and it let new batches overtake a lost one.
It charged fetched batches a fortieth of their bytes, so a node caught up in 1.1 s.

| `dimora-sim trouble loss-`, p99 / longest | QUIC, old model | corrected | real nodes |
|---|---|---|---|
| 0.1% | 241 / 290 | 228 / 280 | 287 / 428 |
| 1% | 289 / 480 | 309 / 400 | 307 / 607 |
| 1% on the master's site | 289 / 350 | 287 / 380 | 311 / 446, separate machines |
| 3% | 356 / 530 | 502 / 770 | 441 / 1,110, separate machines |
| reordering | 312 / 360 | 313 / 360 | 356 / 738 |
| empty disk | 312 / 470; 10 times the peak | 297 / 680; 4.6 times | 316 / 683; 3.9 times |

The fetcher's windows count unscaled bytes, so they are coarser than real ones. `narrow-empty-disk` now catches up in 11.8 s. It waits 0.76 s where it waited 0.83, against 0.7, and now also misses its recovery time.

## Fourth pass: more parity, and the node that stays behind

One 32-core host, 40,000 requests/s of one transfer, `dimora-testbed run --packets`, **one run per row**, with temporary traces.

### Double losses are not the tail

`loss/one-percent` for 10 s, with one binary and in this order. The nodes sent each other 1.0 to 1.1 million QUIC packets per run, and restored 9,200 to 9,800.

| attempt | p50 / p99 / longest | p99 less p50 | packets declared lost | busiest node, Mbit/s | forwarder's lateness, p99 |
|---|---|---|---|---|---|
| one parity per 8 packets (kept) | 235 / 310 / 607 | 75 | 742 | 219 | 1.5 |
| two parities per 8 | 248 / 316 / 778 | 67 | 234 | 225 | 1.8 |
| one per 3 | 252 / 372 / 529 | 120 | 540 | 237 | 2.3 |
| loss after 3 packets or 1.125 round trips, instead of 16 or 1.25 | 251 / 333 / 513 | 82 | 1,276 | 218 | 2.2 |

The second parity is the XOR of the members, each shifted by its index in bytes, so the pair restores any two. It removed two thirds of the retransmissions, and the p99 did not fall.
So the third pass's computation does not explain the tail, or only about 8 ms of it, which is less than the spread between runs. The host also got noisier with each row, so a gain of that size is not excluded.
The code is in the commit "Add a second parity datagram per group, as an experiment", and the next one removes it.

What remains is probably the banks' TCP connections, where 2% of a quiet bank's requests wait for a timeout, and the pacing of the busiest lane at the window's floor. Neither was isolated.

### Catch-up on separate machines

In `loss/empty-disk` the greatest lag of any node fell from 1,145 blocks to 69 in 4 s, and then stayed between 69 and 159 for 7 s, so `catch_up_s` was 13. The node voted after 20.2 s.
In `loss/reordering` the lag grew by about 38 blocks/s from second 7, to 280. The reports do not name the node, so the one that lagged in the first run need not be the wiped one.

| one host | result |
|---|---|
| `empty-disk` | 8 s, with no plateau. For the last second, delivery waits for the executor, which is 254 blocks behind |
| the same, beside compilers | 14 s, with no plateau at the end |
| the same without them, and `slow_cpu` of 0.7 on the wiped node | 999 blocks behind after 15 s |
| `reordering`, `slow_cpu` of 0.5 on one node | a lag of at most 4 blocks |
| the same with 0.35, beside compilers | the lag grows to 196 blocks in 10 s |

The last run resembles the machines' `reordering`. The guess that the executor was the limit was wrong: it was rarely over 16 blocks behind. The node knew the commits to within about 20 blocks, and lacked batches.
It read most announcements 0.2 to 1.4 s late, so its fetch windows fell to 16 to 27 KiB. Fetches of block batches took 0.5 to 3.3 s, and it completed under 10 per second, while it sent about 20 fetches of tips.
So a saturated core thread takes its own backlog for full links, and reads bulk data last. The plateau of `empty-disk` was not reproduced.

## Fifth pass: two remedies for a saturated core thread

One 32-core host, 40,000 requests/s, one binary with a temporary switch, **one run per row**. Compilers were paused, but the host was noisier than in the earlier passes.

- **Timestamps.** A vote frame is stamped when its first packet leaves the socket. Its wait in the process is subtracted from the link's delay, and from the latency that halves a window.
- **No tips.** A node fetches no tips while over 16 committed blocks are undelivered.

| scenario | remedy | lag in blocks | median window, KiB | forwarder's lateness, p99 |
|---|---|---|---|---|
| `reordering`, `slow_cpu` of 0.3 on one node for 12 s | none | 4 to 505 | | 2.2 |
| | timestamps | 5 to 300 | | 9.4 |
| | no tips | 3 to 388 | | 6.6 |
| | both | 4 to 408 | | 4.1 |
| `empty-disk`, 10 s behind, `slow_cpu` of 0.7 for 13.5 s | none | 524 to 774 | 205 | 3.9 |
| | timestamps | 448 to 762 | 437 | 4.8 |

**Neither remedy stops the lag from growing, so neither is kept.** In `reordering` the lag falls as the host's noise rises, and a noisy host makes fewer blocks, so the differences show no gain.

The timestamps do what they should. In `empty-disk` the median delay of a link fell from 43 to 21 ms, beside 78 ms in the process, and the windows doubled. The node was no faster.
So the small windows of the fourth pass are probably a symptom, and the limit is the node's CPU time. In `reordering`, at most 29 resizes per run saw a delay over 50 ms, so the slow node completed few bulk fetches under any rule.
Bulk streams are not read while a peer's window of votes is full, which would explain that, and was not traced. Not tried: dropping superseded votes before they reach the core, and handling packets on another thread.

### Loss on the nodes' links only

With 1% between nodes and lossless links to the banks, 10 s gave 377 / 606 / 853. The forwarder was 5.5 ms late at p99, against 1.5 in the run with a p99 of 310, so this run measured the host and isolates nothing.
The third pass has the same case on a quiet host: a p99 of 327, against 307 with loss everywhere and 249 with none. That points at the nodes' links, and contradicts the fourth pass's guess about the banks' connections.

## 140 s with stock buffers

`loss/one-per-mille` ran twice for 140 s on one host, on b8dea22 with the UDP receive buffer requested at 208 KiB.

| data | settled | p99 / longest, ms | forwarder's lateness, p99 | replacements |
|---|---|---|---|---|
| on one shared disk | 62%; requests sent from second 47 on went unanswered | 95,552 / 100,013 | 64.5 ms | one, false |
| in memory | all | 336 / 546 | 3 ms | none |

The forwarder's lateness shows that the host was short of processors in the first run, but not whether that was the cause or the result. It is not traced.
