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

Not measured: 13 nodes at the reference load. Not built: several connections per link, which would help a host without
BBR, and QUIC.
