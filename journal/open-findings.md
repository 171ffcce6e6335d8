# Open findings after rule version 2

Each area was reviewed several times, and **the last review of every area still found something**. This entry lists what is open, worst first.
The `review-*.md` entries have the reproductions and the lesser findings. See also [the changed fault tests](changed-fault-tests.md) and [timing on a busy host](busy-host.md).

## Promises

| finding | state | entry |
|---|---|---|
| A node that recovers from a damaged disk after a clock error can resume below a sequence number that reaches its peers late. They then ignore its votes, and its lane stalls while it reports `voting` | seed 24234. Returning the peer's newest vote vector to its signer cured the seed; that is unreviewed and not merged | |
| One of two runs of 140 s at 0.1% of loss collapsed on one host, with a false replacement | not traced | `lossy-links.md` |
| In an overload, attempts take 1.4 s at p99 on separate machines and about 3 s on one host. Before the last changes, one batched run replaced a correct master, which was never traced | one run each | `overload-queues.md` |
| With four nodes down and a fifth on a third of a core, the p99 is 8 s. Beside four hostile nodes and a fifth with slow syncs, and on links of 150 Mbit/s, a bank waited 10 and 27 s | one run each, on a busy host | `slow-receivers.md` |
| Full lanes make banks wait 16 s on a host where the nodes and the banks all lack processors | reproduced; hostile lanes keep their minimum rate | `lane-share.md`, `slow-receivers.md` |
| A hostile primary that stalls for 300 ms at a time lowers the shares of correct lanes. A bank at 80,000 transfers/s waited up to 8.4 s, against 1.7 s with a fixed share | simulated on 4 nodes; not seen at 40,000/s | `review-lane-share.md` |
| Where receipts take over 350 ms, a client's window never grows after an outage, so its backlog can wait as long again as the outage lasted | traced in two seeds; a fix is untested at full load | `review-lane-share.md` |
| One node that missed a key's replacement can stall the ledger at the revocation, beside f hostile nodes that hold the key. A deceived node serves its forged blocks to peers until it halts | reproduced | `key-lease.md` |
| A hostile entry node's 0.8 s adds to a stall in the cooldown: up to 4.5 s | simulated | `backlog-cuts.md` |
| If a view change is slow although pings and syncs are short, the new-view timeout can stay at 350 ms until f+1 correct successors are replaced | reasoned; measured and fixed for disks and links | `review-hidden-lanes.md` |
| Beside one correct node with a long ping, each hostile successor lasts about four such pings: 2.3 s with round trips 500 ms longer | simulated; one fix let correct successors be framed, and was dropped | `review-hostile-master-2.md` |
| Hostile owners can commit a block of their lanes' whole budgets that no correct node holds. All banks wait while it is fetched | simulated: 1.75 s; not run on narrow links or after a stall | `review-hostile-master-3.md` |
| A restored pruning node never gets its history from before rule version 2. It answers `pruned`, and banks need f+1 other nodes. Matching it needs a peer message for history pages | not built | `../docs/storage.md` |
| With 500 million ids a node votes 43 s after its start from a snapshot, against 30 s | traced | `large-id-window.md` |
| 2f+1 nodes that are rebuilt with `--new-ledger` and a cluster file without updates start a second ledger while the others are down, until the file's founding deadline | reproduced; the guide has the repair | `review-slips-3.md`, `review-slips-4.md` |
| a node prunes without asking whether a peer keeps the blocks, so history is lost while every node that keeps it is down or behind | reproduced with one such node; the guide asks for f+1 | `review-slips-5.md` |
| `status --wait` succeeds before a moved node has its older blocks, so history is lost if all nodes that keep it move in a row and their old disks are erased | reproduced; only the guide prevents it | `review-slips-6.md` |
| `verify ledger` reports a missing block in a copied archive with stale segments, until a node has run on it | reproduced | `review-slips-6.md` |
| `no_quorum` lasted 5.12 s after a full restart | one run, not traced | `separate-machines.md` |
| On a host that other tenants starved, two reference runs each had one replacement, and those of 96ac404 none | not traced | `../docs/performance.md` |
| A request that its client refuses as overloaded on arrival has no position for its retry, so the oldest are not always served first. Seed 284 has been close to its bound of 15 s | simulated | `lane-rate.md` |
| On an overloaded host, banks waited 3.1 and 7.8 s around the catch-up of a node with an empty disk, against 0.7 s on a quiet one | not traced | `lossy-links.md` |

## Misses on separate machines

Each is the latest run of its file. `separate-machines.md` has the reports, and [the manual](../docs/separate-machines.md) the misses of `468dc68` that have not run again.

| file | commit | miss |
|---|---|---|
| `flapping-partition` | 1d5ec97 | a wait of 14.8 s against 5 |
| `banks-cut-off` | 1d5ec97 | a wait of 23.3 s against 22, 3.36% duplicates against 2, and no recovery before the load ended |
| `capacity` | 1d5ec97 | 22.1% below an empty ledger against 20, and two nodes were still behind 9 s after the load |
| `details`, at 10 Gbit/s | 1d5ec97 | p99 706 ms against 300 |
| `one-per-mille`, `one-percent`, `instant` | 1d5ec97 | p99 358, 389 and 388 ms against 300, 350 and 300. The control without loss had 397 |
| `backup-and-scrub` | beb9815 | p99 358 ms against 330, and a wait of 1.12 s against 1 |
| `empty-disk` | beb9815 | catch-up in 13 s against 10, and a vote after 20.2 s against 17. A second run, on a60fed3, passed with 8 and 15.0 s: see `lossy-links.md` |
| `reordering` | beb9815 | it passes, but one node falls behind. A saturated core thread reproduces that |
| `hostile-flood`, `hostile-equivocate`, `hostile-withhold`, `flooding-bank`, `faulty-banks` | 7215b10 | p99 of up to 850 ms against 500, and 315 against 300 in the last. `equivocate-power-loss` has no report |

## Seeds

| seeds | commit | failures |
|---|---|---|
| about 25,500 from 0 | 71b8dac | **14967** fails with `Wait`, not traced, and **24234** with `Progress`, see above |
| about 19,200 from 306600 | 0f62ee3 | **314824 and 320650** fail with `Wait`, for one request each, which is slow and not lost (`review-lane-share.md`) |
| about 9,600 from 300000 | f3307b5 | Three with `Wait`. The rate limit's change fixed 300575 and 301238 (`lane-rate.md`), and 306692 passes on 0f62ee3 |
| 200000 to 299999, in 25 ranges of 4,000 on 8 cores each | 08723bb | 14, all fixed (`simulator-findings.md`). The ranges from 204000, 232000, 252000, 284000 and 292000 were ended after 480 s; whether their machines were slow or a seed hangs is unknown |
| 0 to 4999 | c32f5fa | Two, both fixed (`simulated-trouble.md`) |

No campaign of 100,000 has run since the fetcher, flow control, the new watchdog rules and eras.
