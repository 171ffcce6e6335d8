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
