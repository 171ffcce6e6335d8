# Separate machines

On one host the nodes share processors and a disk with the banks, so it shows neither what a node
needs nor how long a cluster stays stable. [The manual page](../docs/separate-machines.md) has the
current figures, and [earlier-cluster-runs.md](earlier-cluster-runs.md#method) the method of the runs with `--attach`. Sets A and B are two groups of 13 four-core machines, each with its own 8-core machine for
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

## Scenario files with `dimora-testbed machine`

One run per file, on 13 node and 4 bank virtual machines with 4 cores each, with real packets at an MTU of 1,500 bytes under CUBIC.
Processors vary by up to a factor of 2. Times are in ms. The ledger check is against every statement, against the closing balances, or
missing because the accounts were not read within `--closing-s`.

### Loss, trouble, overload and performance, `468dc68`

The 18 files ran in three groups of six, in the order of the rows. Three passed.

| file | submitted | settled | saved/s | goodput/s | refused, % | duplicates, % | p50 | p99 | longest | attempts, p99 | ledger check | result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `reference` | 2,399,528 | 2,399,528 | 39,987 | 39,827 | 0 | 0 | 247.9 | 318 | 482.8 | 317.7 | balances | failed |
| `trouble/banks-cut-off` | 1,519,744 | 1,519,744 | 39,889 | 39,704 | 0 | 3.4 | 7,135.2 | 23,707.6 | 26,452.2 | 7,925.8 | balances | failed |
| `performance/average-load` | 50,261 | 50,261 | 2,506 | 2,483 | 0 | 0 | 241.8 | 284.4 | 321.3 | 284.2 | statements | failed |
| `overload/single-150-percent-retried` | 2,117,559 | 2,117,559 | 95,774 | 138,155 | 0 | 1.84 | 1,019.4 | 6,565.9 | 9,958.7 | 4,517.9 | balances | failed |
| `loss/master-site` | 719,910 | 719,910 | 39,687 | 39,490 | 0 | 0 | 239.5 | 311.3 | 446 | 311 | balances | passed |
| `loss/three-percent` | 600,063 | 600,063 | 39,463 | 39,252 | 0 | 0.02 | 261.9 | 441.1 | 1,109.8 | 440.6 | balances | passed |
| `faults/power-loss-during-replacement` | 1,599,865 | 1,599,865 | 39,903 | 39,710 | 0 | 0.79 | 475.4 | 5,287.9 | 6,168.1 | 4,558.8 | balances | passed |
| `trouble/full-links-80` | 1,599,865 | 822,085 | 20,017 | 20,356 | 48.62 | 3.19 | 800.8 | 7,622.7 | 10,074.4 | 7,618.6 | balances | failed |
| `loss/one-per-mille` | 1,199,476 | 1,199,476 | 39,833 | 39,637 | 0 | 0 | 267.3 | 347.1 | 684.4 | 346.6 | balances | failed |
| `performance/slow-syncs` | 799,505 | 799,505 | 39,963 | 37,042 | 0 | 0 | 1,466.4 | 1,845.2 | 2,071.2 | 1,843.2 | **none** | failed |
| `performance/details` | 799,505 | 799,505 | 39,627 | 39,217 | 0 | 0.31 | 419.6 | 836.6 | 1,499.5 | 836.1 | balances | failed |
| `loss/one-percent` | 600,063 | 600,063 | 39,696 | 39,292 | 0 | 0 | 276.2 | 387.3 | 750 | 387.1 | balances | failed |
| `loss/empty-disk` | 1,800,178 | 1,800,178 | 38,022 | 38,525 | 0 | 1.4 | 289 | 2,040.8 | 3,896.3 | 2,025.5 | **none** | failed |
| `trouble/flapping-partition` | 1,599,865 | 1,599,865 | 38,866 | 39,463 | 0 | 7.53 | 3,596.3 | 18,759.7 | 30,750.3 | 10,027 | balances | failed |
| `trouble/four-hostile-slow-fifth` | 1,199,476 | 1,199,476 | 39,771 | 39,519 | 0 | 0.04 | 2,015.2 | 3,975.2 | 6,533.2 | 3,973.1 | **none** | failed |
| `trouble/four-down-distant-fifth` | 959,031 | 959,031 | 38,912 | 38,201 | 0 | 0.03 | 1,255.4 | 1,995.8 | 2,612 | 1,995.8 | balances | failed |
| `performance/instant` | 803,398 | 803,398 | 32,339 | 39,567 | 0 | 0 | 293.6 | 470.8 | 855.7 | 470.3 | balances | failed |
| `overload/batched-300-percent` | 8,026,400 | 3,326,200 | 206,484 | 368,143 | 58.56 | 3.5 | 2.4 | 7,540.7 | 8,436 | 7,540.7 | balances | failed |

| file | cores, all nodes | peak MiB | busiest node, Mbit/s | lateness | recovery | catch-up, s |
|---|---|---|---|---|---|---|
| `reference` | 15.4 | 335 | 221.2 | 2 |  |  |
| `trouble/banks-cut-off` | 11.1 | 580 | 149.4 | 1,145.9 | 10,750 |  |
| `performance/average-load` | 6.3 | 109 | 27.1 | 0.6 |  |  |
| `overload/single-150-percent-retried` | 21.2 | 612 | 279.4 | 1,046 | 4,000 |  |
| `loss/master-site` | 14.5 | 291 | 238.3 | 2.1 | 0 |  |
| `loss/three-percent` | 14.4 | 281 | 223.1 | 2.4 |  |  |
| `faults/power-loss-during-replacement` | 15.0 | 462 | 112.7 | 254.8 | 8,000 |  |
| `trouble/full-links-80` | 13.4 | 404 | 69.3 | 54.9 |  | 35 |
| `loss/one-per-mille` | 16.0 | 316 | 228.2 | 2.4 |  |  |
| `performance/slow-syncs` | 10.2 | 334 | 103.2 | 10.4 | not in the run |  |
| `performance/details` | 18.9 | 661 | 641.8 | 5.2 |  | 18 |
| `loss/one-percent` | 15.5 | 279 | 224.1 | 2.3 |  |  |
| `loss/empty-disk` | 15.7 | 603 | 201.7 | 44.5 | not in the run | 29 |
| `trouble/flapping-partition` | 15.1 | 645 | 149.5 | 1,257.5 | not in the run | 11 |
| `trouble/four-hostile-slow-fifth` | 15.5 | 403 | 163.6 | 36.4 | 1,250 |  |
| `trouble/four-down-distant-fifth` | 11.2 | 399 | 145.9 | 31 | not in the run |  |
| `performance/instant` | 16.5 | 397 | 265.5 | 5.6 | not in the run |  |
| `overload/batched-300-percent` | 14.8 | 471 | 184.8 | 6 | 1,500 | 2 |

Ended views, outages and violations, as the reports print them:

```text
reference
  violation    unmet expectation: max_p99_ms is 300, and the run had 318
trouble/banks-cut-off
  violation    unmet expectation: max_wait_ms is 22000, and the run had 26452.2
  violation    unmet expectation: max_duplicate_percent is 2, and the run had 3.4
performance/average-load
  violation    unmet expectation: max_node_mbit_s is 8, and the run had 27.1
overload/single-150-percent-retried
  violation    unmet expectation: max_attempt_p99_ms is 600, and the run had 4517.9
faults/power-loss-during-replacement
  replacement  at 19.42 s, node 0 -> 4, unreachable, after 4339 ms, stall 3985 ms, 291 banks named, first [2, 1, 6, 3, 4]
  replacement  at 29.51 s, node 4 -> 7, unreachable, after 4392 ms, stall 4030 ms, 175 banks named, first [1, 2, 3, 4, 6]
  no quorum    from 5.4 s to 7.0 s, refusal after -, receipts after 2251 ms, last refusal after 2465 ms
  no quorum    from 15.5 s to 17.0 s, refusal after -, receipts after 2573 ms, last refusal after 2820 ms
  no quorum    from 25.7 s to 27.0 s, refusal after -, receipts after 2991 ms, last refusal after 2573 ms
trouble/full-links-80
  replacement  at 6.92 s, node 0 -> 4, lag (FALSE), after -, stall 743 ms, 906 banks named, first [2, 1, 6, 5, 10]
  violation    node failure: node 4 does not vote or lacks block 881 after 0ns
  violation    node failure: node 4 does not vote or lacks block 878 after 0ns
  violation    unmet expectation: max_replacements is 0, and the run had 1
  violation    unmet expectation: max_duplicate_percent is 2, and the run had 3.19
loss/one-per-mille
  violation    unmet expectation: max_p99_ms is 300, and the run had 347.1
performance/slow-syncs
  violation    unanswered request: the ledger is not checked: the accounts are not read within --closing-s: deadline has elapsed
  violation    unmet expectation: max_p50_ms is 960, and the run had 1466.4
performance/details
  violation    node failure: node 11 does not vote or lacks block 1554 after 0ns
  violation    node failure: node 11 does not vote or lacks block 1562 after 0ns
  violation    node failure: node 11 does not vote or lacks block 1560 after 0ns
  violation    node failure: node 11 does not vote or lacks block 1561 after 0ns
  violation    unmet expectation: max_p99_ms is 300, and the run had 836.6
loss/one-percent
  violation    unmet expectation: max_p99_ms is 350, and the run had 387.3
loss/empty-disk
  violation    unanswered request: the ledger is not checked: the accounts are not read within --closing-s: deadline has elapsed
  violation    unmet expectation: max_wait_ms is 2000, and the run had 3896.3
  violation    unmet expectation: max_catch_up_s is 10, and the run had 29
trouble/flapping-partition
  handover     at 14.17 s, node 0 -> 4, handover, after 4169 ms, stall 101 ms
  handover     at 19.90 s, node 4 -> 7, handover, after 3902 ms, stall 70 ms
  handover     at 26.29 s, node 7 -> 10, handover, after 4293 ms, stall 878 ms
  handover     at 32.38 s, node 10 -> 1, handover, after 4374 ms, stall 1462 ms
  no quorum    from 4.0 s to 7.0 s, refusal after 2771 ms, receipts after 858 ms, last refusal after 2018 ms
  no quorum    from 10.0 s to 13.0 s, refusal after 1229 ms, receipts after 1169 ms, last refusal after 2634 ms
  no quorum    from 16.0 s to 19.0 s, refusal after 1472 ms, receipts after 1047 ms, last refusal after 2703 ms
  no quorum    from 22.0 s to 25.0 s, refusal after 1220 ms, receipts after 1672 ms, last refusal after 2605 ms
  no quorum    from 28.0 s to 31.0 s, refusal after 1281 ms, receipts after 1526 ms, last refusal after 2260 ms
  violation    unmet expectation: max_wait_ms is 5000, and the run had 30750.3
  violation    unmet expectation: max_duplicate_percent is 2, and the run had 7.53
  violation    unmet expectation: max_recovery_ms is 4000, and the run had inf
trouble/four-hostile-slow-fifth
  violation    unanswered request: the ledger is not checked: the accounts are not read within --closing-s: deadline has elapsed
  violation    unmet expectation: max_wait_ms is 2700, and the run had 6533.2
trouble/four-down-distant-fifth
  violation    unmet expectation: max_wait_ms is 2500, and the run had 2612
  violation    unmet expectation: max_recovery_ms is 3000, and the run had inf
performance/instant
  instant      12230 payments, p50 10862.6 ms, p99 19955.7 ms, max 22566.3 ms
  violation    unanswered request: bank 34 sent at 24.840273 s, got no receipt
  violation    unanswered request: bank 34 sent at 24.840297 s, got no receipt
  violation    unanswered request: bank 34 sent at 24.840309 s, got no receipt
  violation    unanswered request: bank 34 sent at 24.840335 s, got no receipt
  violation    unanswered request: bank 34 sent at 24.840359 s, got no receipt
  violation    unanswered request: 15 more
  violation    unmet expectation: max_p99_ms is 300, and the run had 470.8
  violation    unmet expectation: min_saved_per_s is 38000, and the run had 32339
  violation    unmet expectation: max_instant_p99_ms is 1000, and the run had 19955.7
overload/batched-300-percent
  replacement  at 6.39 s, node 0 -> 4, lag (FALSE), after -, stall 166 ms, 975 banks named, first [124, 75, 58, 46, 33]
  violation    unmet expectation: 42600 transfers of served_ranks have no receipt
  violation    unmet expectation: max_replacements is 0, and the run had 1
  violation    unmet expectation: max_duplicate_percent is 2, and the run had 3.5
  violation    unmet expectation: max_attempt_p99_ms is 600, and the run had 7540.7
```

### 500 million stored ids, `7ef5959`

Neither passed. In both, a correct master was replaced in the first 0.3 s of the load.

| file | submitted | settled | saved/s | goodput/s | refused, % | duplicates, % | p50 | p99 | longest | attempts, p99 | ledger check | result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `large/batched` | 15,046,300 | 15,046,300 | 249,457 | 249,488 | 0 | 0 | 307.7 | 545.3 | 1,207.7 | 544.8 | balances | failed |
| `large/cold-restart` | 1,800,178 | 1,800,178 | 39,931 | 39,748 | 0 | 0.35 | 325.4 | 8,192 | 9,158.7 | 5,791.7 | balances | failed |

| file | cores, all nodes | peak MiB | busiest node, Mbit/s | lateness | recovery | catch-up, s |
|---|---|---|---|---|---|---|
| `large/batched` | 24.6 | 1,081 | 316.1 | 1.7 |  | 2 |
| `large/cold-restart` | 17.8 | 1,183 | 164.2 | 102.9 | 15,500 |  |

Ended views, outages and violations, as the reports print them:

```text
large/batched
  replacement  at 0.26 s, node 0 -> 4, lag (FALSE), after -, stall 257 ms, 31 banks named, first [650, 96, 142, 201, 347]
  violation    unmet expectation: max_replacements is 0, and the run had 1
large/cold-restart
  replacement  at 0.22 s, node 0 -> 4, lag (FALSE), after -, stall 222 ms, 20 banks named, first [255, 341, 419, 488, 496]
  resignation  at 22.61 s, node 4 -> 7, resignation, after 7508 ms, stall 121 ms
  no quorum    from 15.2 s to 18.0 s, refusal after 2512 ms, receipts after 4692 ms, last refusal after 4410 ms
  violation    unmet expectation: max_false_replacements is 0, and the run had 1
```

### A large id window, loss and instant payments, `beb9815`

Two of six passed, and no view ended. Both capacity files offered 550,000 transfers/s, which the empty ledger carried in full.

| file | submitted | settled | saved/s | goodput/s | refused, % | duplicates, % | p50 | p99 | longest | attempts, p99 | ledger check | result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `large/capacity-and-snapshot` | 18,878,112 | 16,000,836 | 173,792 | 438,492 | 15.24 | 0.27 | 300 | 900.1 | 2,987.4 | 899.1 | balances | failed |
| `large/capacity-empty` | 16,526,800 | 16,526,800 | 548,470 | 551,608 | 0 | 0 | 332.8 | 635.9 | 1,083.2 | 635.9 | balances | passed |
| `large/backup-and-scrub` | 2,479,219 | 2,479,219 | 39,846 | 39,829 | 0 | 0.02 | 241.9 | 357.9 | 1,121.2 | 357.4 | balances | failed |
| `loss/empty-disk` | 1,800,178 | 1,800,178 | 39,739 | 39,712 | 0 | 0.05 | 245.9 | 555.5 | 1,083.9 | 552.4 | balances | failed |
| `loss/reordering` | 600,063 | 600,063 | 38,546 | 39,262 | 0 | 0.06 | 278.8 | 447.2 | 1,139.5 | 445.7 | statements | passed |
| `performance/instant` | 803,398 | 803,398 | 39,105 | 39,520 | 0 | 0 | 267.5 | 440.8 | 843.2 | 438.8 | statements | failed |

| file | cores, all nodes | peak MiB | busiest node, Mbit/s | lateness | recovery | catch-up, s |
|---|---|---|---|---|---|---|
| `large/capacity-and-snapshot` | 19.7 | 1,438 | 205.2 | 25.1 | 0 | 44 |
| `large/capacity-empty` | 21.3 | 518 | 529.1 | 3.2 |  |  |
| `large/backup-and-scrub` | 13.8 | 520 | 238.5 | 2.9 | 0 | 3 |
| `loss/empty-disk` | 13.1 | 504 | 234 | 11.9 | 2,250 | 13 |
| `loss/reordering` | 12.5 | 308 | 221.1 | 10.8 |  | 8 |
| `performance/instant` | 14.8 | 436 | 219.6 | 8 | not in the run |  |

```text
large/capacity-and-snapshot
  restarts     the slowest voted after 43087 ms
  violation    unmet expectation: max_start_to_vote_ms is 30000, and the run had 43087
large/backup-and-scrub
  backups      the slowest took 33028 ms
  violation    unmet expectation: max_wait_ms is 1000, and the run had 1121.2
  violation    unmet expectation: max_p99_ms is 330, and the run had 357.9
loss/empty-disk
  restarts     the slowest voted after 20202 ms
  violation    unmet expectation: max_catch_up_s is 10, and the run had 13
performance/instant
  instant      12230 payments, p50 839.7 ms, p99 1245.2 ms, max 1583.1 ms
  violation    unmet expectation: max_p99_ms is 300, and the run had 440.8
  violation    unmet expectation: max_instant_p99_ms is 1000, and the run had 1245.2
```

- `instant` also reported thousands of lost transfers, phantom transfers and wrong outcomes. They were a fault of the checker, since fixed; the next run has none.
- `empty-disk` now needs the node's vote after 20 s instead of 12, so its wait does not compare with that of `468dc68`. Its limit of 17 s on the vote came after this run, which would miss it.

### Capacity, payments, loss and trouble, `1d5ec97`

Two of ten passed, and no view ended. The first six rows ran as one group, and the last four as another with `--max-drain-s 10`. `capacity` ran with `--max-drain-s 5`.
Both capacity files offered 800,000 transfers/s. `details-10g` is `performance/details` with links of 10 Gbit/s, and `no-loss` is `loss/one-percent` without loss.

| file | submitted | settled | saved/s | goodput/s | refused, % | duplicates, % | p50 | p99 | longest | attempts, p99 | ledger check | result |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `large/capacity` | 24,043,900 | 13,582,700 | 440,077 | 453,372 | 43.51 | 4.36 | 607.2 | 2,101.2 | 4,956.4 | 2,099.2 | balances | failed |
| `large/capacity-empty` | 24,043,900 | 17,599,600 | 569,924 | 582,040 | 26.8 | 1.8 | 581.6 | 1,317.9 | 2,829.7 | 1,317.9 | balances | passed |
| `performance/instant` | 803,398 | 803,398 | 39,428 | 39,668 | 0 | 0 | 263.4 | 388.4 | 657 | 387.8 | statements | failed |
| `details-10g` | 799,505 | 799,505 | 39,463 | 39,359 | 0 | 0.41 | 311.3 | 706 | 1,288.8 | 705.5 | balances | failed |
| `loss/one-per-mille` | 1,199,476 | 1,199,476 | 39,862 | 39,666 | 0 | 0 | 261.5 | 357.6 | 562.9 | 357.4 | statements | failed |
| `loss/one-percent` | 600,063 | 600,063 | 39,263 | 39,325 | 0 | 0 | 272.1 | 388.9 | 946 | 388.4 | statements | failed |
| `no-loss` | 600,063 | 600,063 | 39,955 | 39,328 | 0 | 0 | 278.3 | 396.8 | 972.4 | 396 | statements on 3 of 4 machines | failed |
| `trouble/flapping-partition` | 1,599,865 | 1,599,865 | 39,785 | 39,703 | 0 | 1.98 | 2,336.8 | 6,885.4 | 14,816.1 | 5,906.4 | balances | failed |
| `trouble/banks-cut-off` | 1,519,744 | 1,519,744 | 37,620 | 39,599 | 0 | 3.36 | 9,019.4 | 22,954 | 23,326.7 | 10,035.2 | balances | failed |
| `trouble/full-links-80` | 1,599,865 | 950,621 | 23,058 | 23,841 | 40.58 | 0.87 | 1,008.6 | 2,613.2 | 4,881.7 | 2,609.2 | statements on 3 of 4 machines | passed |

| file | cores, all nodes | peak MiB | busiest node, Mbit/s | lateness | recovery | catch-up, s |
|---|---|---|---|---|---|---|
| `large/capacity` | 23.0 | 1,544 | 410.1 | 6.3 |  | 31 |
| `large/capacity-empty` | 22.4 | 712 | 541.9 | 5.1 |  | 29 |
| `performance/instant` | 16.3 | 378 | 257.1 | 5.2 | not in the run |  |
| `details-10g` | 17.1 | 572 | 863.6 | 3.7 |  | 12 |
| `loss/one-per-mille` | 13.3 | 319 | 245.3 | 2.9 |  |  |
| `loss/one-percent` | 13.0 | 303 | 253.4 | 3.4 |  | 2 |
| `no-loss` | 12.8 | 281 | 241.4 | 5.1 |  |  |
| `trouble/flapping-partition` | 12.3 | 511 | 106.7 | 441.9 | 3,250 | 3 |
| `trouble/banks-cut-off` | 9.1 | 513 | 132.3 | 288.8 | not in the run |  |
| `trouble/full-links-80` | 11.2 | 458 | 71.2 | 14.9 |  | 32 |

```text
large/capacity
  violation    node failure: node 4 does not vote or lacks block 1885 after 9s
  violation    node failure: node 7 does not vote or lacks block 1885 after 9s
performance/instant
  instant      12230 payments, p50 656.4 ms, p99 865.8 ms, max 1077.7 ms
  violation    unmet expectation: max_p99_ms is 300, and the run had 388.4
details-10g
  violation    unmet expectation: max_p99_ms is 300, and the run had 706
loss/one-per-mille
  violation    unmet expectation: max_p99_ms is 300, and the run had 357.6
loss/one-percent
  violation    unmet expectation: max_p99_ms is 350, and the run had 388.9
no-loss
  violation    unmet expectation: max_p99_ms is 350, and the run had 396.8
trouble/flapping-partition
  no quorum    from 4.0 s to 7.0 s, refusal after 2781 ms, receipts after 729 ms, last refusal after 1345 ms
  no quorum    from 10.0 s to 13.0 s, refusal after 2751 ms, receipts after 756 ms, last refusal after 1601 ms
  no quorum    from 16.0 s to 19.0 s, refusal after 2604 ms, receipts after 685 ms, last refusal after 1536 ms
  no quorum    from 22.0 s to 25.0 s, refusal after 2752 ms, receipts after 986 ms, last refusal after 1287 ms
  no quorum    from 28.0 s to 31.0 s, refusal after 2701 ms, receipts after 745 ms, last refusal after 1544 ms
  violation    unmet expectation: max_wait_ms is 5000, and the run had 14816.1
trouble/banks-cut-off
  violation    unmet expectation: max_wait_ms is 22000, and the run had 23326.7
  violation    unmet expectation: max_duplicate_percent is 2, and the run had 3.36
  violation    unmet expectation: max_recovery_ms is 11000, and the run had inf
```

- With 500 million ids the goodput is 22.1% below the empty ledger's, against 20%. Each of the four bank machines found nodes 4 and 7 still behind 9 s after the overload.
- `no-loss` is a control on the same machines. Its p99 is as high as those with loss, so these runs do not show what loss costs.
- An instant payment's outcome meets its p99 of 1 s. The file fails on the p99 of all requests, which is no higher than the control's.

### Catch-up, full lanes and an overload, `a60fed3`

One run each, with `--setup-s 8 --max-drain-s 6 --closing-s 7`. Some machines lacked AVX-512. The closing time was too short for the ledger check of `keep-full-lanes`, so that run shows waits only.

```
== 01-empty-disk
transfers    1800178 submitted, 1800178 settled, 0 rejected, 0 unanswered (0 refused)
throughput   39852 transfers/s in 39852 signed requests/s
goodput      39728 transfers/s, 0% refused, 0.02% duplicates
latency      p50 285.2 ms, p99 487.4 ms, max 1041.7 ms
attempts     p50 284.4 ms, p99 483.8 ms, max 1041 ms
recovery     0 ms
catch-up     8 s
restarts     the slowest voted after 15032 ms
worst bank   rank 1 waited 1041.7 ms
reads        9022 answered, p50 285.4 ms, p99 504.8 ms, max 929 ms
nodes        824.9 CPU s (17.9 cores), peak 500 MiB per node, 6178 MB sent, 4481 MB on disk; the busiest sends 205 Mbit/s
testbed      8.3 cores, generator lateness p99 9 ms
forwarder    10949738 packets, 0.3% dropped, 0% lost between machines, lateness p50 0.4 ms, p99 4.1 ms, max 56.7 ms
warning      4 machines did not read their statements within --closing-s, so only the closing balances of their banks are checked
result       passed

== 02-keep-full-lanes
transfers    799505 submitted, 799505 settled, 0 rejected, 0 unanswered (0 refused)
throughput   38963 transfers/s in 38963 signed requests/s
goodput      39190 transfers/s, 0% refused, 0.64% duplicates
latency      p50 404.2 ms, p99 1222.7 ms, max 2184.2 ms
attempts     p50 402.7 ms, p99 1219.6 ms, max 2183.9 ms
recovery     -
catch-up     14 s
worst bank   rank 3 waited 2184.2 ms
reads        4024 answered, p50 406.8 ms, p99 1237 ms, max 1800.7 ms
nodes        472.8 CPU s (22.5 cores), peak 551 MiB per node, 5642 MB sent, 18797 MB on disk; the busiest sends 367.8 Mbit/s
testbed      8.9 cores, generator lateness p99 21.3 ms
forwarder    11327512 packets, 0.17% dropped, 0.02% lost between machines, lateness p50 0.5 ms, p99 14.3 ms, max 94.8 ms
violation    unanswered request: the ledger is not checked: the accounts are not read within --closing-s: deadline has elapsed
result       FAILED

== 03-batched-300-percent
transfers    8026400 submitted, 4446000 settled, 0 rejected, 3580400 unanswered (3580400 refused)
throughput   269325 transfers/s in 2693 signed requests/s
goodput      501829 transfers/s, 44.61% refused, 0.36% duplicates
latency      p50 436.5 ms, p99 1399.8 ms, max 3083.3 ms
attempts     p50 436 ms, p99 1398.8 ms, max 3082.5 ms
recovery     -
catch-up     9 s
worst bank   rank 23 waited 3083.3 ms
reads        2576 answered, p50 280.3 ms, p99 1205.2 ms, max 2683.9 ms
nodes        266.2 CPU s (15.7 cores), peak 474 MiB per node, 3946 MB sent, 7665 MB on disk; the busiest sends 263.6 Mbit/s
testbed      7.1 cores, generator lateness p99 7.2 ms
forwarder    4825778 packets, 0% dropped, 0% lost between machines, lateness p50 0.5 ms, p99 12.3 ms, max 56.4 ms
warning      4 machines did not read their statements within --closing-s, so only the closing balances of their banks are checked
violation    unmet expectation: max_attempt_p99_ms is 600, and the run had 1398.8
violation    unmet expectation: max_recovery_ms is 2000, and the run had inf
result       FAILED
```

### Faults and audits, `7215b10`

46 files of `faults/` and `audit/` ran once on commit 7215b10, on 13 nodes and 4 bank machines with 4 cores each. 39 passed, and no report shows a lost or doubled transfer.

| file | miss |
|---|---|
| `hostile-flood`, `hostile-equivocate`, `hostile-withhold`, `flooding-bank` | p99 850, 617, 617 and 780 ms against 500. The last also waited 1.26 s against 1 |
| `faulty-banks` | p99 315 ms against 300 |
| `equivocate-power-loss` | no report: the generator replayed a linked transfer alone. Fixed, and not run again |
