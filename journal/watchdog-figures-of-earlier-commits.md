# The watchdog's figures of earlier commits

They precede [the rule table](watchdog-rule-table.md).

## Results in the simulator

The simulator runs the production core with 13 nodes, 2,400 banks with Zipf 1.2 weights and the reference network, at 1,000 requests/s unless a row says otherwise. It models no processor contention. Cases that last minutes run at up to 100 requests/s with statements paced at 25 ms. `cargo test` runs every case with one seed. The figures are from commit `e1c38cf`, and the 72 hours from `a11612d`.

```sh
study() { cargo run --release -p dimora-sim --example watchdog -- "$@"; }
study attacks --seed-count 10
study benign
study starve --seed-count 3
study compare
study search
study soak --seed-count 216      # 4.5 core-hours, 1.5 GB per thread
study plot docs/images/watchdog-throttle.svg
```

### Replacement

The time runs from the start of the attack, or the first held request, to the first receipt under a new primary. Each figure is the worst of 10 seeds. From the first vote to that receipt takes at most 0.21 s, also for each of four primaries in a row that censor or order nothing after their first cut. A successor whose first cut cannot be voted for adds its timeout of 0.5 s and a vote, so three of them add 1.8 s.

| master primary | limit | replaced in | longest wait | rule | victim's position |
|---|---|---|---|---|---|
| 0.60x | 3 s | 1.91 s | 1.00 s | `lag` |  |
| 0.75x | 3 s | 2.39 s | 0.85 s | `lag` |  |
| 0.60x, 3 backups collude | 3 s | 2.01 s | 1.03 s | `lag` |  |
| 0.75x, 3 backups collude | 3 s | 2.66 s | 0.92 s | `lag` |  |
| 0.95x | 10 s | 7.09 s | 0.64 s | `lag` |  |
| delays everything by 600 ms | 3 s | 1.51 s | 0.91 s | `lag` |  |
| stalls 1 s in every 1.5 s | 4 s | 2.29 s | 1.21 s | `lag` |  |
| holds the busiest payer | 2.5 s | 1.40 s | 1.40 s | `overtake` | 4 |
| holds the busiest payee | 2.5 s | 1.58 s | 1.58 s | `lag` | 1 |
| holds the quietest payer | 2.5 s | 1.39 s | 1.40 s | `overtake` | 1 |
| holds the quietest payee | 2.5 s | 1.41 s | 1.41 s | `overtake` | 1 |
| holds the busiest payer at 10/s | 2.5 s | 1.56 s | 1.56 s | `overtake` | 1 |
| holds the busiest payee at 10/s | 2.5 s | 1.56 s | 1.57 s | `lag` | 1 |
| holds the quietest payer at 10/s | 2.5 s | 1.57 s | 1.57 s | `overtake` | 2 |
| holds the quietest payee at 10/s | 2.5 s | 1.56 s | 1.56 s | `overtake` | 2 |
| delays one bank by 400 ms | 6 s | 4.18 s | 0.66 s | `lag` | 1 |
| starves 7 witnesses and delays | 3 s | 1.50 s | 1.35 s | `lag` |  |
| sends unvotable proposals | 3 s | 1.51 s | 1.58 s | `lag` |  |
| is killed | 1 s | 0.53 s | 0.71 s | `unreachable` |  |
| is paused | 2.5 s | 1.51 s | 1.67 s | `lag` |  |
| is cut off | 2.5 s | 1.51 s | 1.67 s | `lag` |  |
| four in a row hold one bank | wait 5 s | 1.44 s | 1.44 s | `overtake` | 2 |
| four in a row order nothing | wait 5 s | 1.52 s | 3.73 s | `lag` |  |
| four in a row are unvotable | wait 5 s | 3.61 s | 3.70 s | `lag` |  |
| in cooldown, 0.75x | P3 | 7.50 s | 2.16 s | `lag` |  |
| in cooldown, orders nothing | P3 | 3.61 s | 3.69 s | `lag` |  |
| in cooldown, holds one bank | P3 | 1.40 s | 1.40 s | `overtake` | 1 |

### A punctual primary that starves witnesses

It is not replaced. The starved nodes fetch its proposals from the others, and to them it looks like a bad link, which must not unseat a master. It adds less than the 275 ms that any primary can add. If it also delays, it is replaced, as above. The waits are in milliseconds, over 3 seeds of 10 s. Colluders do not vote in the master.

| correct nodes that it serves | median | p99 | longest |
|---|---|---|---|
| all 12 | 184ms | 197ms | 199ms |
| 5 of 12 | 267ms | 331ms | 380ms |
| 1 of 12 | 294ms | 359ms | 410ms |
| 5 of 9, with 3 colluders | 282ms | 351ms | 406ms |
| 1 of 9, with 3 colluders | 325ms | 431ms | 488ms |

### Against a ratio detector

The ratio detector alarms when, at 2f+1 nodes, the master's rate is under 0.8x the backups' mean. All three detectors see the same run, in which complaints are dropped so that the attack lasts 20 s. Cells are the time to a quorum of alarms.

| master primary | watchdog | ratio, 1 s | ratio, 10 s |
|---|---|---|---|
| 0.60x | 1.7 s | 0.7 s | 5.1 s |
| 0.75x | 2.1 s | 1.0 s | 8.0 s |
| 0.60x, 3 backups collude | 1.8 s | missed | missed |
| 0.75x, 3 backups collude | 2.2 s | missed | missed |
| 0.95x | 6.3 s | missed | missed |
| delays everything by 600 ms | 1.3 s | 0.4 s | missed |
| stalls 1 s in every 1.5 s | 2.1 s | 0.4 s | missed |
| holds the busiest payer | 1.1 s | 1.0 s | 9.0 s |
| holds the quietest payer | 1.7 s | missed | missed |
| delays one bank by 400 ms | 3.0 s | missed | missed |
| is paused | 1.3 s | 0.4 s | 2.2 s |

With a correct master, cells are replacements for the watchdog and alarms for the ratio detector. The last two rows allow one replacement: the master is killed in the first, and P4 applies in the second.

| condition | length | watchdog | ratio, 1 s | ratio, 10 s |
|---|---|---|---|---|
| 10x bursts and cliffs to idle | 16 s | 0 | 0 | 0 |
| night, 0.5 transfers/s | 302 s | 0 | 70 | 15 |
| overload of every processor | 10 s | 0 | 0 | 0 |
| a bulk file | 3 s | 0 | 0 | 0 |
| a flood of reads | 5 s | 0 | 0 | 0 |
| other nodes slow, paused, restarting | 10 s | 0 | 0 | 0 |
| slow disks everywhere | 10 s | 0 | 0 | 0 |
| clock steps | 10 s | 0 | 0 | 0 |
| master 120 ms farther away | 14 s | 0 | 0 | 0 |
| master pauses 1 s every 60 s | 302 s | 0 | 5 | 0 |
| 4 framing nodes and a slow one | 17 s | 0 | 11 | 0 |
| 4 framing nodes and a bad link | 17 s | 0 | 1 | 0 |
| master starves 7 witnesses only | 10 s | 0 | 0 | 0 |
| an entry node censors a bank | 5 s | 0 | 0 | 0 |
| successor with slow disks everywhere | 16 s | 1 | 0 | 0 |
| master pauses 3 s every 30 s | 602 s | 1 | 20 | 23 |

In 72 simulated hours (216 seeds of 20 minutes, 19,066 periods of random benign faults, four framing nodes in every fourth seed) there was no replacement.

### Coalitions in the cooldown

The cooldown must tolerate a pause of 3 s, so it sets the longest waits. These are single runs of `dimora-sim attack --file` with 13 nodes, of which 4 are hostile, at 100 requests/s.

| strategy | longest wait |
|---|---|
| one primary orders nothing | 3.7 s |
| the same, while all four fill their lanes | 4.1 s |
| the same, after hostile entry nodes have dropped the request | 4.5 s |
| the same, and they fill their lanes, hide their acks and starve nodes | 4.8 s |
| four primaries in a row order nothing | 5.5 s |
| the same, and they propose to one node just in time and resign | 5.7 s |
| the same without proposals, and they hide their acks and starve nodes | 5.7 s |
| four in a row order nothing, while they fill their lanes | 5.9 s |
| four in a row order nothing, after hostile entry nodes have dropped the request | 6.1 s |
| the same, and they fill their lanes, hide their acks and votes, starve nodes and overstate their heights | **6.5 s** |

No node can time a request before a correct node has it. So a hostile entry node adds the client's time to reach f+1 nodes, up to 0.8 s with the default `resend_delay`, and a handshake for a bank that has no standby connections.

These are the longest known waits, and no bound. The simulator's `split_holders` and `unshared_proposals` run further strategies, of which none adds to them: certificates that only f+1 nodes know or that are padded, blocks that no correct node holds whole (1.6 s), and proposals that only one node gets.

### What a primary can do unnoticed

Each strategy's strength is bisected over trials of 30 s, with three colluders that lead backups and never complain. All figures are milliseconds; the median wait without an attack is about 184.

| strategy | strength | median wait | longest wait | strength in cooldown | median wait | longest wait |
|---|---|---|---|---|---|---|
| delay everything | 275 | 460 | 482 | 1050 | 1231 | 1263 |
| delay everything, starve all but one witness | 275 | 553 | 928 | 925 | 1255 | 1404 |
| stall once a minute | 1250 | 183 | 1375 | 3375 | 177 | 3500 |
| stall every 5 s | 525 | 184 | 722 | 1800 | 181 | 1995 |
| delay one bank | 275 | 183 | 472 | 1050 | 177 | 1239 |
| delay one quiet bank | 275 | 183 | 468 | 1050 | 177 | 1237 |

So a primary can add 275 ms for ever, or stop for 1.3 s once a minute. In the cooldown it can add 1.1 s or stop for 3.4 s, so a single hostile primary can then make a bank wait 3.7 s. The search covers these six strategies and not their combinations.

## Results on real processes

`scenarios/watchdog/` has one file per row: `replace-*`, `keep-*` and `cooldown-*`.

```sh
cargo build --release -p dimora-testbed
scenarios/watchdog/summarize scenarios/watchdog/replace-*.toml
```

These are single runs with all 13 nodes and the banks on one 32-core AMD EPYC host, at each file's own load. That is 40,000 signed requests/s of one transfer each in most files. They are from commit `962931f`.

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

The last row misses its stall limit of 0.5 s, because each successor's first block holds a backlog of 140,000 requests. At this load a batch holds many banks, so one that is held once may be named after the batch's other payers.

No `keep-*` file caused a replacement on that host. `keep-night` ran on 8 cores, on commit `06d65c4`. There, on an earlier commit, `keep-pause-1s` **replaced the master in one of two runs**, with the load generator 275 ms late. Performance has the figures of `keep-one-hour`.

| file | longest wait |
|---|---|
| bursts, overload, read flood, clock steps, distant master, starved witnesses | under 0.6 s |
| slow followers; framing with a bad link; slow disks; a bulk file | 1.0; 0.8; 2.8; 2.4 s |
| framing with a slow node, which then completes every quorum | 15 s; up to **27 s** in four runs of earlier commits |
| `keep-censoring-entry` | 0.8 s; **2.1 s** in a run that lost a sixth of the host to other tenants |

`cooldown-pause-3s` had the one permitted replacement on 16 cores, and **eight** when all nodes and banks shared 8 cores. The cooldown tolerates 3.3 s, so a primary has only 0.3 s to resume from that pause.

Give each node dedicated cores. On hosts at a load average of 30 to 170, and under an overload that saturates the host, correct masters did lag and were replaced.

### Full lanes

Hostile lanes may use the capacity that the banks leave, up to 131,072 operations or 32 MiB per second each, and all of that is stored. While work queues, the limit falls at once in proportion to the delay, and by up to half every 0.5 s. It leaves each hostile lane 16,384 operations/s, or as much as the busiest correct lane, so a node needs room for that beside the banks' load. It does not cover bytes that a peer sends and nobody acks.

These are the longest waits on a busy shared host. The longest of all are those of banks whose entry node is hostile, since a client leaves it more slowly while receipts take over 0.5 s.

| cluster | requests/s | `b6509b0` | now |
|---|---|---|---|
| 4 nodes on one core, one of them hostile | 1,500 | 4.0 to 8.6 s | 3.4 to 5.2 s |
| `keep-full-lanes` on 8 cores, whose limit is 4.2 s | 4,000 | **4.5 s** | **4.9 and 5.9 s** |
| the same | 2,000 | | 3.5 s |

## Cost

`cargo run --release -p dimora-watchdog --example cost` feeds one watchdog ten minutes of the reference load. These are two runs on commit `c7a9055`. It times the wall clock, so a saturated host shows up to 1.1%.

| case | share of a core | peak heap |
|---|---|---|
| all instances run | 0.16 to 0.20% | 0.2 MiB |
| a backup stops for good | 0.19 to 0.22% | 1.3 MiB |
| the master stops for good | 0.21 to 0.23% | 5.5 MiB |
