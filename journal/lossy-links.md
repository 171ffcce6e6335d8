# Lossy links: BBR per socket

Under CUBIC, the default of Linux, [28% of the reference load settled](packet-loss-in-the-testbed.md#baseline) at 1% of
loss. A TCP connection then carries about 2 Mbit/s, and a node has one per peer for its batches. The only remedy was to
change each host's default, the banks' hosts included.

Both sides of every connection now request BBR. Linux lets any user choose it once its module is loaded
(`TCP_CONG_NON_RESTRICTED` in `tcp_bbr.c`), but loads the module only for a privileged process. Without the module the
connection keeps the host's default, and a node warns at its start.

4 nodes 60 ms apart, 600 banks, 12,000 presigned requests/s of one transfer for 15 s, real packets, and loss on every link.
That gives each lane its rate at the reference load on 13 nodes. **Everything shared 4 cores of a busy host**, so each
cell names the generator's lateness. Cells are the share settled, then p50 / p99 / lateness p99 in ms, one per run. The
versions alternated, except for the first run with BBR at each loss.

| loss | CUBIC | BBR |
|---|---|---|
| 0 | all, 246 / 320 / 6; all, 255 / 335 / 10; all, 296 / 777 / 173 | all, 249 / 310 / 7; all, 315 / 869 / 108; all, 262 / 412 / 20 |
| 1% | 49%, 5,243 / 17,055 / 328; 50%, 5,457 / 17,386 / 843 | all, **308 / 465** / 11; all, 427 / 1,351 / 431; all, 408 / 865 / 138 |
| 3% | 32%, 7,957 / 17,727 / 50; 31%, 8,138 / 17,666 / 65 | all, **442 / 1,158** / 21; all, 1,048 / 2,370 / 530; all, 712 / 1,665 / 216 |

Only the runs with a punctual generator meet the limits of 600 ms and 1.5 s. Without loss the two differ by less than the
host's noise. `scenarios/loss/catch-up.toml` passed in its one run, with a longest wait of 988 ms. Under CUBIC, on 32 idle
cores, it was 47 s. No run replaced a primary.

## The reference load

13 nodes, 40,000 presigned requests/s of one transfer for 30 s, on a quiet host with 32 virtual processors. One run each, with the generator under 3 ms late at p99. No run replaced a primary.

| loss | remedy | settled | p50 / p99 / longest, ms | limit on p99 |
|---|---|---|---|---|
| 1% | none | 28% | p99 38,000 | 600 |
| 1% | BBR | all | 314 / **567** / 1,795 | 600 |
| 1% | 7 connections, no BBR | all | 411 / 899 / 1,473 | 600 |
| 3% | none | 13% | p99 39,000 | 1,500 |
| 3% | BBR | all | 472 / 1,569 / 3,858 | 1,500 |
| 3% | BBR, with [the send window](send-window.md) and the later admission | all | 445 / **877** / 1,756 | 1,500 |
| 3%, for 10 s | 7 connections, no BBR | all, at about 33,000/s | 974 / 8,976 / 10,776 | 1,500 |

`catch-up` had a longest wait of 1.0 s with BBR. So BBR meets every figure, and QUIC was not tried.

## Hosts without BBR

A stock host has BBR as a module that nothing loads. There, a link that loses enough to leave a connection under 50 Mbit/s adds six connections to each of its two, and sends chunks of
2,800 bytes over them in turn. The order stays, so the core is unchanged. The first connection stays too, so no message is lost and the watchdog sees no outage. A link without loss has the same frames and system calls as before.

| option | verdict |
|---|---|
| several connections from the start | It costs a link without loss more system calls |
| more connections for batches only | The votes of 13 nodes alone come near what CUBIC carries at 3% (computed) |
| 13 connections instead of 7 | No better at 1% or 3% on 4 nodes, in one run each on a saturated host |

With the 4 nodes above and no BBR, 1% of loss gave 361 / 543 / 3 with 7 connections, and 52% settled with one. At 3% the busiest bank had a median of 4.3 s, and all others under 0.9 s.
That points to its own connections, which are not striped. The testbed's nodes had no figures of their links at first, because its connector hid the socket.


## The unit loads BBR, and what remains without it

**Trace.** 13 nodes, the reference load presigned for 12 s, 3% of loss, and no BBR anywhere. The three largest banks had medians of 10, 4.4 and 4.3 s, and the banks beyond the fifth under 0.9 s. `ss` showed why: at a round trip of 9 ms a bank's connection carries about
500 KB/s each way, and is then busy for 80 to 90% of the time. The largest bank needs 1.5 MB/s each way. The admission windows' limit was never reached.

Runs on 16 cores of a busy host, one per cell entry. The generator was at most 40 ms late at p99.

| 3% of loss | p50, ms | p99, ms |
|---|---|---|
| no BBR | 1,023; 972 | 10,381; 14,632 |
| batches only on the bulk channel | 1,094 | 13,981 |
| that, with 20 stripes for it | 865 | 9,719 |
| that, and a further entry node per 400 KB/s of a bank instead of 2 MiB/s | 720; 726 | 4,572; 8,387 |
| **BBR on the nodes only** | 517; 481; 486; 464 | **1,431; 865; 1,123; 985** |
| BBR everywhere | 456 | 843 |

The last two rows are of a later build, whose clients have other windows. The row for the nodes only needed a patch that keeps clients from requesting BBR, since the testbed's `lacks_bbr` covers all hosts. `ss` confirmed the algorithms in its last run.

**Decision.** The nodes' side decides, and that is the side that the clearing house controls. The systemd unit now wants `modprobe@tcp_bbr.service`, so a node that is installed by the guide has BBR. `systemd-analyze verify` accepts the lines, but no test starts the unit under systemd.

**The 20 stripes** are the commit "Give batches 20 stripes of their own on a lossy link", which the next one removes. They nearly double a node's sockets, and cannot help the banks' connections. In three alternating runs with two clusters on one host, the p99 was 7.0 to 9.5 s with them and 8.2 to 9.1 s without.
That host was saturated, with generators 220 to 600 ms late, and there BBR on the nodes only also gave 4.4 to 8.7 s. So its figure above needs spare cores, and that comparison shows little.

**At 1% without any BBR** the p99 is now 543, 583 and 558 ms in runs of 12 s, against 899 ms in the run of 30 s above, and a limit of 600. No change was aimed at that, and the cause was not traced.

**Open.** Nodes in a container or without the unit, on a host without the module, still fall behind at 3%: `scenarios/loss/three-percent-without-bbr.toml` fails. That needs several connections between a bank and each node, or QUIC. Neither was built.
