# Separate machines

On one host the nodes share processors and a disk with the banks, so it shows neither what a node
needs nor how long a cluster stays stable. [Another entry](figures-of-earlier-commits.md) has the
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

## Rule version 2: upgrade, coalitions and forged history

A model that wrote none of the system ran these, on a third set of 13 four-core machines. Four 8-core
machines, one in each site, played 600 banks and 10,000 requests/s each, with one transfer per request.
Ranges cover those machines. The MTU was 1,500 bytes, at which the tunnels take about 1.4 cores of each
node, and each node was limited to 1 Gbit/s. The hypervisor took up to 0.5 cores of a node and 2.0 of a
banks' machine. Every run started on an empty ledger, and every bank's statement was checked unless stated.

`--attach` injects no faults, so a hostile node was `dimora-testbed node` behind a script that wrote its
setup and, 5 s after the node first executed transfers, its behaviour. The other nodes ran `dimora node run`.

### Reference load, in the order of the runs

| commit | p50 | p99 | longest | cores per node, mean | peak MiB |
|---|---|---|---|---|---|
| `96ac404` | 241–250 | 304–375 | 505 | 1.02 | 138–161 |
| `c105155` | 244–261 | 335–351 | 456 | 1.09 | 206–229 |
| `96ac404` | 232–235 | 283–319 | 430 | 0.97 | 133–155 |
| `c105155` | 226–239 | 298–354 | 481 | 1.03 | 200–225 |
| `96ac404` | 222–227 | 272–330 | 437 | 1.00 | 131–153 |
| `c105155` | 222–234 | 289–313 | 389 | 1.06 | 197–228 |

The first pair ran 20 minutes before the others. The new commit costs 6% more CPU and about 70 MiB, and
its latency is within the variation between runs. **Neither commit met the reference's p99 of 300 ms on
all four machines in any run.** The earlier sets had all banks in one site, so they do not compare.

### Upgrade after SIGKILL

All nodes of `96ac404` were killed in the 12th second of the load, with 90 MB of data each. The old
testbed writes its history only at the end of a run, so the old binary finished the run on a copy of each
data directory, and the new one started on the original. A gap of 7 s in the receipts separates the two.

Every node voted 1.3 to 1.9 s after its start, and the first read had a receipt 2.2 s after the first
start. The master resigned once. No step beyond the changelog's was needed, but the cluster file had no
updates, so its steps for replaced keys were not tried. A handover then made a hostile node the master,
which censored one bank from the 10th of 25 s. It was replaced after 1.1 s, and the bank waited 1,597 ms.

| transfers | in the statements once | absent | twice |
|---|---|---|---|
| with a receipt before the kill | 476,088 | 0 | 0 |
| without one | 9,099 | 113,787 | 0 |
| after the upgrade | 998,721 | 0 | 0 |

No other entry existed, credits matched debits, and `verify ledger` gave one chain hash on all 13 nodes.

### Coalitions, `c105155`

The nodes and times are those of the files in `scenarios/watchdog/`. Every ended view had a hostile primary.

| file | ended views | p99 | longest wait |
|---|---|---|---|
| `replace-stacked-renewals` | `lag` | 1,906–2,266 | 2,756 |
| `replace-split-view` | a handover, `lag` | 906–944 | 1,245 |
| `replace-block-flood` | `lag` | 2,271–2,354 | 2,753 |
| `wait-hidden-certificates` | `overtake` | 341–483 | 1,641 |
| `replace-even-fork` | `misbehavior` | 338–385 | 539 |
| `keep-delayed-successors` | a handover | 1,197–1,296 | 1,632 |
| `replace-four-forks` | `misbehavior` four times | 1,103–1,169 | 1,508 |
| `replace-four-silent` | `lag` four times | 4,425–4,770 | **5,278**, over the file's 5,000 |

The silent primaries lasted 1.4, 3.6, 3.6 and 3.6 s, and a backlog settled after each of them. The
longest wait was on a machine whose generator ran 289 ms late; the other three had 4,770 to 4,940 ms.
`--attach` sees no votes, so the file's `max_stall_ms` was not judged.

`keep-full-lanes` ended no view. The hostile nodes sent 520 to 660 Mbit/s each, and the nodes' machines were
about 80% busy. Only the first run read statements; the others checked closing balances.

| build | executed/s | p50 | p99 | longest wait |
|---|---|---|---|---|
| `c105155` | 495,000 | no report | no report | **over 4,458**, the p99 of one second |
| `c105155` | 550,000 | 771–861 | 2,147–3,021 | 3,812 |
| a draft of the limit on a lane's rate | 535,000 | 359–428 | 1,745–2,468 | 3,367 |
| a second draft | 565,000 | 524–590 | 1,859–2,246 | 3,031 |

In the first run a node used 1.7 to 2.0 cores and wrote 60 to 70 MB/s, and its executor was 65 to 86%
busy. At an honest 300,000 transfers/s from 40 banks, 100 per request, both `c105155` and the first draft
saved everything, with p99 311–457 and 339–499 ms.

### A forged backup and a revoked key

In a load of 70 s, node 12 forged answers from the 2nd second. Node 3 was killed at 3 s. Node 9 got a new
key at 6 s, the master handed over at 18 s, and the old key was revoked at 22 s. Node 3 returned at 28 s with
its first cluster file. Node 6 was killed at 7 s and restored a backup with 40 appended blocks and their
checkpoint. Only node 12 had signed them, and each moved 500,000.00 without the payer's signature. From
62 s three more nodes were down, so the nine correct ones that remained included 3, 6 and 9.

| commit | blocks cut by the restore | node 6 votes after | node 3 votes after | result |
|---|---|---|---|---|
| `c105155` | the 40, and 3 without a certificate | 10.4 s | 3.4 s | **no report**: the closing reads timed out. Nodes 0, 3, 6 and 9 had one chain hash |
| `98a4fc3` | the same | 12.5 s | 5.2 s | 2,801,708 transfers match the statements; longest wait 562 ms; **`invalid evidence`** |
| `98a4fc3`, with both corrections below | the 40, and 4 | 10.1 s | 3.7 s | passed, and so did `audit testbed`; longest wait 598 ms |

Both failures were the testbed's. The forgery was made on node 6's machine, from its own data directory.

- It read 8 pages at once for each of 256 banks. A node serves banks in turn, so the busiest banks' pages
  took over 10 s or were evicted at `disk_queries`. That also ended the first run of `keep-full-lanes`.
  It now reads 32 pages per machine. I suspected that the eviction of the oldest query would starve real
  banks too, but 2,400 simultaneous `account statement` exports of 1.6 million entries all ended within 18 s.
  Longer statements were not tried.
- It verified evidence with the first keys, and node 9 had signed with its new one. `dimora verify evidence`
  accepted that evidence. The testbed now fetches the updates first.

### The promises under faults, `98a4fc3`

The testbed sent 40,000 requests/s for 130 s, and `python3 -m audit attach` (seed 81940) ran on 8 other banks.

The first run was void. I had not synced the copied configuration and keys, so the power loss emptied
them and no node restarted. Without closing statements the checker reported thousands of violations.
The second run had the same seed and schedule.

| at, s | fault | all banks told after | first receipt | last `no_quorum` | longest wait in the testbed |
|---|---|---|---|---|---|
| 15 | power loss on all, for 8 s | 2.4 s | 3.1 s | **5.1 s** | 19.8 s |
| 42 | a partition into 5, 4 and 4, for 8 s | 3.3 s | 1.4 s | 1.8 s | 16.3 s |
| 63 | one node loses its disk; it votes 14.5 s after its start | | | | 0.8 s |
| 92 | power loss on the master, its two successors and one more, in turn | | | | 3.9 s |
| 114 | a one-way partition into 7 and 6, for 7 s | 3.5 s | 1.2 s | 1.7 s | 14.6 s |

The backlog of an outage drained at
about 2.5 times the offered rate, which took 7 to 10 s.

| promise | record |
|---|---|
| P1: a saved transfer survives | held: 5,199,999 transfers of the testbed and 305,415 of the audit match the statements |
| P2: one order, and current reads | held: 7,654 balance reads of the audit, and those of the testbed. `verify ledger` accepted all 13 disks; 11 ended at one block with one hash, and 2 a block earlier |
| P3: a failed master is replaced | held: three views ended within 2.5 s of the master's power loss. The runs above cover hostile masters |
| P4: a correct master stays | no false replacement, and one resignation after the restart. 130 s cannot show the 10 minutes |
| P5: no progress without a quorum, and banks are told | held in all three outages |
| refusals end within 5 s of the quorum's return | **failed** after the power loss, by 0.12 s |
| one id pays once; conflicts, chains, reservations, cover, the credit feed | held: 55,917 duplicates and 1,379 conflicts |
| receipts and evidence verify offline | held: 72 receipts and 4 views |
| a bank leaves a hostile entry node; the id window; imports; a bank reads only its own accounts | not checked |

Every node had a quorum 1.7 s after the restart, but requests sent at 2.1 s were still answered
`no_quorum` 3 s later. The client counts `overloaded` from f+1 nodes as a lost quorum until it has a
receipt, and the nodes were then refusing part of a backlog of 400,000 requests. That cause comes from
reading the code, and was neither confirmed nor fixed. The answer's status is `unknown`, so no outcome was wrong.

`audit testbed` also reported 29 reads on one machine as unanswered. They were refused as overloaded, which the testbed
allows. The audit's gateways dropped the connection of 197 of 441,093 calls, for a reason that was not traced.
