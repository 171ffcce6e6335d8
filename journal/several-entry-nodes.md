# A busy bank uses several entry nodes

**Problem.** An entry node sends each request to all of its peers. A bank with 45% of 250,000 requests/s needs about 1.8 Gbit/s from one
of 13 nodes. The client left a node only once that refused requests, when its queue was already about a second long.

**Decision.** The client uses one entry node per 2 MiB/s that the bank sustains, at most f+1. Nodes and the protocol are unchanged. No
document promised an order among a bank's concurrent requests, and the bank guide now says that there is none.

| choice | alternative | why |
|---|---|---|
| A request goes to the node that holds the fewest | round robin | A slow or censoring node stops getting requests before anything is proved |
| The rate must last for two windows of 200 ms | a moving average | One burst, such as a file on a slow uplink, would share that uplink among several connections |
| Requests over 16 KiB are neither counted nor divided | dividing all, as at first | A file of 220,000 rows with cover for 200,000 paid later rows and rejected earlier ones in 9 of 10 imports on 4 local nodes, against 0 of 10 with one entry node. The cost is that one node's link still limits a bank's large requests |
| The rate of submissions | the rate of receipts | A full link keeps the receipts below the threshold |
| At most f+1 nodes | all nodes | Further nodes are farther away, and f+1 divide the 1.8 Gbit/s to 0.4 |
| The periodic read is compared with the slowest entry node | with the median latency | The median hides one node that delays its share |

## Four censors among five entry nodes

13 simulated nodes, and a bank that sends about 1.4 times what one node can relay. The promise is a wait of 1.5 s.

| design | longest wait | correct nodes reported for holding requests |
|---|---|---|
| only new requests are divided, and the client keeps f+1 connections | 2.15 s | not counted |
| and f connections beyond the entry nodes | 1.66 s | 2 |
| and moved requests are divided among the nodes that are ordering or idle | **1.35 s** | 0 |

Sending the moved requests to the one proven node had looked safest, but they filled its link, and it was then taken for a censor too. One
censor costs 0.9 s. A master that censors the bank holds five lanes, is replaced, and the evidence names the bank first.

## On real processes

`scenarios/performance/busy-bank.toml` with `--presign`: 4 nodes, and 24,000 requests/s of one transfer each, three quarters from one bank,
which gets two entry nodes. Nodes and banks shared 4 cores of a host with a load average of about 100, and later 40. The builds ran alternately. Each cell
is one run: p50 / p99 / longest wait in ms, and in brackets the generator's lateness at p99. Every transfer settled, with no replacement.

| links | one entry node | several |
|---|---|---|
| 70 Mbit/s, later, while the 4 cores had idle time | 314 / 851 / 962 (7) | 223 / 348 / 419 (4) |
| | 269 / 610 / 705 (4) | 215 / 300 / 330 (3) |
| | 292 / 766 / 886 (5) | 204 / 256 / 282 (1) |
| 70 Mbit/s | 494 / 939 / 1,041 (19) | 230 / 534 / 648 (10) |
| | 380 / 947 / 1,312 (27) | 229 / 329 / 367 (8) |
| | 444 / 895 / 1,071 (14) | **842 / 4,014 / 4,738 (156)** |
| | 464 / 1,261 / 1,356 (20) | **1,022 / 4,281 / 4,582 (210)** |
| | 564 / 1,326 / 1,835 (27) | 333 / 663 / 764 (26) |
| 70 Mbit/s, all nodes paused for 1 s | 528 / 1,686 / 2,302 (11) | 302 / 1,583 / 1,961 (36) |
| | 857 / 2,232 / 2,493 (27) | 544 / 1,731 / 2,455 (12) |
| | 626 / 2,329 / 2,616 (58) | 694 / 2,584 / 2,866 (117) |
| 1 Gbit/s | 269 / 1,346 / 1,443 (73) | 293 / 520 / 995 (17) |
| | 349 / 761 / 949 (46) | 300 / 1,314 / 1,600 (74) |
| | **862 / 3,725 / 4,637 (256)** | 275 / 842 / 1,131 (44) |

Where the generator was on time, the median on the slow links falls by 20 to 50%, and p99 by about half. On fast links no difference shows, and the testbed's
processor time was 7.0 to 7.8 s before and 7.0 to 7.9 s after. The three bold runs most likely lacked processor time: the nodes got 1.3 cores
instead of 1.6 to 1.8, and in the one whose threads were examined, the late generator was only 16% busy. No run on the quieter host showed it.

After the pause two entry nodes have little room on such links. In one run the nodes sent a fifth more bytes, and the median stayed near 1 s
to the end. The count of entry nodes follows the bank's rate alone, and not the links' capacity. 13 real nodes were not measured.
