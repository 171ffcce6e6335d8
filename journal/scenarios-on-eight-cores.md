# The watchdog's scenarios on eight shared cores

46 files of `scenarios/watchdog/` ran with 13 nodes, with every rate of 100/s or more cut to a twentieth. `--load-factor` would also cut the victim's two requests a second, so that nothing is held. The host was at a load of 100 to 200, and a median wait was 300 ms instead of 185. `keep-one-hour` and `keep-mixed-trouble` did not run.

38 passed in their last run: 20 on commit 597b334, and the others on commits between 195d15a and it. Eight of those had missed a limit earlier, mostly while other work shared the cores. These missed in their last run:

| file | figure and limit | 597b334 | b6509b0, run next |
|---|---|---|---|
| `replace-pause` | stall, 500 ms | 534 | 621 |
| `replace-cut-off` | stall, 500 ms | 683 | 725 |
| `replace-four-silent` | stall, 500 ms | 725 | 621 |
| `replace-censor-busiest-payee-peak` | stall, 500 ms | 529 | 499.5, passed |
| `replace-throttle-75` | detection, 3,000 ms | 3,023 | 3,086 |
| `replace-throttle-75-colluding` | detection, 3,000 ms | 3,229 | 2,972, passed |
| `keep-full-lanes` | wait, 4,200 ms | 4,283 | 6,101 |
| `cooldown-pause-3s` | one replacement | 4, on d1e6b7c | not run |

`replace-throttle-75-colluding` missed in three runs of three, and b6509b0 passed two of two. `replace-four-censors` took 4 to 6 s for each censor in the two runs with saturated cores, and 1.8 to 3.6 s otherwise. Both fit the excess latency, which lengthens the margins on a busy host; that was not confirmed. No run lost, doubled or reordered a transfer.

The simulator's `scenario_limits` shows the stall, the late detection and the pause, as tests that are expected to fail. The cost of the stall is traced in `bugs/stall-behind-the-backlog.md`. The other two are traced in `bugs/late-detection-on-busy-processors.md` and `bugs/slow-return-from-a-pause.md`.
