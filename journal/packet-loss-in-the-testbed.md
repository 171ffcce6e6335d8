# Real packet loss in the testbed

The testbed relayed TCP streams, and a stream cannot lose a packet. So no scenario showed that 1% of loss under CUBIC stops
most of the load.

| option | verdict |
|---|---|
| delay a relayed stream at random | It imitates a retransmission, but not the congestion window, which is the problem |
| `netem` | The test machine's kernel lacks it |
| **forward IP packets between TUN devices, in a user namespace** | Chosen, as in 28f8c56. It ran as an unprivileged user |

The relay stays the default, because it needs nothing of the host and has less delay. At the reference load without loss, one
run each gave p50 / p99 of 230 / 294 ms with the relay, and 247 / 344 ms with `--packets`, where the forwarders were up to
4.7 ms late at the 99th percentile.

Two things differ from 28f8c56:

- `node_mbit_s` still leaves out the banks' traffic, so existing scenarios keep their meaning.
- The routes name CUBIC without `lock`, which would forbid a socket to choose another algorithm. The namespace's default cannot
  serve instead: the kernel refuses one that the host does not list in `tcp_allowed_congestion_control`.

## Baseline

One run each on 32 cores, with one transfer per request. No primary was replaced, and the generators' lateness p99 was under 3 ms.

| scenario in `loss/` | packets dropped | offered/s | settled | p99 |
|---|---|---|---|---|
| `one-percent` | 1.01% | 40,000 | 28% | 38 s |
| `three-percent` | 3.01% | 40,000 | 13% | 39 s |
| `catch-up` | 1.00% | 2,000 | 77% | 44 s |
