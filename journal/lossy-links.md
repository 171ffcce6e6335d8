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

