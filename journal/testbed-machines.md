# Scenarios on separate machines

## Problem

Thirteen nodes and their banks on one shared host measure the host. `--attach` only sent load: faults were scripted by hand for each run, P3 to P5 were not judged, and each machine's banks paid only each other. Machine time is scarce, each machine can return only a few MiB, and none should run a server that takes commands.

## Design

Every machine runs the single-host runner on the whole scenario. A node of another machine has the same states there (running, paused, hostile) and no process. So there is one implementation of events and selectors, and all machines know the same faults without a message.

| question | options | choice |
|---|---|---|
| when a stage ends | a barrier through the ledger; a fixed timetable | the timetable. A barrier needs the product to work, which is what a fault test doubts. It costs the unused part of `drain_s` |
| lost and doubled transfers | send the history, 85 bytes per transfer; compare digests of receipts with digests of the disks; check each machine's payers against their statements | statements. A digest cannot allow for a transfer of unknown outcome, and names no transfer |
| credits against debits | | per-payee sums of hashes, which add up across machines |
| percentiles | all samples; histograms | histograms of 11 significant bits, also on one host, so that the report has one implementation |
| replacements, outages, P3 to P5 | a second implementation on summaries; a condensed history | in each of 8,000 periods the first, last, highest and latest-sent receipt are kept. The existing checks run on that unchanged |

The first plan let each machine read its statements as soon as its own banks had drained. Another machine's banks could then still pay those accounts, and credits would differ from debits. Statements are therefore read from a common time.

Machines can disagree on `master` if a view changes within a status poll of an event. Nothing repairs that without a coordinator, so the merge compares the selections and refuses the run.

## First runs

Four nodes and two bank machines as six processes in one network namespace, on a busy host: 1,000 requests/s, 1% loss, and the master cut off for 3 s. The same file on one host ran beside it.

| | six processes | one runner |
|---|---|---|
| p50, ms | 203 | 189 |
| master replaced after, ms | 1,585 | 1,498 |
| packets dropped, the partition included | 1.48% | 1.56% |
| forwarder's lateness p50 and p99, ms | 0.4 and 3.9 | 0.3 and 2.8 |
| result files | 26 to 68 kB | |
