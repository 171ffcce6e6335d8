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

## Not checked

Administration, key replacement, several currencies, file imports, pruning and the end of the id
window have only their authors' tests. P3 is checked for dead and paused primaries, and for hostile
ones only by the longest wait. P4 is checked only in intervals of 5 s, which is no evidence about
10 minutes. Signatures are checked by `dimora verify`, not by separate code.

## Second reading of the relaxed rule

Another model read the change to `executed_twice`. Two overlapping calls can sign identical bytes and
share one receipt, so both may say that they were first. Two such answers in sequence still fail the
check, and a real second payment would show as a second statement entry. The change stands.

## Separate machines

`python3 -m audit attach` ran for 140 s against 13 machines in four sites, on commit bbca290: power loss
on all nodes three times, once during a partition and once during recovery, and a 7-to-6 partition.
It checked 260,064 transfers and 277,356 statement entries, and found no violation.
