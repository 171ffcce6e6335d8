# Earlier runs of the watchdog's scenarios

These runs predate `lag_integral`, and `overtake` had a threshold of 1 s. These are single runs with all 13 nodes and the banks on one 32-core AMD EPYC host, at each file's own load. That is 40,000 signed requests/s of one transfer each in most files.

| `replace-*` | limit | replaced in | stall | longest wait |
|---|---|---|---|---|
| 0.60x, alone and with colluders | 3 s | 2.1; 2.2 s | 0.08 s | 1.3 s |
| 0.75x, alone and with colluders | 3 s | 2.4; 2.6 s | 0.08 s | 1.0 s |
| 0.95x | 10 s | 6.9 s | 0.06 s | 0.7 s |
| a delay of 600 ms | 3 s | 1.6 s | 0.07 s | 1.2 s |
| stalls | 4 s | 2.4 s | 0.25 s | 1.4 s |
| one bank held, four files at peak | 2.5 s | 1.5 to 1.7 s | up to 0.32 s | 1.5 to 1.9 s |
| one bank delayed by 400 ms | 6 s | 2.2 s | 0.11 s | 0.7 s |
| starved witnesses; unvotable proposals | 3 s | 1.6; 1.7 s | 0.05; 0.32 s | 1.2; 1.9 s |
| killed | 1 s | 0.59 s | 0.24 s | 0.9 s |
| paused; cut off | 2.5 s | 1.7 s | 0.32; 0.35 s | 2.5; 2.6 s |
| four censors in a row | wait 5 s | 1.5 to 1.7 s each | 0.16 s | 1.6 s |
| four silent primaries in a row | wait 5 s | 1.6 s, then 4.0 to 4.1 s each | 0.30 to **0.58 s** | 4.6 s |

The last row misses its stall limit of 0.5 s, because each successor's first block holds a backlog of 140,000 requests.

No `keep-*` file caused a replacement on that host. `keep-night` ran on 8 cores. There, on an earlier commit, `keep-pause-1s` **replaced the master in one of two runs**, with the load generator 275 ms late. [Performance](earlier-performance.md#one-hour) has the figures of `keep-one-hour`.

| file | longest wait |
|---|---|
| bursts, overload, read flood, clock steps, distant master, starved witnesses | under 0.6 s |
| slow followers; framing with a bad link; slow disks; a bulk file | 1.0; 0.8; 2.8; 2.4 s |
| framing with a slow node, which then completes every quorum | 15 s; up to **27 s** in four runs of earlier commits |
| `keep-censoring-entry` | 0.8 s; **2.1 s** in a run that lost a sixth of the host to other tenants |

`cooldown-pause-3s` had the one permitted replacement on 16 cores, and **eight** when all nodes and banks shared 8 cores. The cooldown tolerates 3.3 s, so a primary has only 0.3 s to resume from that pause.

Give each node dedicated cores. On hosts at a load average of 30 to 170, and under an [overload](earlier-performance.md#overload) that saturates the host, correct masters did lag and were replaced.

## Full lanes

Hostile lanes may use the capacity that the banks leave, and all of that is stored. With 13 nodes on separate machines of 4 cores and 40,000 requests/s, four of them added 525,000 transfers/s, and each node wrote 78 MB/s. The longest wait was 3.0 s in one run of a draft of the rate limit, with no replacement.

**`keep-full-lanes` has not met its limit of 4.2 s with all nodes on one host.** It waited 26 s and more before the rate limit existed, on hosts so busy that the same load without an attack did too, and 15 s with the limit, on 20 cores beside other work. Four nodes that share less than one core still waited 15 to 30 s under this attack, and 3 to 22 s without it. The limit takes 1 s to act, and then leaves each hostile lane 16,384 operations/s or as much as the busiest correct lane. A node needs room for that beside the banks' load. The limit also does not cover bytes that a peer sends and nobody acks.
