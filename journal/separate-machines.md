# Separate machines

On one host the nodes share processors and a disk with the banks, so it shows neither what a node
needs nor how long a cluster stays stable. [The manual page](../docs/separate-machines.md) has the
method. Sets A and B are two groups of 13 four-core machines, each with its own 8-core machine for
the banks. Saved/s is the mean from the third second to the end of the load. Latencies are in ms.
Lateness is the generator's p99.

## One hour, `f4e937f`

Both scenarios passed. An earlier trial of `one-hour.toml` had missed its limits, with p99 306 ms and a
longest wait of 1,038 ms, so this run (set B) sampled every machine each second.

| minutes | median one-second p99 | longest wait | node 0, mean MiB | node 12, mean MiB |
|---|---|---|---|---|
| 0–10 | 268 | 438 | 221 | 161 |
| 10–20 | 267 | 441 | 229 | 169 |
| 20–30 | 267 | 422 | 231 | 169 |
| 30–40 | 265 | 486 | 229 | 170 |
| 40–50 | 272 | 823 | 234 | 173 |
| 50–60 | 271 | 416 | 236 | 171 |

14 seconds had a wait over 500 ms. In the six worst, the hypervisor took 2.6 to 4.1 of the 8 cores of
the banks' machine, against 0.9 on average, while every node's `receipt_seconds` stayed within 300 ms
and every commit within 32 ms. So the tail came from the banks' machine. The entry nodes' mean memory
rose by 6 to 9 MiB from the second interval to the sixth; an hour cannot tell that from a slow leak.
The peak was 275 MiB. `dimora verify ledger` accepted all 13 pruned logs, which it cannot replay. After the
run with bursts it replayed and accepted 12 ledgers; the 13th was not checked.

## Rates

| commit, set | offered/s | per request | saved/s | p50 | p99 | lateness |
|---|---|---|---|---|---|---|
| `f4e937f`, A | 40,000, first run, with statements checked | 1 | all | 222 | 315, over the limit of 300 | 3 |
| | 40,000 | 1 | all | 217, 220, 219 | 250, 249, 259 | 2–4 |
| | 70,000 | 1 | all | 248 | 382 | 10 |
| | 80,000 | 1 | all | 280, 266, 255 | 645, 406, 695 | 9–14 |
| | 90,000 | 1 | all, all, 77,600 | 288, 323, 444 | 547, 528, 5,549 | 34, 26, 1,071 |
| | 110,000 | 1 | 89,600 | 1,184 | 12,973 | 2,275 |
| | 160,000* | 1 | 57,000 | 17,451 | 50,745 | 8,824 |
| | 180,000* | 1 | 63,100 | 14,171 | 49,951 | 9,056 |
| | 250,000 | 100 | all | 210 | 244 | 1 |
| | 300,000 | 100 | all | 216, 211, 221 | 259, 248, 278 | 2–9 |
| | 350,000 | 100 | all | 225 | 313 | 2 |
| | 450,000 | 100 | 440,100 | 297 | 905, and growing | 9 |
| | 400,000 | 100 | 356,300, 313,000, 384,200 | 434, 959, 312 | 6,739, 15,312, 2,312 | 1–4 |
| | 600,000* | 100 | 302,400 | 2,010 | 9,781 | 490 |
| | 800,000* | 100 | 259,400 | 2,990 | 12,575 | 216 |
| `4ba4ba2`, A | 80,000 | 1 | all | 267, 261, 266 | 506, 406, 409 | 30–33 |
| | 160,000* | 1 | 62,000 | 17,295 | 55,375 | 13,355 |
| `4ba4ba2`, B | 40,000 | 1 | all | 224, 226, 236 | 281, 266, 278 | 5–8 |
| | 80,000 | 1 | 74,100, all, all | 993, 427, 319 | 7,983, 3,397, 1,986 | 1,129, 347, 206 |
| | 160,000* | 1 | 81,900 | 6,589 | 28,237 | 5,113 |
| | 300,000 | 100 | all | 227, 220, 230 | 294, 292, 322 | 1 |
| | 600,000* | 100 | 318,100 | 1,463 | 8,917 | 68 |

\* with `retry_overloaded = false`.

- Trials on 8-core machines had suggested 110,000/s and 600,000/s. Neither holds on 4 cores.
- One nearly sustained run at 450,000/s suggested that 400,000/s was safe. It failed three times. Those
  runs started with 33 to 49 million stored ids instead of 21 million, and in the first one node lost
  1.2 cores to the hypervisor. The two causes were not separated.
- Past the limit, single transfers are ordered more than once. Blocks carried 110,000 to 129,000
  transfers/s while banks got 49,000 to 81,000 receipts/s over the whole run. With `4ba4ba2` it was
  90,000 for 45,000 on set A, and 138,000 for 75,000 on set B. The generator was late in every such
  run, so the share of the client library's resends and of the banks' machine is not known.
- The run of `4ba4ba2` at 160,000/s on set A **failed**: about 138,000 requests had neither a receipt
  nor a refusal at the end of the drain, when receipts were still arriving. No balance was wrong.
- 80,000/s on set B looked like a regression. The same commit sustained it on set A.

## Limits on a node, `f4e937f`, set A

40,000 requests/s of one transfer each, unless stated.

| limit | saved/s | p50 | p99 |
|---|---|---|---|
| 2 cores | all | 223, 225, 228 | 277, 266, 280 |
| 1 core | 34,400 | 823 | 7,264 |
| 1 core, 20,000/s | all | 216 | 260 |
| 500 Mbit/s | all | 237 | 281 |
| 300 Mbit/s | 31,600; one replacement for lag | 1,528 | 13,978 |
| 400 Mbit/s | all | 230, 226 | 267, 259 |

The busiest entry node sends 308 Mbit/s without a limit, which explains the threshold. The runs at
400 Mbit/s followed the replacement, so their primary was not an entry node.

## Cluster size

40,000 requests/s of one transfer each.

| nodes | commit | p50 | p99 | replacements |
|---|---|---|---|---|
| 4 | `f4e937f` | 234, 225, 222 | 471, 309, 266 | 0 |
| 7 | `f4e937f` | 211, 210, 211 | 277, 237, 240 | 0 |
| 31 | `4ba4ba2` | 1,341, 262, 268, 267 | 25,263, 316, 337, 6,397 | 2, 0, 0, 1 |

The first run with 31 nodes collapsed in its ninth second to 1,000 to 15,000 receipts/s, and recovered
13 s after the load ended. The master's lag grew first. Then the entry nodes retransmitted up to 2,900
TCP segments/s, and every node except the two replaced primaries dropped 18,000 to 38,000 messages at
`bulk_queue_bytes`. No fault was injected, and the two replacements were 14 s apart.

The fourth run, of 30 s on a fresh ledger, collapsed after 26 s, with drops at `control_queue_bytes`
towards the new primary. Both collapses began under primary 0, which is also an entry node, and the
two sustained runs had their primary in another site. The cause was [repair traffic](repair.md#repair-as-a-cause-of-collapse).

### A second collapse behind the first

Later runs paused the primary once, to provoke it. `4caecc0` collapsed in its fourth second, before the pause. With the
repair fixed, the nodes' input stayed near 150 Mbit/s, and a pause of 0.7 s still ended in a collapse. Blocks carried
60,000 transfers/s while banks got 12,000 receipts/s. Each bank sends its four samples to f+1 = 11 nodes, and the one
machine that played all banks went from 54% to 83% busy and retransmitted over 10,000 segments/s.

One run per row, with the fixed nodes unless stated. "Back-off" delays a bank's resends after a sample has shown that
f+1 nodes were slow. "Staged" sends a sample to 5 nodes, and to 11 a second later.

| banks' machines | pause | client | result |
|---|---|---|---|
| 1 | 0.7 s | unchanged; back-off to 2 s; to 5 s; staged; staged with back-off to 2 s | collapsed, all five |
| | | staged with back-off to 3 s | recovered; longest wait 1.9 s |
| | | no resends, as a control | recovered; 1.3 s |
| | 2.5 s | staged with back-off to 3 s; the same with never more than 5 nodes | collapsed, both |
| 4 | 0.7 s | back-off to 2 s | recovered; 2.3 s, and one replacement |
| | 2.5 s | unchanged | recovered; 4.7 s |
| | | back-off to 2 s | recovered; 3.2 s, but one machine started late |
| | | staged with back-off to 2 s | recovered; 3.0 s |
| | | back-off to 2 s, **nodes of `4caecc0`** | waits of 1 to 4 s until the end |

Two of those runs left no report, because their closing reads timed out, so their collapse is inferred: the back-off to
2 s alone, and the first with a pause of 2.5 s.

I tuned the client for nine runs before I questioned the test. The second collapse belongs to the one machine, whose
load real banks spread over 2,400. So the testbed got `--first-bank`.

The back-off was committed (058f6b4) and removed again. The independent check showed that one stall by a hostile
primary starts it, after which hostile entry nodes held a bank for 2.1 s instead of 1.3 s. It did not help
`overload-single` either: 99,000/s. Staging was not kept, because ten hostile entry nodes would gain a second.

## 24,000 banks

The expected failure was the limit on client connections. It was never reached, because the load is
skewed and a client closes idle connections. With all banks in one region the entry nodes peaked at
14,460 to 14,825 of 15,000. At 10,000/s the p99 was 386 ms from one region and 709 ms from four.
At 40,000/s the generator was 32 s late (p50 18 s, p99 44 s), and all
800,313 transfers settled. The closing reads take over three minutes.

## Faults, `4ba4ba2`

The 600 ms delay ran three times on fresh ledgers on set B. The successor entered its view after 1.3 s
each time. Receipts stalled for 304, 302 and 154 ms, and the longest waits were 2,751, 2,485 and
3,584 ms.

A model that wrote none of the system ran the independent check. The first run had 782,144 transfers
and 922,790 statement entries, and the second 216,578 and 243,860. Neither had a violation. The time
until banks are told counts from the last receipt.

The first run was meant to include a power loss during a replacement: four primaries were paused, and
power was cut about 3 s later. The logs showed no new view, so it tested an ordinary power loss. The
second run killed the primaries, paused every other node as it logged its vote, and then cut the
power. It repeated that at the log line for the new view.

After the two-minute 7-to-6 partition, the first receipt came in 1.3 s, but gaps and `no_quorum`
answers went on until 7.2 and 9.4 s. After the one-way partition it was 2.7 and 9.7 s. The time to the
first receipt alone hides that. The cause was a livelock in the client ([client-failover.md](client-failover.md)).
