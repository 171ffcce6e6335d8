# Credit, one window and lookups

## Problem

Delay became load. A bank could not tell a stall from a censoring node, so it resent, and a third to a half of what was ordered was a duplicate.
One pause of 0.9 s on 150 Mbit/s links cost 39 to 93 s. The client had [six detectors](client-failover.md), and the node [three limits](overload-admission.md).

## Decisions

| question | choice | why |
|---|---|---|
| the load signal | the time from admission to the certificate, plus the executor's queue | No primary controls it. It was [replaced](admission-baseline.md), together with the next row. |
| the baseline | drain the queue, then measure | A baseline from recent batches gains queue in every round. |
| fairness | start-time fair queueing by work | A large request is owed, so there is no quantum to tune. |
| a late request | ask f+1 nodes by digest; "absent" needs a fence | A stall causes no resend: 0% duplicates with a frozen master. |
| when to refuse | 2f+1 nodes are full, and the bank has offered more than it could send for 500 ms | A pause or a backlog is load that the cluster will carry. |
| coalescing | a separate `Coalescer` that returns no receipt | A receipt holds its whole request, so it would show the other transfers. Its gain is not measured. |
| agreement first | nice 5 for verification and sessions | An unprivileged process cannot raise a priority. Its gain is not measured. |

## On separate machines

13 nodes and 4 bank machines of 4 cores, QUIC between nodes, 40,000 requests/s with one transfer each unless stated. **One run each**, of
`scenarios/trouble` and `scenarios/overload`, before the thread priorities and the changes of the next section. "Before" used TCP and a slower verifier,
so the gain is not that of flow control alone. Misses are bold.

| scenario | longest wait before, s | now | target | duplicates | other |
|---|---|---|---|---|---|
| narrow-pause | 39 to 93 | 2.3 | 2.5 | **2.03%** | |
| narrow-kill | 39 to 93 | 2.1 | 2.5 | **2.08%** | |
| narrow-site | 29 | 1.1 | 2.5 | 0.01% | |
| narrow-empty-disk | | **3.6** | 1.5 | 1.5% | |
| full-links | | 6.6 | | 1.8% | 28,300/s, from 3,000; **no recovery within the run** |
| full-links-80 | | 10.1 | | **5.1%** | 18,100/s; **one false replacement** |
| long-round-trips | | 1.7 | | 1.4% | |
| four-down-distant-fifth | 64 | **18.7** | 2.5 | 1.6% | |
| four-hostile-slow-fifth | 92 | **13.3** | 2.7 | 1.2% | the earlier fault lasted 60 s, and this run 30 s |
| four-down-starved-fifth | 26 | 11.5 | | 1.3% | **7,000/s at a p99 of 10 s** |
| flapping-partition | 36 | **9.1** | 5 | **15.6%** | |
| banks-cut-off | 38 | **27.0** | 22 | **4.0%** | |
| master-frozen | 2.5 to 3.2 | **2.7** | 1.9 | 0% | the replacement alone took 1.9 s |
| colluding-entries | 1.9 | **2.1** | 1.6 | 1.0% | worse than before |
| one-bank-bulk-and-reads | | 1.3 | | 0.2% | **p99 812 ms**; the closing read of one account timed out, so the ledger was not checked |
| batched-300-percent, 100 per request | 14 to 108 | 4.2 | | 1.1% | 563,000/s; **attempts' p99 1.7 s** |
| single-150-percent-retried | 14 to 108 | 10.6 | | 0.4% | 160,000/s; **attempts' p99 3.3 s**; generators 1.9 s late |
| single-300-percent | 14 to 108 | 14.3 | | **4.7%** | 141,000/s; **attempts' p99 10 s**; **1,198 transfers of small banks refused**; generators 7.3 s late |

No overload run replaced a master.

## What those runs showed

**A caller's retry bypassed the index.** A node consulted it only for a request marked as a resend, and a request that the caller submits again after
`no_quorum` is not marked. It now checks every request. Refusals also lasted up to 2 s after each partition, which is the client's back-off,
so a node now announces credit to the connections that it has refused. Both were found by reading, and neither gain is measured.

**A distance rises in two steps.** The first guess for the distant fifth node was the pacing of acks, but its floor is above any lane's rate.
A trace in the simulator showed the delay going from 100 to 311 to 501 ms, since acks on their way are delayed in one direction only. The baseline took the
larger jump and stayed at 283 ms. The window then drained four times to its minimum: each drain caused a silence, which hid that the delay had not fallen.

| simulated, one seed | distant fifth, longest wait | 80 Mbit/s, goodput | the window's overload test |
|---|---|---|---|
| the larger jump | 3.2 s | 10,700/s | passes |
| jumps add up, and a drain that does not help is undone | 1.6 s | 6,800/s | fails |
| the same, and drain to the baseline instead of the least delay | 1.6 s | 6,600/s | not run |
| all jumps add up, on a later simulator | 2.0 s | 5,300/s | passes |

Only jumps within 100 ms of admissions now add up. On seeds 1 and 2 of the later simulator, that alone lowered the distant case from 2.8 and 2.2 s to 2.0 and 1.7 s.
At 80 Mbit/s, goodput went from 9,000 and 7,300 to 7,600 and 8,900/s, and duplicates rose from 8 to 11%. It has not run on separate machines.

This window has been replaced: see [the baseline of the admission window](admission-baseline.md).
