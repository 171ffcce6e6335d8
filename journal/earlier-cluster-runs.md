# Earlier figures of separate machines and the testbed

These stood in `docs/separate-machines.md`, `docs/testbed.md` and `docs/guarantees.md`. Each is of the commit that it names, and predates
the current transport and flow control. [separate-machines.md](separate-machines.md) has the single runs behind the first part, and the later ones.

## Method

Each node has an AMD EPYC virtual machine with 4 cores and 16 GiB, in one of four sites with the
reference round trips of 40 to 80 ms. Traffic passes through tunnels that use the machines' cores.
Processors vary by up to a factor of 2 between machines, and other tenants take some of their time.

One 8-core machine in the first site plays all 2,400 banks, so requests enter at that site's nodes.
Where stated, four such machines play 600 banks each, because one limits the load when all banks resend.
[testbed.md](../docs/testbed.md#a-running-cluster) shows how to prepare the cluster.

```sh
dimora-testbed run SCENARIO.toml --attach cluster --region 0 --report report.json
```

Unless a file is named, the scenario is `scenarios/reference.toml` for 20 s at the stated rate, with
`pruned_log_mib` set, so each bank's closing balance is checked instead of its statement. Ranges cover
three runs unless stated. [The journal](separate-machines.md) has every run.

## Reference load

40,000 requests/s of one transfer each, from four machines, one in each site. The MTU is 1,500 bytes, at
which the tunnels take about 1.4 cores of each node, and statements are checked. The two commits ran alternately.

| commit | p50, ms | p99, ms | cores per node | peak resident MiB |
|---|---|---|---|---|
| `96ac404` | 222–250 | 272–375 | 0.7–1.2, mean 1.00 | 131–161 |
| `c105155` | 222–261 | 289–354 | 0.8–1.3, mean 1.06 | 197–229 |

**In every run, at least one site missed the reference's p99 of 300 ms.**

## Hostile nodes

The load and machines are those above. One run each, on commit `c105155`. No transfer was lost or
doubled, and no correct primary was replaced.

| file in `scenarios/watchdog/` | hostile primaries removed | longest wait of a bank |
|---|---|---|
| `replace-stacked-renewals` | 1 | 2.8 s |
| `replace-split-view` | 2 | 1.2 s |
| `replace-block-flood` | 1 | 2.8 s |
| `wait-hidden-certificates` | 1 | 1.6 s |
| `replace-even-fork` | 1 | 0.5 s |
| `keep-delayed-successors` | 1 | 1.6 s |
| `keep-full-lanes`, two runs before the limit on a lane's rate | 0 | 3.8 s, and **over 4.4 s** in a run whose ledger was not checked; the limit is 4.2 s |
| `keep-full-lanes`, with drafts of that limit | 0 | 3.4 s and 3.0 s |
| `replace-four-forks` | 4 | 1.5 s |
| `replace-four-silent` | 4 | **5.3 s**; the limit is 5 s |

Beside a node that forges answers, one node restored a backup with 40 forged blocks, and another caught
up across the revocation of a key. The restore cut those blocks, and the nodes voted within 13 s and 6 s
of their start. No bank got a false answer, and the longest wait was 0.6 s. Commit `98a4fc3`.

## Latency and throughput

A rate is sustained if 99% of it is saved for 20 s, with p99 under 1 s and no growing queue.
Commit `4ba4ba2`.

| offered transfers/s | per request | result | p50, ms | p99, ms |
|---|---|---|---|---|
| 80,000 | 1 | sustained | 261–267 | 406–506 |
| 80,000, on a second set of machines | 1 | **not sustained** | 319–993 | 1,986–7,983 |
| 160,000, one run on each set | 1 | **62,000 and 82,000/s saved** | 17,295 and 6,589 | 55,375 and 28,237 |
| 300,000 | 100 | sustained | 220–230 | 292–322 |
| 600,000, one run | 100 | 318,000/s saved | 1,463 | 8,917 |

At twice the load, banks do not resend refused transfers. Overload is not shed at once: at 160,000/s
the generator runs 5 to 13 s late, only 11% is refused, and one run left 138,000 requests unanswered
40 s after the load.

With four machines for the banks, one transfer per request, and one run each. The ranges cover those
machines. Commit `ba61520`.

| offered transfers/s | result | p50, ms | p99, ms |
|---|---|---|---|
| 100,000 | **not sustained**: a backlog in the first 6 s, and one replacement | 771–853 | 3,306–3,789 |
| 200,000, in the cooldown after that replacement | 145,000/s saved; 7% refused; every request answered | 2,932–5,629 | 8,634–12,687 |

## One hour

One run each, with one transfer per request. Every transfer settled, there was no replacement, and
every limit in the files held. Commit `f4e937f`.

| file in `scenarios/` | transfers | p50, ms | p99, ms | longest, ms |
|---|---|---|---|---|
| `performance/one-hour.toml`: 40,000/s with pruning | 143,980,640 | 227 | 287 | 823 |
| `watchdog/keep-one-hour.toml`: 300/s with tenfold bursts, on 2-core machines | 2,051,231 | 211 | 271 | 572 |

| at 40,000/s | first ten minutes | last ten minutes |
|---|---|---|
| median of the one-second p99 | 268 ms | 271 ms |
| a node's mean resident memory | 156–223 MiB | 165–238 MiB |
| peak resident memory of any node | 270 MiB | 268 MiB |
| largest data directory | 767 MiB | 801 MiB |

## Smallest machine and link

40,000 requests/s of one transfer each. The link limit includes traffic with banks. The core limit
is `taskset` on the node's process, and excludes the tunnel. Commit `f4e937f`.

| limit on each node | runs | result |
|---|---|---|
| 2 cores | 3 | sustained; p99 266–280 ms |
| 1 core | 1 | 34,000/s saved; 20,000/s is sustained |
| 400 Mbit/s | 2 | sustained; p99 259–267 ms |
| 300 Mbit/s | 1 | 32,000/s saved, and the master is replaced |

## Cluster size

40,000 requests/s of one transfer each. Costs are per node, and the upper ends are the entry nodes.
Commit `f4e937f`, and `4ba4ba2` for the costs at 31 nodes.

| nodes | p50, ms | p99, ms | cores | Mbit/s sent | resident MiB |
|---|---|---|---|---|---|
| 4 | 222–234 | 266–471 | 0.5–1.6 | 3–303 | 122–216 |
| 7 | 210–211 | 237–277 | 0.7–1.5 | 6–262 | 108–219 |
| 13 | 217–220 | 249–259 | 0.6–1.4 | 19–308 | 137–232 |
| 31, one run on `ba61520` with four machines for the banks | 291–297 | 409–422 | 0.7–1.5 | 59–563 | 221–362 |

With 31 nodes and the primary paused for 2.5 s, there is one replacement and the longest wait is 4.3 s.
**If one machine plays all banks, it does not recover from a pause of 0.7 s**, because each bank then
resends to 11 nodes.

## 24,000 banks

13 nodes, one transfer per request, one run each. Commit `4ba4ba2`, and `f4e937f` for the last row.

| banks' regions | transfers/s | result |
|---|---|---|
| one | 10,000 | p50 209 ms, p99 386 ms; up to 14,825 connections on an entry node, of the 15,000 that 20,000 open files allow |
| four | 10,000 | p50 255 ms, p99 709 ms, with the generator 286 ms late; up to 8,026 connections on a node |
| four | 40,000 | **15,500/s saved**, with the generator 32 s late; nodes use at most 1.3 cores and 391 MiB |

No node refused a connection. One machine cannot play that many banks at 40,000/s, so the cluster's
own limit is not known. Neither is the behaviour with all of them active in one region at once.

## Faults

Commit `4ba4ba2`. With everything that the master's primary sends delayed by 600 ms, at 40,000
requests/s of one transfer each, it is replaced after 1.3 s. The longest wait is 2.5 to 3.6 s.

[The independent check](../docs/independent-check.md) ran once beside the [reference load](#reference-load), on
commit `98a4fc3`. None of 5,505,414 transfers was lost, doubled or reordered, and `dimora verify ledger`
accepted every node's disk. [The journal](independent-check.md) has further faults on earlier commits.

```sh
python3 -m audit attach cluster --seed 81940 --first-bank 2393 --duration-s 135 --history history.json
python3 -m audit check history.json --outage START_S END_S
```

| fault, for 7 to 8 s | all banks are told after | first receipt after the restart or healing | last refusal |
|---|---|---|---|
| power loss on all | 2.4 s | 3.1 s | **5.1 s** |
| a partition into 5, 4 and 4 | 3.3 s | 1.4 s | 1.8 s |
| a one-way partition | 3.5 s | 1.2 s | 1.7 s |

The first row fails the check's limit of 5 s. The backlog of an outage takes about as long again to settle,
so the longest wait was 19.8 s. A node with an empty disk voted 15 s after its start, and then served in a quorum of nine.

A slow link delays a recovery. Nine nodes with 2 cores restarted after a power loss, at 2,500 transfers/s, of which a
node receives 28 Mbit/s. With one of them at 100 Mbit/s, receipts resumed after 3.5 s. At 30 Mbit/s it took **7.8 s**, and
requests timed out until the other four returned. Commits `86d61fd` and `c7a9055`.

## Maintenance

Each operation ran as the [operator's guide](../docs/operator-guide.md) describes it, on 13 virtual machines
with 4 cores in four sites with the reference round trips, under 40,000 requests/s of one transfer
each. Every transfer was checked against the banks' statements, and none was lost. Commit `bc3c69b`.

| operation | duration | longest wait of a bank |
|---|---|---|
| 9 handovers | ordering stalls for 116 to 156 ms | at most 1.08 s |
| a restart of all 13, one every 6 s | each votes 0.9 to 1.4 s after its start | 1.08 s |
| a key replacement | the node votes 1.5 s after `set-node-key` | 0.6 s |
| a backup of 210 MB, its verification, and a restore | 1.2 s, 10 s, and 18 s until the node votes | 0.6 s |
| a join from a snapshot of 173 MB | 17 s from the start until the node votes | 0.6 s |
| a start on an empty disk, 960 MiB behind | 19 s until the node votes | 0.6 s |

The upgrade from `96ac404` to `c105155` followed a SIGKILL of all nodes under the reference load, with 90 MB of data each.
Receipts resumed 2.2 s after the first start. A master then censored one bank, which waited 1.6 s. Every
transfer with a receipt, from before the kill too, was in the statements exactly once.

## Fault scenarios on one host

Each file states its limits in `[expect]`. These are single runs with 13 nodes on the reference network at 40,000 signed requests/s of one transfer each, on one 32-core host, on commit `962931f`. None lost, doubled or reordered a transfer. [watchdog.md](../docs/watchdog.md) has the replacement scenarios.

| file in `scenarios/` | result |
|---|---|
| `four-down` | four primaries in a row are skipped in 1.0 s; longest wait 1.5 s |
| `five-down` | banks are told after 2.7 s; receipts resume 1.7 s after the ninth node starts, and refusals end after 3.4 s |
| `kill-all` | receipts resume after 1.7 s |
| `faults/power-loss` | receipts resume after 5.2 s, without the master's primary and its three successors; memory peaks at 410 MiB |
| `faults/power-loss-during-replacement`, `-during-recovery` | receipts resume after at most 2.0 s, and 5.8 s |
| `faults/empty-disk`, `old-disk`, `corrupt-disk` | the node repairs itself and serves in a quorum of nine; longest wait 0.6 s |
| `faults/disk-full` | the primary stops and is replaced in 0.6 s |
| `faults/partition-one-way`, `degraded-nodes` | longest wait 2.7 s, and 0.8 s |
| `faults/hostile-master-equivocates` | replaced in 0.5 s |
| `faults/hostile-equivocate`, `-withhold`, `-forge` | [p99 under 500 ms](earlier-performance.md#under-faults) |
| `faults/hostile-flood` | p99 327 ms |
| `faults/faulty-banks`, `flooding-bank` | p99 of the other banks 283 ms, and 370 ms |

**Four files miss their p99 limit on a busy host.** When other tenants took 4 to 10% of it, `a11612d` had 1,198 ms in `hostile-flood`, 1,135 ms in `flooding-bank` and 571 ms in `hostile-equivocate`, against 500 ms, and 325 ms in `faulty-banks`, against 300 ms.

The three long scenarios run at 2,000 to 3,000 requests/s. Here the nodes and banks shared 8 cores. The partition ran twice on commit `962931f`, and the others once on `06d65c4`.

| file in `scenarios/faults/` | result |
|---|---|
| `five-down-for-minutes` | banks are told after 2.7 s; receipts resume after 3.2 s, and refusals end after 3.6 s |
| `partition-for-minutes` | banks are told after 2.8 s; receipts resume after 0.8 s, and refusals end after 3.3 to 3.5 s |
| `away-five-minutes` | the node fetches five minutes of blocks beside a forging peer, and then serves in a quorum of nine; longest wait 1.5 s and peak memory 181 MiB |

## Figures beside the guarantees

- In `audit/repair-in-minimal-quorum.toml`, f nodes are faulty and three correct ones fetch a bulk file over slow links. Banks waited 2.1 s (one run on 8 cores, `06d65c4`).
- In `audit/censoring-region.toml`, every node of the bank's region is hostile. On 8 cores the bank waited 1.1 to 1.3 s, and **1.9 s** in a run whose median latency was 570 ms.
- Hostile nodes that withheld their signature checks and kept 512 of their own outstanding raised the longest wait in the simulator from 0.4 s to 1.3 s.
