# Review: the lane share, the trouble cases, and two slow seeds

A second reading of [the lane share](lane-share.md). All figures are simulated, and each is one run. "Before" is commit 0f62ee3, and "after" is 71b8dac. No code changed.

## The share

No run showed a deadlock or a starved lane. The code agrees: a share is never below the least one, a lane with nothing outstanding gets a batch of any size acked,
and no counter survives a restart.

The runs use the scale of `full_lanes.rs`: 4 nodes, an executor of 125,000 transfers/s, and 10 transfers per request. One bank offers 80,000 transfers/s unless the row
says otherwise, and seven others send 10 requests/s together. A fault starts at 3 or 4 s. The seed is 1 unless the row names others.

| longest wait, s | run, s | bulk bank before | after | other banks before | after |
|---|---|---|---|---|---|
| no fault: the control | 16 | 0.31 | 0.28 | 0.29 | 0.29 |
| power loss on all nodes for 1 s | 16 | 2.25 | 2.24 | 1.99 | 1.75 |
| the master pauses for 2 s | 16 | 2.43 | 2.69 | 2.13 | 2.27 |
| two nodes pause for 2 s | 16 | 2.99 | 2.56 | 2.36 | 2.35 |
| round trips of 300 ms | 16 | 1.04 | **1.91** | 1.32 | **1.74** |
| the same without other banks, so that idle nodes have no baseline | 16 | 1.05 | **1.61** | | |
| a hostile primary delays by 200 ms | 40 | 0.54 | 0.73 | 0.54 | 0.70 |
| it stalls for 200 of each 250 ms | 40 | 0.75 | **1.55** | 0.72 | **1.35** |
| for 250 of each 300 ms, seeds 1 and 2 | 40 | 1.38, 1.24 | **2.34, 2.21** | 1.32, 0.91 | **1.77, 1.81** |
| for 300 of each 350 ms, seeds 1 to 3 | 40 | 1.52, 1.71, 1.16 | **8.38, 4.18, 2.88** | 1.16, 1.64, 0.94 | **1.80, 2.40, 1.93** |
| the same at 40,000/s | 40 | 0.84 | 0.84 | 0.78 | 0.80 |
| the same at 80,000/s on 13 nodes | 24 | 2.05 | 1.84 | 1.29 | 1.72 |
| a hostile node fills its lane, at 40,000/s | 40 | 1.62 | 1.28 | 1.70 | 1.12 |
| and the correct nodes lose power | 40 | 3.04 | 3.27 | 2.64 | 3.65 |
| a hostile node fills its lane, at 80,000/s | 40 | 29.0 | 29.6 | 2.17 | 2.17 |
| and the correct nodes lose power | 40 | 2.85 | **29.3** | 3.92 | 3.03 |

**A hostile primary can now lower the shares of correct lanes.** The time from an ack to its execution includes the wait for the master, and a batch counts as held only after 0.5 to 1 s.
The old rule followed the executor alone. A primary that stalls for 200 or 250 ms stays. At 300 ms, `lag` replaced it at 18 to 25 s, against 14 to 18 s before.

| control on the new code, stalls of 300 ms | bulk bank's longest wait, s |
|---|---|
| every share fixed at the greatest | 1.52, 1.71, 1.16: exactly as before, so the share is the cause |
| a horizon of at least 1 s: no cure | 2.74, 6.05, 2.15 |

Subtracting each batch's wait for the master from its age was not tried.

Beside a full hostile lane, the bulk bank gets 65,000 of its 80,000/s with either rule, so its backlog grows. Why the old rule served all of it after the power loss is not traced.

### The changed test

`batches_that_no_proposal_names_are_fetched_in_parallel` now has 81 requests per batch instead of 100. It detects the same defect with the same timeout.

| time of the read, s | with `Need::Links` | without |
|---|---|---|
| 100 requests, every share fixed at the greatest | 0.81 | over 2: fails |
| 81 requests | 0.78 | over 2: fails |
| 100 requests | 0.28; fails its precondition, since no hostile batch is committed | |

The larger attack is refused only from a cold start. An owner that first earns a greater share can probably still run it, and no test does that.

## The trouble cases

`dimora-sim trouble`, seed 1: 18 of 39 cases miss a limit. Eight of them are the overloads. These rows are worse than in [slow-receivers](slow-receivers.md#all-simulated-rows). Misses are bold.

| case | figure | there | before | after |
|---|---|---|---|---|
| `narrow-kill` | longest wait, s | 1.25 | 2.32 | 2.32 |
| `narrow-kill` | duplicates, % | 0.9 | 1.2 | **2.3** |
| `colluding-entries` | duplicates, % | 1.7 | **2.1** | **2.1** |
| `four-down-distant-fifth` | recovery, s | no miss | 2.3 | **2.4** |
| `four-down-starved-fifth` | longest wait, s | 0.58 | 0.66 | 0.66 |
| `narrow-rolling-restart` | longest wait, s | 0.98 | 0.96 | 1.04 |

No other wait grew by over 0.1 s. With seeds 2 and 3, `narrow-kill` waits 1.68 and 1.24 s on both commits. Its duplicates are 2.1% and 1.6% before, and 1.9% and 1.4% after.
`four-down-distant-fifth` passes with those seeds. So these rows show no effect of the share beyond the spread of seeds.

`one-bank-bulk`, which that table lacks, misses its p99 of 350 ms with 389 ms before and 446 ms after.

## Seeds 314824 and 320650

On 0f62ee3 each leaves one request without a receipt 15 s after healing. **Neither request is lost**: with a limit of 60 s, both seeds pass every check.

After an outage the client paces its backlog with a window (`dimora-dispatch/src/recovery.rs`). The window grows only with a receipt that arrives within `resend_delay`, a fixed 350 ms.
These seeds have round trips of up to 168 and 195 ms, and receipts take about 0.6 s or more. So the window stayed at 9 and 11 requests, although the nodes had granted credit and only the hostile one refused any.
It held until the recovery expired, which takes as long as the outage did. The client then sent 75 and 94 requests within a second. Meanwhile dozens of attempts had timed out.

| from healing to the last pending receipt, s | 314824 | 320650 |
|---|---|---|
| unchanged | 15.14 | 15.72 |
| `handle_receipts` compares with `Failover::get_lookup_delay` | 6.00 | 9.76 |
| every receipt grows the window | 5.50 | 9.05 |

Neither change is adopted. Both also let the window grow under a queue, and that was not measured at full load.
