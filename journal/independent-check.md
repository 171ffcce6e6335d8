# The independent check

## Problem

The testbed's checker and the simulator were written together with the system, and share its types
and its authors' assumptions. Both use the client library directly, so neither records what a bank
gets from the gateway or the command line while nodes fail.

The checker in `audit/` was written by a language model that had written none of the system. It is
not a human audit. The model took the rules from the README and `docs/`. It read the gateway's
source for field names, and did not read the ledger or the testbed's checker.

## Options

| option | verdict |
|---|---|
| a general linearizability search | not tried: 600,000 transfers on 8 accounts are one connected history |
| replay the nodes' logs | rejected: it needs the system's decoders, and cannot see what a bank was told |
| take the statements as the claimed order, and check every answer against them | chosen: linear time, and only public interfaces |

Statements are not trusted either. They must pair up across banks, follow from signed transfers,
admit one order within each block, respect real time, and be the same when read again after the
faults. They give no position for a rejection, so `insufficient_funds` passes if cover was lacking
at any point of its block. The testbed's CSV has request indices, and there the check is exact
unless the scenario has reservations or chains.

Random payments among 8 banks with scarce balances get about half of the transfers rejected, so a
change of order changes outcomes.

## Can it fail?

With old disks on all 13 nodes, which is outside the fault model, it reported 3,359 lost transfers,
136 stale reads and 59 changed outcomes among others. The cluster went on settling.
`audit/test_checker.py` has a minimal failing history for each rule on
answers, accounts and timing.

## Runs

All are on one 32-core host with the data in tmpfs, and before a50cacc with a load average of 60 to 120
from other work. The `local` runs lose no unsynced write, so only the testbed scenarios test power loss.

| commit | run | transfers | result |
|---|---|---|---|
| e0fbf59 | `local`, seed 9101, 19 faults, 2,000/s | 834,597 | no violation |
| 50d6295 | `local`, seed 9102, 19 faults | 605,807 | fault 3 below |
| 50d6295 | `local`, seed 9104: snapshots, kills during recovery, all 13 disks wiped in turns | 463,058 | no violation |
| 50d6295 | the four scenarios in `scenarios/audit/` | 280,000 | no violation; longest waits 3.8 to 6.9 s |
| 5c4fdfd | `local`, seed 9105: four rounds of bit flips | 659,512 | no violation |
| a50cacc | `local`, seeds 9106 and 9107, all 22 faults between them, 2,000/s | 867,479 | no violation |
| a50cacc | the four scenarios | 280,000 | no violation; longest waits 3.7 to 5.0 s |
| f00e716 | `local`, seed 9108, 5 faults; `equivocate-power-loss`, `forge-old-disk` | 193,579; 144,000 | no violation |

## Faults

None lost, doubled or reordered a transfer.

| # | found by | fault | fix |
|---|---|---|---|
| 1 | reading receipts as a third party | The receipt of a resend verified as `settled`, with a later block and time. Two receipts looked like two payments. | The file and `verify receipt` show `is_duplicate` and the original height. |
| 2 | the nodes' logs | Every new node, and any start after a clean stop, warned that "stored data is damaged", because the spare journal did not exist yet. | The file is opened only if it exists. |
| 3 | `verify ledger` after bit flips | A damaged evidence file stayed for good, so that directory failed verification, as would every backup of it. | A start removes the file. Executing the whole log again was rejected: it stops a pruned node, for a file that the others serve. |
| 4 | 120 transfers in the first 25 s | Two concurrent calls with one id both got `is_duplicate: false`, against the gateway's manual. They had signed identical bytes in the same millisecond, and so were one request. The money moved once. | The manual was wrong, and now says to book by id. The rule now accepts two such answers only from overlapping calls. |

## Not fixed

**A correct master can be replaced after a full power loss if 4 nodes equivocate.** It happened after all
4 such power losses in two runs, 12 s apart within a run, and after none of 3 with `accuse` in place
of `equivocate`. All five instances stalled for 1.3 to 3.5 s until the view changed. It did not
recur in two runs on a quieter host, on a50cacc and f00e716, and no change was aimed at it.
The testbed excuses one as a primary that was down, and so reports no breach
of P4.

It was fixed later: `lost-certificates.md` has the two causes.

**On a starved host banks wait far longer than any promise suggests.** The first run of
`equivocate-power-loss` got 2.7 cores, needs about 7, and had a median latency over 2 s before any
fault. One bank waited 52 s, which the checker reports as 12,263 violations of its 25 s limit. Every
answer was right. The scenario runs in the table had a raised CPU priority and the same files. The testbed passed the
starved run, since the scenario sets no limit on waits.

## Second reading of the relaxed rule

Another model read the change to `executed_twice`. Two overlapping calls can sign identical bytes and
share one receipt, so both may say that they were first. Two such answers in sequence still fail the
check, and a real second payment would show as a second statement entry. The change stands.

## Separate machines

`python3 -m audit attach` ran for 140 s against 13 machines in four sites, on commit bbca290: power loss
on all nodes three times, once during a partition and once during recovery, and a 7-to-6 partition.
It checked 260,064 transfers and 277,356 statement entries, and found no violation.

## The second check

Another model, which had written none of the system or the checker, repeated the check after lane
epochs, view renewal, the id log, block-only group commits, held resends, the per-bank window and
standby connections were added. It read the id log's, the recovery's and the client's source to choose
cases. The checker still shares no code with them.

### What is promised, and what checks it

| promise | checked by |
|---|---|
| P1, through kills, power loss and up to f lost, old or damaged disks | `lost_transfer`, `changed_statement`, `changed_outcome`, `invalid_ledger` |
| P2: one order, current reads, complete statements and feeds | `no_single_order`, `stale_read`, `wrong_read`, `statement_gap`, `wrong_feed`, `diverged_ledgers` |
| P3, with evidence that verifies | `missed_replacement`, `invalid_evidence`; for hostile primaries the longest wait |
| P4 | `excess_replacements` and the testbed's count, over less than a minute |
| P5 | `progress_without_quorum`, `no_refusal` |
| exactly once, conservation, cover, chains, reservations | `doubled_transfer`, `undetected_conflict`, `not_conserved`, `overdraft`, `partial_chain`, `wrong_resolution` |
| an id is kept for the whole window, and a later resend does not pay | **new:** `--id-window-s`, `forgotten_id` |
| a repeated import pays nothing twice, also after pruning and a join from a snapshot | **new:** `--file-row-count`, `wrong_import_total`, `wrong_exit_code` |
| exit codes, administration, key replacement, backups, the table of damage | about 130 commands, once, against the manuals |

The first checker's load never left the id index's memtable: a run is written after 1.1 million
records, and its largest run had 0.87 million transfers. Its ids never expired either. Those were the two
gaps in which a double payment could hide, so both options were added.

### Runs

One 32-core host, with up to six small clusters side by side. Each scenario has 2,000 transfers/s on
wide-area links, with replays and conflicting ids, and was judged by both checkers. Each row is one run.

| commit | run | nodes | transfers | longest wait |
|---|---|---|---|---|
| 4869880 | `hostile-and-wiped` | 7 | 79,478 | 3.9 s |
| 4869880 | `bulk-file-replacement` | 7 | 432,728 | 7.3 s, for a file during a full power loss |
| 4869880 | `slow-disk-power-loss` | 4 | 72,507 | 6.2 s, over consecutive power losses |
| 4869880 | `held-resends` | 7 | 73,940 | 1.2 s |
| 4869880 | `old-disk-twice` | 4 | 104,664 | 4.0 s |
| 60aaa89 | `old-master-renewal` | 7 | 87,974 | 3.5 s |
| 60aaa89 | `local`, seed 8303, 4 faults | 7 | 61,806 | |
| 1bb695a | `four-faults` | 13 | 152,322 | 3.5 s |
| 876b635 | `wrong-clock-damaged-disk` | 7 | 78,987 | 3.4 s |
| 876b635 | `wiped-in-partition` | 4 | 85,301 | 10.6 s, for banks without a quorum for 10 s |
| 876b635 | `wiped-successor` | 7 | 51,267 | 1.1 s |
| 876b635 | `two-of-four-wiped` | 4 | 52,225 | 9.1 s, in an outage of 7 s |
| 876b635 | `local`, seed 8305, a window of 16 s; 490 resends came after it | 4 | 63,623 | |

No run lost, doubled or reordered a transfer. By hand, 1.35 million imported ids were all found again
after bit flips under running nodes in the id runs, the id log and a sealed segment, and after a deleted
checkpoint.

### Findings

| # | found by | finding | response |
|---|---|---|---|
| 5 | a first `old-master-renewal` with two equivocators and an old disk | **With f+1 nodes recovering, the ledger stalls for good**, although every node runs and f+1 or more hold all data. An equivocator finds its own false statements at a restart, and counts as having lost data. The protocol intends the stall, but the operator's guide said that a backup protects against losing many nodes. With 2 of 4 nodes restored from one, the cluster stayed stalled until an original disk came back. | The README, the guarantees and the guide now say so, and `two-of-four-wiped` keeps the case. The scenario had f+1 faults by mistake, and now has f. No command to resume was built: it would have to discard votes that may have committed a block. |
| 6 | `set-node-address` on the master's primary | The command took 3 s, and the replacement started the cooldown. | The manual now has the handover first. |

Two alarms were the checker's own:

- `executed_twice`, seed 8302. With a fixed `created_at`, two calls in sequence signed identical bytes, and
  after a restart got the same receipt. That is fault 4 again, and the money moved once. The rule is
  unchanged: each call now states another millisecond.
- `diverged_ledgers`, seed 8304. `verify ledger` gives no state hash for a pruned log, and the rule compared
  that null with the others' hash. It now compares only the chain hash of such a log, and has a test.

A first `wiped-successor` also had a flood, which replaced the master before the case began, and a pause,
which made f+1 faults. It passed, but did not test what it was meant to. Seed 8301 with files of 400,000
rows was stopped at a time limit during the offline checks, and has no verdict.

### Not checked

P4 over 10 minutes, the per-bank window beyond bulk files, a far-future `created_at` under load, archives,
and a forged snapshot have only their authors' tests. Administration, key replacement and several currencies
were tried only on an idle cluster. Pruning and snapshots were checked with kills, not with power loss, which
only the testbed can inject. The second check ran 7 of the 23 default steps, and nothing on separate machines.
Signatures are checked by `dimora verify`, not by separate code.

## The third check

A reader who wrote none of the code read the changes from f4e937f to 4ba4ba2, wrote three scenarios, restored the
first `wiped-successor` as `flood-wipe-pause`, and added the check of an imported file against the statement.
The author of the changes ran them. Nobody else has read the recovery fix in 8fe9917.

| finding, by reading | response |
|---|---|
| An entry of a request table was valid in any slot, so a misdirected write could give one node a wrong statement entry. | The checksum covers the index. |
| Two changes against duplicates let a censoring entry node go unreported. | The bank leaves the node, and only the moving of its requests depends on the margin. |
| An entry node can learn the samples from a colluder. | [Fixed for steady load](client-failover.md#an-entry-node-that-knows-the-samples). A single burst and colluders that take turns remain. |
| Each late refusal logged a warning; handshakes could use up a small limit on open files. | Both fixed. |

All runs are on commit 8fe9917, once each, with a whole cluster on one 8-core machine.

| run | verdict |
|---|---|
| `local --node-count 7 --seed 9107`, the default steps | no violation |
| `local --node-count 4 --seed 9108 --file-row-count 50000`, three steps, 650,000 imported ids | no violation |
| the 19 files of `scenarios/audit/`, under both checkers | no violation of a promise; 18 meet their limits |

**`censoring-region` misses its limit**: a bank waited 1.77 s against 1.5 s, with all four nodes of its region
hostile. Reads took 467 ms at the median on that machine, twice the usual, and leaving a node takes a resend
delay and two such latencies. That cause is not confirmed, and the scenario is unchanged.

### The reader's runs, on 4ba4ba2

One 32-core host with the data on disk. Each row is one run, and both checkers judged the scenarios.
None had a violation.

| run | nodes | transfers | longest wait |
|---|---|---|---|
| `local`, seed 8404, all 23 faults | 13 | 804,833 | |
| `local`, seed 8405, files of 50,000 rows, bit flips and full restarts | 4 | 26,340, and 700,000 imported | |
| `censoring-region` | 13 | 47,972 | 1.46 s, against a limit of 1.5 s |
| `overload-power-loss` | 7 | 660,382, of which 91% lacked cover | 4.6 s, over a full power loss |
| `large-batches-corrupt-disk` | 7 | 374,240 | 0.6 s |

In `censoring-region` one backup ordered nothing from the start of the attack to the end of the run, although
no hostile behaviour in it withholds proposals. Its three primaries are all in the hostile region. The cause was
found later: `accuse` sends invalid messages, each costs its link 20 ms of CPU budget, and so correct nodes all but
stop reading those four. That is intended. A group inside one region was not: the groups stepped by f = 4 through an
order that alternates four regions. Two members of each group are now adjacent in that order. Three adjacent ones
were rejected, because the first primaries would then share a region in a cluster of three regions.

The testbed has no entry node that orders only the samples. The runs do not show how many requests the nodes
refused, or whether a flipped bit hit a request table.

## The fourth check

A model that wrote none of the system read the changes from 4caecc0 to a11612d, and ran all of the following on a11612d.
No run lost, doubled or reordered a transfer. It found two regressions that cost time, and one older weakness.

### What is promised, and what checks it

The second check's table still applies. These promises had no independent check:

| promise | checked by |
|---|---|
| every bank is told of a lost quorum within 5 s, and none later than 5 s after its return | `late_refusal`, `stale_refusal`; `no_refusal` is now per bank |
| P5 on separate machines | `check HISTORY --outage START_S END_S` |
| a far-future `created_at` never executes, and keeps its id through compaction | `--postdated-ratio`, `executed_postdated`. The id is resent with the current time, so a forgotten one pays twice |
| a crash during the probe does not hide a lost disk | `power-loss-during-probe`, and a replaced machine |
| P3 with a region lost | `region-lost-then-censor` |
| a node fetches what is withheld from it | `repair-in-minimal-quorum` |
| a bank leaves hostile entry nodes within 1.5 s | `stall-then-censor` |

### One host

8-core virtual machines, one run each. The two runs with short windows shared one. Both checkers judged the scenarios.

| run | nodes | transfers | result |
|---|---|---|---|
| `local`, seed 11401, all 23 faults, before the new rules | 13 | 888,099 | no violation |
| `local`, seed 11402, 16 steps, `--id-window-s 16 --postdated-ratio 0.1` | 4 | 494,940 | no violation; 3,080 `created_in_future`; over 2,100 pages of the id log dropped |
| `local`, seed 11403, all 23 faults, `--id-window-s 24 --postdated-ratio 0.02` | 7 | 544,637 | no violation; 670 `created_in_future`; about 4,300 pages dropped |
| `local`, seed 11404, a paused master and four outages | 13 | 269,522 | no violation; told within 3.2 s, last refusal after 2.8 s |
| `five-silent` | 13 | 132,245 | passed; told within 2.8 s, last refusal after 1.1 s |
| `power-loss-during-probe` | 7 | 87,962 | passed; longest wait 2.7 s |
| `colluding-entries-power-loss` | 13 | 65,441 | passed; longest wait 8.5 s, over an outage of 5 s |
| `region-lost-then-censor` | 13 | 78,898 | passed; replaced after 1.4 s |
| `repair-in-minimal-quorum` | 13 | 112,473 | **failed**: 9.4 s against a limit of 5 s |
| `stall-then-censor` | 7 | 4,585 | **failed**: 2.12 s against a limit of 1.5 s |

A first `region-lost-then-censor` passed too, but it cut off the censored bank's own region, so nothing was held until
the healing. The file now cuts off another region.

### Separate machines

13 virtual machines with 2 cores in four sites. `attach` ran with seed 11421 for 365 s (468,265 transfers) and with seed
11422 for 350 s (566,450), and found no violation. All 13 disks verified, with equal chain and state hashes.

"Told" is for the last of the 8 banks, from the end of the injection, which took 0.3 s for a partition and up to 1 s
otherwise. The other columns count from the start of the command that ended the fault.

| fault | told | first receipt | last refusal |
|---|---|---|---|
| a 7-to-6 partition for two minutes | 3.0 s | 1.2 s | 1.9 s; it was 9.4 s |
| a one-way 7-to-6 partition for 30 s | 3.2 s | 1.2 s | 2.1 s; it was 9.7 s |
| five nodes paused for 15 s | 3.1 s | 0.7 s | 1.0 s |
| five nodes, the banks' four nearest among them, cut off for 30 s | 3.2 s | 1.2 s | 1.7 s |
| five nodes cut off for two minutes | 3.1 s | 0.9 s | 1.4 s |
| power loss on all | 2.3 s | 2.0 s | 2.8 s |
| power loss on all; nine restart, without the master and its three successors | 2.4 s | 4.7 s | 4.7 s |
| power loss on the master, and 0.7 s later on all | 2.1 s | 2.3 s | 2.5 s |
| power loss on all during the probe of a new machine with an empty disk | 2.5 s | 2.5 s | 3.3 s |

The new machine had fetched 9,984 blocks by then. It still reported the loss at its next start, voted 14 s later, and
then served in a quorum of nine with a longest call of 0.8 s.

### Findings

| # | finding | evidence |
|---|---|---|
| 7 | **One hostile peer can attract every fetch** since 00fecb2. It claims the next element only and serves it within 100 ms, so each fetch is complete and it stays first in the order. Only block catch-up bounds the victim's lag. | `repair_timer.rs`, unchanged, against stubs with 11 truthful peers: 4caecc0 asks one after 125 ms, and a11612d none in 60 s. Not shown on a cluster, since the testbed has no such behaviour. |
| 8 | **A hostile primary can start the client's resend back-off** of 058f6b4, with one stall that is too short for a replacement. Hostile entry nodes then hold a bank for longer than the promised 1.5 s. | `stall-then-censor`, three alternating runs: 1.31 to 1.32 s on 4caecc0, and 2.11 to 2.13 s on a11612d. Without the stall it is 0.90 s. |
| 9 | With f faulty nodes, three correct ones behind slow links and a bulk file, banks wait over 5 s. In the first run only 8 nodes voted at the end, and receipts stopped until the paused nodes resumed. The cause is not known. | `repair-in-minimal-quorum`: 9.4 and 6.4 s on a11612d, and 10.5 s on 4caecc0. Three variants with no bulk file and one pause gave 2.1 to 3.3 s, and 2.0 to 2.6 s on 4caecc0. |

The adapted test in `repair_timer.rs` keeps its limit and its hostile peers. They always claim a distant position, so it
misses finding 7, as the old test would have. No other test was weakened.

Calls of up to 4.7 s under a paused master looked like another effect of the back-off. That guess was wrong as far as the
testbed shows: a second pause, in the cooldown, costs 3.9 s on both commits.

### Not checked

Compaction ran with kills, damaged disks and snapshots, but not with power loss or pruning. The testbed has no peer that serves
blocks slowly, no owner that supersedes a proposed certificate and no entry node that orders only the samples, so those
fixes were only read.

## The fifth check

Another model that wrote none of the system read the changes from a11612d to e1c38cf, and ran the following on e1c38cf
with 13 nodes, once each. No run had a violation.

| run | machines | transfers | result |
|---|---|---|---|
| `local --seed 12501`, all 23 faults | one with 8 cores | 1,016,985 | told within 3.1 s, first receipt within 1.9 s, last refusal after 2.8 s |
| `attach --seed 12521 --duration-s 365`, then `check --outage` | 13 with 2 cores, in four sites | 719,793 | see below; all 13 disks verified, with equal chain and state hashes |

The columns are measured as in the fourth check.

| fault | told | first receipt | last refusal |
|---|---|---|---|
| a silent 7-to-6 partition for 60 s | 3.2 s | 1.0 s | 1.6 s |
| power loss on all | 2.5 s | 1.5 s | 2.0 s |
| power loss on all during a replacement | 2.6 s | 1.9 s | 2.5 s |
| power loss on all, with four cut off and a recovered node among the other nine | 2.6 s | 3.3 s | 4.0 s |

For the third row the master was paused, and 3.5 s later each other node, within 70 ms of its vote. Three had entered the
new view. "Told" counts from those pauses, and the longest call took 6.4 s. A paused master alone was replaced after 1.4 s,
with no refusal and a longest call of 2.2 s. The recovered node had restarted on an emptied disk. It voted 14 s later, and
served in the quorum of nine with a longest call of 0.8 s.

### Findings

**Finding 7 is closed.** Against the same stubs a truthful peer is asked after 200 ms. In 20,000 trials with four hostile
peers and random claims and delays it took at most 1.25 s. The changed test keeps its limit and the inputs of both old cases,
and its new case, replayed on the stubs, fails on a11612d. Finding 8's back-off is removed, along with only its own tests;
`stall-then-censor` was not run again here. Finding 9 led to [flow control](repair.md#flow-control).

**Finding 10: that fix lets silent peers slow every repair.** A false claim is always overdue, so a truthful source moves
behind the silent ones after each answer. Their timeouts now recur in every pass through the order. The documented bound of f
timeouts per fetch holds. These times are from `repair_timer.rs` against stubs with four silent peers, not from a cluster:

| case | truthful peers | a11612d | e1c38cf |
|---|---|---|---|
| a gap that takes 40 fetches | 8 | 1.4 s | 3.0 s |
| the same | 1 | 1.4 s | 17.0 s |
| the greatest lag behind a growing claim, each fetch served in full | 8 | 125 ms | 125 ms |
| the same | 1 | 125 ms | 425 ms |

The penalty for a block source that times out was only read: no run had a hostile node.
These runs do not cover 9ec8c1a, which came later and changes when a client reports `no_quorum`.

### After the last two fixes

The author of 9ec8c1a and ba61520 ran the same checker on ba61520, so no second reader has seen the second of them.
`local` with seed 11601 and all 23 faults found no violation. Neither did `attach` with seed 11602 on 13 machines, in
181,232 transfers through two power losses on all, a 7-to-6 partition and an emptied disk. A first attempt at that had no
verdict: the copied `node.toml` had not been synced, so the power loss emptied it and no node restarted.

efbd40c followed, again without a second reader. On it, `local` with seed 11701 and four faults had no violation in
254,742 transfers, and 15,000 simulator seeds passed.

## Three checks of flow control

A reader first went through ba61520 and efbd40c, and found no fault in them but
[four older ones](protocol-review.md#fetches-of-uncertified-batches), counting an intact disk that was taken for old
during an epoch change. Then each version of [flow control](repair.md#flow-control) got a checker who had written none of it.

| commit | `local`: seed, transfers | `attach`: seed, transfers | found by reading |
|---|---|---|---|
| f5a33b8 | 15507; 968,408 | not run | two ways to starve a node's fetches |
| 86d61fd | 860417; 950,918 | 860431; 526,803 | the fix for one of them could starve a lane too |
| c7a9055 | 970529; 987,674 | 970513; 345,437 | two overstated bounds in the docs; answers of over 2 s still pile up |

No history had a wrong answer. The recorder passed on both versions that could starve, since its nodes are not hostile.
Only reading found those faults, so a change to source selection needs a reader.

One outage of seed 860431 failed the limit of 5 s, with a needed node on a link that its steady traffic filled.
No older binary ran there, so it may or may not be a regression, and the piling up may have contributed. The next check
gave that node 100 Mbit/s, which is a different case and does not cancel the miss.

Not fixed, by reading: a node can reuse statement numbers if they are ahead of its clock, it restarts, its peers restart
before their next checkpoint, and it then loses its disk. The floors still prevent conflicting votes.

`keep-framing-slow-node` had a wait of 27 s on 86d61fd, against 13 to 15 s before. Three alternating runs then gave 12 to 18 s
on d41e554 and 15 to 17 s on c7a9055.

**Late refusals under a backlog.** `partition-for-minutes` ended its refusals after 3.4 to 3.5 s on d41e554, and after
2.9, 3.2 and 13.4 s on c7a9055, alternating. The two have the same client, and the last run of each lost 6% of the host.
The cause was [the client's timeouts](client-failover.md#a-client-that-lacks-cpu).

## Checks of the client's lateness and of fetch ids

Each version again got checkers who had written none of it.

| commit | `local`: seed, transfers | `attach`: seed, transfers | found by reading |
|---|---|---|---|
| b898c2e | not run | not run | [four regressions in the client](client-failover.md#a-client-that-lacks-cpu), and [a marker that overtook ranges](repair.md#answers-that-take-seconds) |
| 06d65c4 | 740913; 926,139 | not run | two untested rules, and inexact docs |
| 962931f | 738291; 920,010 | 9916930; 162,804 | `no_quorum` after up to 7 s for a client that was briefly late |

No history had a wrong answer. The `attach` run had 7 nodes. One of them was needed while it caught up at 30 Mbit/s, and the longest
call took 3.1 s. Its steady traffic was only 9 Mbit/s, so that does not cancel the miss with 13 nodes.

Not fixed: a bank tries no further node once its six best report no quorum. That takes four hostile and two isolated nodes, which is
beyond what progress is promised for. The wire version stayed at 1 although the fetch messages changed, since no format has been released.

## The check of 0.3.0

A model that had written none of the system took the promises from the brief and the docs. `audit local` no longer started, because it wiped a
founded cluster, and its record had only JSON transfers under kills and pauses. It now covers messages, returns, recalls, batches, suspended debits, closes,
the stream, bars, snapshots, several entry nodes, overload refusals and resumptions, also under partitions, power loss and hostile nodes.

| option | verdict |
|---|---|
| gateways beside a testbed scenario | rejected: the runner owns the nodes, so no step could resume the ledger, and its checker would see phantom transfers |
| the testbed's node process under the audit's own runner | chosen for power loss and hostile nodes. It ties `audit/node.py` to that process's pipe. The other 34 steps run the production binary |
| partitions by proxies in Python | rejected: nodes also dial former addresses. A network namespace per node needs no proxy |
| judge rejections by the statements alone | not enough for returns and suspensions. The stream has the exact order, so a model replays it, and the stream is tied to every answer and statement |

### The final runs, on 4a3cc3ab

Four clusters ran side by side on 5 cores of a host with a load average of 70 to 130, at 200 transfers/s each, with the data in tmpfs. The 53 steps were divided among them.
dafbcbd6, which changes three constants of the node's pipeline, landed during the runs.

| | 4 nodes; seeds 41 to 43 | 7 nodes; seeds 71, 72 |
|---|---|---|
| steps with a verdict | 52 | 53 |
| transfers; calls | 222,255; 307,699 | 283,448; 379,882 |
| of those calls, on payments that were sent as messages | 18,735 | 24,054 |
| imported rows, about; closes; resumptions | 60,000; 3; 4 | 60,000; 3; 4 |
| nodes killed; terminated; paused; cut off | 86; 17; 6; 5 | 156; 29; 10; 9 |
| nodes that lost power; were hostile; had a wrong clock | 80; 7; 4 | 140; 15; 7 |
| empty; old; bit-flipped disks; restored backups | 21; 2; 1; 2 | 38; 4; 4; 2 |
| lost, doubled or wrong answers; leaks | 0; 0 | 0; 0 |
| other violations | 1 aborted run, 2 `late_refusal` | 8 `stale_refusal`, of one outage |
| planted errors that were detected | 74 of 74, in the history of seed 41 | not run |

- **The aborted run** is finding 6, in `kill_all_and_flip`. That step was not repeated. The 12 steps before it had no verdict, so they ran again, and the 14 after it ran on a new cluster.
- **`late_refusal`** was the checker's error. It counted from the outage's start for banks that first submitted 2.8 and 3.2 s into it, and were refused 3.0 s later. Both histories pass the corrected rule.
- **`stale_refusal`:** refusals ended 5.2 s after a restart of all nodes, against 5 s. The fifth node's recovery alone took 3.9 s, while a scenario ran on the same cores. In the three other restarts of all nodes they ended after 1.3 to 1.5 s.

13 nodes ran only on 37ff2b32, where finding 4 ended the run in its 39th step, without a verdict on its answers.
Seven earlier runs on 7360c0b, with 4 and 7 nodes, had 1.9 million calls, 5.1 million rows in one run's imports and 21 resumptions. Their only fault of the product was finding 1.
One of them lost 2 of 4 disks in a power loss 12 times in a row, each time while one of the two survivors was cut off.

### Findings

| # | fault | found by | state |
|---|---|---|---|
| 1 | A payee learned of a suspension of debits, from a status read or by accepting a reservation | `leaked_data`, in the first 30 s | fixed in a41fd29c |
| 2 | A waiting feed got one more answer after its key was retired | a script | fixed in 19e6d53f |
| 3 | `resume-bank` published the end of such a suspension to every bank | reading a bank's cluster file | fixed in 1a009eb9 |
| 4 | **Wiping f disks at a time, each group once all nodes voted, lost blocks 1 to 24,180 on all 13 nodes.** A node that joins by a snapshot votes long before it has the older blocks. Balances and ids stayed | the old step `wipe_in_turns`, on a log that was large enough for snapshots | since 8e5c5851 `status --wait` waits for copies. A scaled-down script at 4 nodes lost all 500,000 entries on 37ff2b32, and none on 4a3cc3ab. The final runs' logs were too small to take snapshots in that step |
| 5 | **Hostile entry nodes hold a bank for over 1.5 s after one stall of 1.1 s.** In three runs each, on busy cores: 1.55 to 1.58 s on 2d7b256, 2.28 to 2.98 s on 7360c0b, and 2.57 to 2.97 s on 4a3cc3ab. The stall alone gives 1.34 to 1.42 s, and the censoring alone 1.11 to 1.25 s | `audit/stall-then-censor.toml` | open on 4a3cc3ab |
| 6 | With `current-era` and its copy both damaged, a node refuses to start, and no message or page names a remedy | `kill_all_and_flip` | open on 4a3cc3ab |

Tried without a finding: returns of returns and by third parties, sums beyond 64 bits in positions, a revoked auditor's open stream, and command files of an earlier era.

### Scenarios, on 1263f418

All 52 files of `audit/`, the top level and `faults/`, except its three of over 2 minutes, ran once on 5 cores. The load factor was 0.05 for those at 40,000/s, and 0.5 for the others.
None violated a promise, and the independent checker passed all 28 histories of `audit/`. 38 passed. One failure is finding 5.

The other 13 missed one limit on latency each, at a load average of 100 to 270, with generators that were 6 to 2,153 ms late. The control without a fault, `reference`, is one of them, with a p99 of 932 ms
against 300 ms. So these runs neither confirm nor refute those limits: `censoring-master`, `slow-master`, `five-down`, and of `faults/` the five `hostile-*`, `degraded-nodes`, `faulty-banks`,
`flooding-bank` and `partition-one-way`.

Three of them ran once more beside 2d7b256, at a load average of about 50. `slow-master` passed on both, with a longest wait of 1.2 s on 4a3cc3ab and 1.9 s on 2d7b256.
So did `partition-one-way`, with 2.5 and 2.4 s. `hostile-withhold` failed its 500 ms on both, with a p99 of 716 ms and 548 ms.
