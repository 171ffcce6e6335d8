# The baseline

The tag `baseline` is commit 8f42152, the first on which the reference scenario was measured to pass.
Idle 32-core host, 60 s at 40,000 requests/s of one transfer each, alternating runs:

| commit | p50, ms | p99, ms | longest wait, ms | node cores | testbed cores |
|---|---|---|---|---|---|
| b268a8d, the first complete system (one run) | 319 | 2,795 | 5,044 | 20.0 | 4.9 |
| 8f42152, `baseline` | 243, 231, 226 | 285, 256, 250 | 378, 288, 279 | 14.4, 14.3, 14.0 | 5.4 to 5.6 |
| 88001a9 | 239, 230, 235 | 283, 258, 263 | 358, 365, 319 | 13.5, 13.1, 13.4 | 3.5 to 3.7 |

On loopback the baseline gave p99 72 to 139 ms at 40,000/s, sustained 300,000/s in requests of 100 in
three runs of three, and 75,000/s in single requests in two of three. The later commit differs mainly
in correctness, and its latency is within the baseline's range.

The baseline was not clean in everything. In one session of runs the host withheld up to half of the
processor time, and the reference scenario saved only 19,917/s. In the same session `five-down` resumed
in 1.5 s but did not drain its backlog, which `resends-under-overload.md` explains.

Full-load runs on a host that others were using failed again and again for no fault of the code, and
hid the faults that were real. The host's steal time should have been the first thing read in each run.

## Later versions

Each pair alternated three times on one host. Different pairs had different hosts, and do not compare.

| pair | `reference` p50 / p99, ms | `loopback` p99, ms | saved of 135,000/s single | saved/s at 100 per request |
|---|---|---|---|---|
| 8f42152 | 227–235 / 249–341 | 67–71 | 57,000–83,000 | 302,000–356,000 of 602,000 |
| 59deec1 | 210–212 / 228–231 | 56–57 | 126,000–135,000 | 416,000–559,000 |
| 4caecc0 | 215–244 / 246–509 | 61–420 | 105,000–135,000 | 301,000–415,000 of 504,000 |
| a11612d | 212–218 / 243–284 | 68–444 | 73,000–128,000 | 320,000–500,000 |
| 4caecc0 | 213–222 / 233–250 | | | |
| ba61520 | 212–216 / 233–237 | | | |
| d41e554 | 218–230 / 243–296 | 58–106 | 96,000–134,000 | 441,000–501,000 of 504,000 |
| 86d61fd | 211–236 / 230–268 | 54–184 | 104,000–119,000 | 351,000–501,000 |
| 282d4e8 | 210–347 / 229–1,704 | 55–187 | 98,000–135,000 | 447,000–501,000 of 504,000 |
| 2b13164 | 213–229 / 232–260 | 58–97 | 103,000–135,000 | 310,000–443,000 |

The second host lost 9 to 13% of its time in one round of each commit. 4caecc0 replaced a correct master in two of
its six saturated runs, and a11612d in none. On the third host the gateway added a p99 of 5.5 to 6.6 ms before and 5.2
to 6.5 ms after. An earlier commit had 3.2 to 3.4 ms on another host; whether the host explains that was not tested.

In the pair of 86d61fd, `overload-single` saved 99,000 to 124,000/s before flow control and 118,000 to 132,000/s with it.
With 50 million stored ids, execution took 0.85 to 1.02 µs on d41e554 and 0.95 to 1.07 µs on c7a9055, which share their
storage code. 500 million ids did not fit that host's disk. One of three runs of c7a9055 timed out on a starved host.

2b13164 saved less than 282d4e8 at 100 per request in all three rounds, which looked like a regression. Four more rounds with the order
reversed gave 444,000 to 456,000/s against 425,000 to 501,000/s. With the data in memory, both saved everything with a p99 of 52 to 56 ms,
for 301 to 328 against 306 to 314 CPU seconds. So the spread is the disk's. The worst round of 282d4e8 lost 10% of its host.
`overload-single` saved 89,000 to 123,000/s on 282d4e8, and 112,000 to 117,000/s on 2b13164.

`overload-batched` saved 262,000 to 595,000/s on 282d4e8 and 264,000 to 478,000/s on 2b13164, in six alternating rounds. In the three
rounds with a timeline, both fell from about 850,000/s to about 250,000/s after 9 to 13 s, which fits the end of the disk's burst.
2b13164 replaced the master in two runs, and 282d4e8 in none. Those two have no timeline. In the others, the master's lag peaked at 0.4 to 1.1 s
on 2b13164 and at 0.4 to 0.5 s on 282d4e8. Six rounds can neither show nor exclude a regression, and the cause was not traced.

## Figures of the manual up to release 0.2.0

13 nodes on one virtual machine with 32 AMD EPYC processors and one disk.

### Latency and throughput

Each cell is the range of three runs of 20 s, on commit `2b13164`. Cores are those of all nodes together.

| file, load factor | offered/s | per request | saved/s | p50, ms | p99, ms | cores | MiB per node |
|---|---|---|---|---|---|---|---|
| `reference`, 1 | 40,000 | 1 | all | 213–229 | 232–260 | 13.1–13.7 | 149–157 |
| `performance/loopback`, 1 | 40,000 | 1 | all | 44–69 | 58–97 | 12.4–13.7 | 146–155 |
| `performance/loopback-single`, 0.9 | 135,000 | 1 | 103,000–135,000 | 198–2,217 | 449–15,584 | 20.1–21.7 | 281–373 |
| `performance/loopback-batched`, 0.72 | 504,000 | 100 | 310,000–443,000 | 69–98 | 2,501–14,616 | 10.6–13.3 | 336–383 |

Other tenants took 2 to 4% of the host in two of the rounds. The third had the best latency of each row.

- **One transfer per request.** The processors are the limit. 135,000/s was sustained in that round only.
- **100 per request.** The shared disk is the limit, and 504,000/s was **not sustained**. With the data
  in memory (`--dir /dev/shm/run`), where a sync is free, it was sustained in four runs of four, with a p99 of 52 to 56 ms.

[The journal](baseline.md) compares these with earlier versions.

### Cost of the fixes since b6509b0

Five files ran alternately with commit `b6509b0`, three times each, on a machine of 32 cores that ran nothing else. The last four are in `scenarios/watchdog/`. Every request was answered.
**`keep-full-lanes` missed its limit of 4,200 ms in every run of both commits**, and the other files passed. The generator's lateness at p99 was at most 4.4 ms, but 73 ms in one run of
`keep-framing-bad-link` on `b6509b0`, and in `keep-full-lanes` 64–208 ms on `b6509b0` and 7–140 ms on `72e04ab`. Other tenants took about 4% of the host in the first round.

| file | figure | `b6509b0` | `72e04ab` |
|---|---|---|---|
| `reference`, for 20 s | p50, ms | 216–228 | 213–244 |
| | p99, ms | 236–294 | 233–276 |
| | cores | 14.8–15.7 | 14.3–14.9 |
| | MiB of the largest node | 218–275 | 233–236 |
| `replace-kill` | replaced after, ms | 607–673 | 691–709 |
| `replace-censor-quietest-payer-peak` | replaced after, ms | 1,451–1,527 | 1,520–1,540 |
| `keep-framing-bad-link` | p50, ms | 379–668 | 396–401 |
| | longest wait, ms | 652–1,653 | 1,101–1,284 |
| `keep-full-lanes` | p50, ms | 494–750 | 319–402 |
| | longest wait, ms | 4,295–11,600 | 5,060–10,427 |

To show the cost of keeping ids for a second window, 4 nodes on loopback settled 20,000 transfers/s for 140 s with `id_window_s = 30`, three times alternately. A node's id log then had 39 MB
on `b6509b0` and 64 MB on `ccf2179`, and its index 17 and 20 MB. One run of `ccf2179`, in which the generator was 3.7 s late, had 56 and 16 MB. The cost at a window of 7 days is computed, not measured.

### One hour

Each file ran once on this host, with one transfer per request: the first alone on commit `962931f`, and the
second beside another cluster on `c7a9055`. Every transfer settled, and there was no replacement. The first
**misses its limit** of 300 ms at p99, which an earlier commit met on [separate machines](separate-machines.md).
It was above that in 245 of its seconds. Other tenants took 1.2% of the host on average.

| file | transfers | p50, ms | p99, ms | longest, ms | peak MiB per node, first and last ten minutes |
|---|---|---|---|---|---|
| `performance/one-hour` | 143,992,641 | 216 | **310** | 893 | 246, 249 |
| `watchdog/keep-one-hour` | 2,051,231 | 220 | 315 | 659 | 87, 153 |

### Overload

Banks offer twice what the host carries, and do not retry a refusal. The figures are from commit `2b13164`.

| file | offered/s | per request | runs | saved/s | p99 |
|---|---|---|---|---|---|
| `performance/overload-single` | 270,000 | 1 | 3 | **112,000–117,000**, against the file's limit of 121,500 | 12–14 s |
| `performance/overload-batched` | 1,200,000 | 100 | 6 | **264,000–478,000**, against 540,000 | 9–19 s |

A node refuses at once, but the client library tries other nodes until its timeout of 10 s. With single
transfers the load generators themselves run 4 to 8 s late. On commit `86d61fd`, 29 to 39% of those were refused.
The ten busiest banks settled 31 to 48% of theirs, and those outside the busiest 100 over 99.9%. **Two of the six batched runs replaced a correct master**, once each. P4 permits that, but the file does not.
A saturated host [can cause it](resends-under-overload.md#twice-the-capacity). Twice the *reference* load
(`watchdog/keep-overload`) is served in full, with no replacement.

### Roofline

| stage | unit cost on an idle core | limit |
|---|---|---|
| network, certified cuts | seven one-way hops | p50 156 to 171 ms, by the master's region (computed) |
| pacing and syncs | six group commits per transfer | p50 184 ms in the simulator, where processing is free |
| bank signatures | 10 to 17 µs in batches, on 5 nodes | 3 cores at 40,000 requests/s, and 8 at 135,000 |
| execution and indexes | 0.7 µs per transfer at 100 per request, on 13 nodes | 9 cores per million transfers/s |
| agreement | independent of the load | about 6 cores in all; the four backups are about 3% of a node |
| the shared disk | about 125 bytes per transfer, 13 times | about 600,000/s for 20 s, and 350,000/s for longer |

When all 32 processors are busy, each unit cost about doubles. The unit costs come from the examples
`signature_benchmark` in `dimora-types` and `benchmark` in `dimora-storage`. The disk took 2.2 to
2.6 GB/s for 19 GB and then 0.5 to 0.7 GB/s, from 13 writers of `dd bs=1M oflag=dsync`.
