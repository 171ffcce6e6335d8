# Load beyond the links was not shed, and its backlog outlived it

**Found by** models that ran the cluster on separate machines, and again on one host (`watchdog`).

**How it showed.** Seven nodes on 4 Mbit/s, which carries about 2,100 requests/s, were offered 4,000. About 400/s settled, and 20 s after the load had fallen to 300/s, requests still timed out.
A narrow link to one node of a bare quorum did the same: 25 to 300/s settled, of about 700.

**Cause.** A lane admitted 12 MiB whatever its links carried. The banks' shares act only above 384 KiB, and their baseline absorbs a standing queue within 4 s.
The client also sent its backlog at an age of 7.5 s, so with a latency of over 2.5 s each request executed and timed out.

**Fix.** Once certificates are late and getting later, the owner limits its uncertified bytes and refuses the rest (`admission_window.rs`). The client sends its backlog early enough for the latency that it sees.

| attempt, one run each | result |
|---|---|
| a fixed target of 1 s above the expected time | A route that was 1 s longer sat on the target. Chance halved the limit, and banks waited 14 s instead of 2.6 |
| the first late certificate only raises the target | that case, and five others with longer routes, jitter or slow syncs, wait as long as without a window |
| the target rises after three late rounds | simulated: one lane took a shared link, the others took its queue for a route, and 64 of 200 requests/s settled |
| it rises only if the throughput of all lanes has halved too | about 200/s simulated. Real: 1,500 to 2,000/s of 2,100, and 500/s of 700 behind the narrow link |
| a model that tested it added 700 ms to both directions. That comes in two steps, and the limit halved the throughput for 15 s. Now a limit starts without a decrease | nothing times out, and the longest wait is 7.2 s, against 4.8 without a window |
| not kept: a step raises the target 2.5 times | simulated full links also rise in steps, and 6 requests/s settled |
| the least limit is 16 KiB per second of delay, and not per round | with certificates of 9 s by latency alone, a simulated bank had waited 84 s instead of 30 |
| not kept: every resend is held for twice the queue's delay | Simulated duplicates fell from 140% to 15%. On real nodes the held bytes grew the limit and were then sent at once: 30 to 700/s |

**Cost.** A route that grows in two large steps loses a part of one round's load. One that grows gradually to several seconds is limited for up to a minute, and for two beside hostile lanes that are full (in the unit tests' model).

**Packet loss** limits each TCP connection, and had the same symptom. Four nodes at 1% and 50 ms, under CUBIC, settled 0 to 700 transfers/s on b6509b0, and 7,200 now, which is half of what four plain connections carried (1.1 MB/s). BBR carried 75 times as much.

**Tests.** `slow_clusters::load_beyond_the_links_is_shed`, `overload::*` in the simulator, `admission_window::tests`, and `backlog_beyond_the_timeout_wastes_no_capacity_of_a_slow_cluster` in the client.
`overload::longer_routes_and_slower_syncs_limit_no_load` covers the fault of the earlier send window.
