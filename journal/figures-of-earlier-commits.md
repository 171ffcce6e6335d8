# Figures of earlier commits

The manual held these runs until it was limited to the current release.

## Separate machines

These are figures of earlier releases at the reference load. Performance has the national peak.

### Method

Each node has an AMD EPYC virtual machine with 4 cores and 16 GiB, in one of four sites with the
reference round trips of 40 to 80 ms. Traffic passes through tunnels that use the machines' cores.
Processors vary by up to a factor of 2 between machines, and other tenants take some of their time.

One 8-core machine in the first site plays all 2,400 banks, so requests enter at that site's nodes.
Where stated, four such machines play 600 banks each, because one limits the load when all banks resend.
testbed.md shows how to prepare the cluster.

```sh
dimora-testbed run SCENARIO.toml --attach cluster --region 0 --report report.json
```

Unless a file is named, the scenario is `scenarios/reference.toml` for 20 s at the stated rate, with
`pruned_log_mib` set, so each bank's closing balance is checked instead of its statement. Ranges cover
three runs unless stated. The journal has every run.

### Reference load

40,000 requests/s of one transfer each, from four machines, one in each site. The MTU is 1,500 bytes, at
which the tunnels take about 1.4 cores of each node, and statements are checked. The two commits ran alternately.

| commit | p50, ms | p99, ms | cores per node | peak resident MiB |
|---|---|---|---|---|
| `96ac404` | 222–250 | 272–375 | 0.7–1.2, mean 1.00 | 131–161 |
| `c105155` | 222–261 | 289–354 | 0.8–1.3, mean 1.06 | 197–229 |

**In every run, at least one site missed the reference's p99 of 300 ms.**

### Hostile nodes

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

### One hour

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

### Smallest machine and link

40,000 requests/s of one transfer each. The link limit includes traffic with banks. The core limit
is `taskset` on the node's process, and excludes the tunnel. Commit `f4e937f`.

| limit on each node | runs | result |
|---|---|---|
| 2 cores | 3 | sustained; p99 266–280 ms |
| 1 core | 1 | 34,000/s saved; 20,000/s is sustained |
| 400 Mbit/s | 2 | sustained; p99 259–267 ms |
| 300 Mbit/s | 1 | 32,000/s saved, and the master is replaced |

### Cluster size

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

### 24,000 banks

13 nodes, one transfer per request, one run each. Commit `4ba4ba2`, and `f4e937f` for the last row.

| banks' regions | transfers/s | result |
|---|---|---|
| one | 10,000 | p50 209 ms, p99 386 ms; up to 14,825 connections on an entry node, of the 15,000 that 20,000 open files allow |
| four | 10,000 | p50 255 ms, p99 709 ms, with the generator 286 ms late; up to 8,026 connections on a node |
| four | 40,000 | **15,500/s saved**, with the generator 32 s late; nodes use at most 1.3 cores and 391 MiB |

No node refused a connection. One machine cannot play that many banks at 40,000/s, so the cluster's
own limit is not known. Neither is the behaviour with all of them active in one region at once.

### Faults

Commit `4ba4ba2`. With everything that the master's primary sends delayed by 600 ms, at 40,000
requests/s of one transfer each, it is replaced after 1.3 s. The longest wait is 2.5 to 3.6 s.

The independent check ran once beside the reference load, on
commit `98a4fc3`. None of 5,505,414 transfers was lost, doubled or reordered, and `dimora verify ledger`
accepted every node's disk. The journal has further faults on earlier commits.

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

### Maintenance

Each operation ran as the operator's guide describes it, on 13 virtual machines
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

## Shipped scenarios

Each file states its limits in `[expect]`. These are single runs with 13 nodes on the reference network at 40,000 signed requests/s of one transfer each, on one 32-core host, on commit `962931f`. None lost, doubled or reordered a transfer. watchdog.md has the replacement scenarios.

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
| `faults/hostile-equivocate`, `-withhold`, `-forge` | p99 under 500 ms |
| `faults/hostile-flood` | p99 327 ms |
| `faults/faulty-banks`, `flooding-bank` | p99 of the other banks 283 ms, and 370 ms |

**Four files miss their p99 limit on a busy host.** When other tenants took 4 to 10% of it, `a11612d` had 1,198 ms in `hostile-flood`, 1,135 ms in `flooding-bank` and 571 ms in `hostile-equivocate`, against 500 ms, and 325 ms in `faulty-banks`, against 300 ms.

The three long scenarios run at 2,000 to 3,000 requests/s. Here the nodes and banks shared 8 cores. The partition ran twice on commit `962931f`, and the others once on `06d65c4`.

| file in `scenarios/faults/` | result |
|---|---|
| `five-down-for-minutes` | banks are told after 2.7 s; receipts resume after 3.2 s, and refusals end after 3.6 s |
| `partition-for-minutes` | banks are told after 2.8 s; receipts resume after 0.8 s, and refusals end after 3.3 to 3.5 s |
| `away-five-minutes` | the node fetches five minutes of blocks beside a forging peer, and then serves in a quorum of nine; longest wait 1.5 s and peak memory 181 MiB |

In `loss/catch-up`, one of 4 nodes refills an empty disk at 1% of loss and 2,000 requests/s. One run on 4 shared cores had a longest wait of 1.0 s.

### Targets that are not met yet

These files state goals, and **may fail**. They need a host of 32 cores. "In memory" means `--dir /dev/shm/run`.

| file in `scenarios/` | run with | target |
|---|---|---|
| `performance/capacity-4-nodes` | `--presign` | 450,000 requests/s, p99 under 500 ms |
| `performance/capacity-13-nodes` | `--presign`, in memory | 160,000 requests/s, p99 under 1 s |
| `performance/capacity-batched` | in memory | 1,500,000 transfers/s on 4 nodes, 100 per request |
| `performance/two-phase` | | 100,000 two-phase transfers/s, mostly to one payee, and none rejected |
| `performance/cost-peak-load`, `cost-average-load` | | 13 nodes take 8 cores at 40,000 requests/s, and 4.5 at 2,500 |
| `join/away-one-minute` | `--presign`, in memory | a node that was down for 60 s at 150,000 requests/s is up to date within 60 s, and no bank waits over 2 s |
| `join/empty-node` | `--presign` | the same for an empty node and 100 million ids, beside a forging peer |
| `overload/*` | `--presign`, in memory, and a `--load-factor` that fits the capacity of 4 cores | an overload keeps 90% of the capacity, and small banks wait under 1 s; outages leave short waits |
| `loss/one-percent`, `three-percent` | | the reference load settles, with p99 under 600 ms, and 1.5 s |

### A large ledger

The files in `scenarios/large/` start on 500 million ids, which take 27 GB and a minute to write. These are single runs on one 32-core host with a virtual disk.

| file | result |
|---|---|
| `evicted-random`, `evicted-time-ordered` | longest wait 0.5 s and 0.4 s; peak memory 863 and 311 MiB |
| `cold-restart` | receipts resume after 5.9 s |
| `old-ids`, `old-ids-large-requests` | with 200 million ids, the other banks wait at most 0.4 s, and **5 s** |
| `capacity-random`, `capacity-time-ordered` | **may fail.** Offered 2.2 million transfers/s, the nodes carried 77%, and 38 to 60%, of what they carry with an empty ledger. The second is not limited by a processor |

## The coalition search

These are the best strategies that it finds on commit `89528be`. No trial violates an invariant, and in none does a correct node complain about a correct primary. The trials are in `crates/dimora-sim/trials/`, and "unscaled" repeats one with `is_scaled` off.

```sh
dimora-sim search --nodes 13 --generations 8     # 256 trials; 12 generations at 7 nodes, 30 at 4
dimora-sim attack --file crates/dimora-sim/trials/worst-of-13.json --checks invariants
```

| trial | strategy; each starts in the cooldown | longest wait | unscaled | bound |
|---|---|---|---|---|
| `worst-of-13` | four members in a row. The first dates its proposals 1.5 s ahead and then holds every lane behind empty proposals; the others propose nothing | 5.75 s | 5.15 s | 5.8 s |
| `worst-of-7` | two members in a row, which drop their banks' requests, fill their lanes and starve every correct node | **4.61 s** | **4.53 s** | 4.4 s |
| `worst-of-4` | fills its lane, starves two nodes, and proposes only in bursts | **4.50 s** | 3.92 s | 4.2 s |
| `drop-then-stall`, written and not found | 13 nodes. The members drop their banks' requests, and the one primary among them stalls after 2 s | | **4.50 s** | 4.2 s |
| `drop-fill-stall`, written | the same with a stall after 0.8 s, while the members fill their lanes, hide their acks and starve two nodes | | **4.82 s** | 4.2 s |
| `drop-fill-four-stalls`, written | four members in a row do that, and also accuse, hide their votes and overstate their heights | | **6.53 s** | 5.8 s |

**The bold waits exceed their bound**, as does another trial at 13 nodes (4.50 s with two members in a row), so `search` exits with 1 at all three sizes. A member that is a bank's entry node can hold a request for up to 0.8 s before a correct node has it, and the primary's stall of 3.7 s in the cooldown adds to that. Without dropped requests, four silent primaries in a row make a bank wait 5.5 s, or 5.9 s while they fill their lanes. The last two trials are the best known strategies, and ran on commit `c64c709`. The search is short and found neither.

## Seeds

`run --first 200000 --count 24000` passes on commit `aa07081`. It takes 17 minutes on 12 threads of a busy host.

Seeds 200000 to 289999 pass on `7cddef9`, and 200000 to 299999 on `d6efcda`.

| exercised by 24,000 seeds | count |
|---|---|
| seeds with 4, 7 and 13 nodes | 19,235; 3,827; 938 |
| seeds with hostile nodes | 12,652 |
| simulated time | 106 hours |
| blocks; verified receipts | 4.5 million; 5.4 million |
| replacements | 45,417 |
| crashes at a disk operation | 66,754 |
| old or damaged disks detected; log segments repaired | 14,828; 7,217 |
| invalid messages rejected; forged receipts rejected | 1,119,783; 18,747 |

### Planted bugs

`planted-bugs/run.py` applies each edit in `bugs.toml` to a temporary copy of the workspace, and runs seeds from 0 until one fails. For some bugs it runs the search at 4 nodes, a named attack or a scripted test instead. It then confirms that the same run passes without the edit. `run.py --check` verifies that the edits still apply.

All 47 are caught. Any change to the core or the load can shift the first failure. `NoHalt` covers a node that stops on finding a fork, and a panic.

| bug | first failure | violation |
|---|---|---|
| a quorum is 2f nodes | seed 0 | `Retention` |
| one reply certifies a block | seed 17 | `NoHalt` |
| a certificate may count one signer several times | seed 1148 | `Agreement` |
| a vote is sent before its fsync | seed 0 | `Durability` |
| a proposal is sent before its fsync | seed 80 | `CorrectMessages` |
| an owner sends its batch before the fsync | seed 32 | `CorrectMessages` |
| a node acks a batch that it has not written | seed 67 | `Progress` |
| a lock is not written to the journal | seed 7 | `CorrectMessages` |
| a new view starts from the primary's own lock, and drops higher prepared cuts | seed 2 | `Agreement` |
| voters do not compare a new view's base with the locks in its view changes | seed 585 | `NoHalt` |
| a prepare certificate commits a block | seed 120 | `NoHalt` |
| a node may vote on a chain that does not extend its previous vote | seed 7 | `NoHalt` |
| voters accept a cut whose batches are not certified | seed 62 | `Progress` |
| one node's word that a batch's signatures are valid is enough | seed 0 | `BlockValidity` |
| a node prepares a proposal from its future | seed 649 | `BlockValidity` |
| a fetched block is trusted without checking its certificate or its signer | seed 5 | `Agreement` |
| a node ignores a peer's proof that its disk is old | seed 14 | `Durability` |
| a node that has lost its disk votes again without waiting for its floor | seed 3408 | `CorrectMessages` |
| an owner that has lost its disk continues its lane in the old epoch | seed 24 | `Progress` |
| a signed statement may have too few acks | seed 17 | `NoHalt` |
| a lost statement is never sent again | seed 2317 | `Progress` |
| a rename is not followed by an fsync of the directory | seed 0 | `Durability` |
| a group commit that writes only the journal skips the fsync | seed 0 | `Durability` |
| a transfer's id is forgotten after a tenth of a second | seed 8 | `Progress` |
| a node keeps every proposal that it has voted for | seed 1 | `Memory` |
| a view change drops the proposals that a node has voted for | seed 2 | `Progress` |
| each renewal of a view opens a new window, and no rate is limited | trial 448 | `Depth` |
| a view can be renewed, and nodes do not compare their new-view messages | trial 140 | `OneChain` |
| a node accepts a tip without keeping its certificate | attack `hide_certificates` | `OneChain` |
| nodes compare the heights of their chains, and not the digests | trial 170 | `OneChain` |
| one node never sends a complaint | trial 2 | `Complaints` |
| a certificate's votes may be for another branch | seed 87 | `Retention` |
| a node signs a block that only replies cover | `safety::unproven_blocks::block_with_replies_alone_is_executed_but_neither_signed_nor_acked` | `test` |
| a node on an empty disk votes from genesis without the operators | `recovery::founding::reinstalled_quorum_starts_no_second_ledger` | `test` |
| f peers with a statement show that the ledger exists | `recovery::founding::hostile_nodes_with_a_ledger_make_no_reinstalled_quorum_vote` | `test` |
| replies under a key that no quorum confirms prove a block | seed 65 | `Agreement` |
| a restore takes a backup's last certificate on trust | seed 20 | `Agreement` |
| a restore takes a snapshot's state on trust | seed 55 | `NoHalt` |
| a repair stores its source's certificates unchecked | seed 5 | `Agreement` |
| the ledger keeps the first valid evidence of any view | seed 26 | `Evidence` |
| a step of all clocks is confirmed at once | seed 77 | `ExactlyOnce` |
| ledger time stays ahead after a step of all clocks | seed 49 | `Progress` |
| a node keeps replies for any future height | seed 17 | `Memory` |
| a flipped bit in the log counts as a loss of the votes | seed 65 | `Progress` |
| a revoked key counts in a block certificate | seed 7 | `Agreement` |
| a request replaces the pin of its time | seed 0 | `ExactlyOnce` |
| every duplicate is marked as a replay | seed 0 | `ExactlyOnce` |

### Failures that other systems have shipped

Each has a scripted test in `crates/dimora-sim/tests/sim/`.

| kind | test |
|---|---|
| a torn log tail needs manual repair | `torn_tail_at_any_write_needs_no_repair` |
| votes forgotten without a directory fsync | `power_loss_on_all_nodes_during_checkpoints_forgets_no_vote` |
| votes forgotten on a reformatted disk | `node_with_empty_or_old_disk_reports_it_and_rejoins` |
| one flipped bit | `one_flipped_bit_changes_no_answer` |
| a view change races a commit | `view_change_that_races_a_commit_keeps_the_block` |
| endless view changes | `nodes_in_different_views_converge_and_stay` |
| a view change cannot agree on a checkpoint, or races a sync | `view_change_succeeds_among_nodes_at_distant_checkpoints` |
| a timestamp check fails for ever after a long stall; clients wait for ever | `ledger_refuses_without_a_quorum_and_resumes_after_ten_minutes` |
| a backup unseats the master | `returning_or_slow_backup_primary_does_not_unseat_the_master` |
| a restarted backup primary loses its sequence number | `restarted_backup_primary_continues_its_chain` |
| a stalled backup pins every request | `stalled_backup_pins_no_requests` |
| a lagging node never catches up; catch-up replies are not compared | `lagging_node_catches_up_under_load_while_peers_serve_false_blocks` |
| a signed but malformed message panics a node | `signed_but_malformed_messages_panic_no_node` |
| latency collapses with a node down | `latency_holds_with_f_nodes_down` |
| queries drop rows | `statements_keep_every_row_across_restarts` |

## Under faults

The reference load, one run each, on an earlier release. testbed.md has the other faults.

| file | p99, ms |
|---|---|
| `four-down`, each second after the replacement | 265–280 |
| `faults/hostile-forge` | 243 |
| `faults/hostile-withhold` | 362 |
| `faults/hostile-equivocate` | 463 |

## Against Autobahn

[Autobahn](https://github.com/neilgiri/autobahn-artifact) orders 128-byte transactions. It checks no client
signature, and does not sync, encrypt, execute or reply. Its latency ends at the first node's commit.
Both ran 13 nodes on loopback, alternately, three times at the lower rate and once at the higher. Autobahn had one worker per node,
optimistic tips, its fast path and its own benchmark client. Dimora was at commit `962931f`.

| system | offered/s | committed/s | p50, ms | p99, ms | cores |
|---|---|---|---|---|---|
| Dimora, one per request | 40,000 | all | 43–44 | 61–62 | 12.4–12.9 |
| Autobahn, 20 ms batches | 40,000 | all | 23 | 76 | 5.2 |
| Dimora, 100 per request | 700,000 | 625,000 | 509 | 5,790 | 16.5 |
| Autobahn, 20 ms batches | 700,000 | all | 42 | 110 | 23.1 |

In three earlier runs with batches of 5 ms, Autobahn had a p50 of 13 to 14 ms and a p99 of 57 to 59 ms at 40,000/s.
