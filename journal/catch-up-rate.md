# The rate of a catch-up

**Problem.** A node that was away must gain on a ledger of 150,000 transfers/s. At most 8 ranges of 32 blocks or 2 MiB were in flight,
and each peer served 64 MiB/s. I expected those limits to bind. They hardly did.

**Roofline.** A transfer with its own signature is about 190 bytes between nodes.

| limit | transfers/s |
|---|---|
| a link of 2 Gbit/s, less the live batches at 150,000/s | 1,170,000 |
| 16 MiB in flight, per 80 ms of round trip, 25 ms of tick and about 25 ms of reading | 680,000 |
| 36 MiB, the same | 1,500,000 |
| the executor, at the 1.4 to 2.0 µs that it took in these runs | 500,000 to 700,000 |

**Measurement.** 4 nodes on one 32-core host, round trips of 40 to 80 ms, 2 Gbit/s, 150,000 presigned transfers/s of one per request. One node is
down for 20 s. Three alternating runs; the generator's lateness was at most 1.4 ms at p99.

| | from the process's start until it is up to date | longest wait of a bank |
|---|---|---|
| before | 9.3, 10.3, 10.6 s | 642, 642, 792 ms |
| after | 9.2, 9.3, 10.2 s | 577, 611, 627 ms |

The difference is within the noise. About 3.5 s of each is the start, which executes the log's tail again. In the other 6 s the node takes 4.4 million
transfers, 700,000/s, and its executor is busy throughout. **The executor is what stands in the way.** The changes below remove the next limit, which a
faster executor would meet at once.

| change | reason |
|---|---|
| The ranges in flight hold what the node delivered in the last 0.5 s, up to 36 MiB | A fixed larger window would queue for seconds on a slow link. This one grows only while round trips are the limit |
| Up to 512 blocks in flight | Small blocks are then limited by their signature checks, at about 3,000 per second on 13 nodes (computed) |
| The first ranges have 8 blocks | Without a delivered block the mean size was 0, so a start requested 256 blocks: 150 MB at this load, of which the lanes hold less |
| Ranges start at 16 MiB behind, if that is under 64 blocks | Peers keep 32 MiB in memory, which is 19 blocks at 450,000/s. A gap between the two was filled only by timeouts (by reading) |
| A peer serves 100 MiB/s, from a token bucket | Two correct peers nearly fill the link. It is still below an uplink of 1 Gbit/s. The old pacing lost each timer's lateness |
| A node refuses banks until it first needs no range | It votes from 1,024 blocks behind, and took requests whose receipts waited for those blocks until the bank resent them. That is the plateau of 640 ms in the runs before |

**Tried and removed.** Ranges are sized by past blocks, so a rise of the load makes them too large, and the lanes evict their ends. I dropped all later
ranges after a timeout, to save a timeout for each. A simulated rise by a factor of 100 took 2.20 s with that, and 2.17 s without.

**Under loss.** `loss/catch-up.toml` had longest waits of 875 and 893 ms on four busy cores. The 25 to 43 s of the earlier release came from CUBIC (`lossy-links.md`).

## A minute away

`join/away-one-minute.toml`, one run on 32 cores, with the four nodes on one disk and 20 ms blocks. The generator's lateness was 7.7 ms at p99.

| measure | result | target |
|---|---|---|
| votes after | 14 s | |
| up to date after | 22.3 s: 12.3 million transfers, 550,000/s | 60 s |
| longest wait of a bank | **6.0 s**, during the catch-up; 0.46 s before it | 2 s |
| the node's peak memory | 2,080 MiB | |

**The wait misses the target, and its cause is not traced.** It grew for 10 s while the node was still `catching_up`, so it lay with the three nodes that served. The host
withheld 210 s of processor time during that run, and the returning node wrote over 100 MB/s to their disk. With links of 400 Mbit/s that the catch-up filled, 30,000 transfers/s
and the data in memory, the longest wait was 325 ms, as before the return. So the links are not the cause. The next run should keep the data in memory, or use separate machines.

A node still votes from 1,024 blocks behind, which is 20 s at this pace. It counts towards the margin in `status` then, although it acks nothing until it has executed them.

## A second run

With the same catch-up and the four nodes on one disk, shortened to 100 s, the longest wait was 498 ms, and the generator's lateness 1.4 ms at p99. The host withheld 47 s of processor time instead of 210.
So the 6.0 s did not recur, and their cause remains unknown. `time-ordered-ids.md` shows that this kind of disk slows down after sustained writes. A returning node no longer votes from 1,024 blocks behind (`bugs/votes-while-behind.md`).

## When the live batches take half of the link

At 675,000 transfers/s the live batches take 128 of a link's 240 usable MB/s, and 1 GiB of log lasts 8 s. A node that was down for 3 s gained a third of the ledger's block rate, and needed a snapshot.

| limit | value |
|---|---|
| link, if it carries each batch once | gains 112 MB/s, so the 600 MB of 3 s down and a start of 1.7 s take 5.4 s: **7.1 s** from the start |
| link, if the live batches are discarded | 112 MB/s of blocks against 128: never |
| executor | gains its rate less the load: 14 s at 900,000/s, and never below 675,000/s |
| `catch_up_mib_per_s` | 12 peers could serve 1,250 MB/s. Four returning nodes share 940 MB/s of nine peers, which is just their links |
| a server's uplink, with four such nodes and even lanes | 114 MB/s of live batches to 8 peers, and 105 of blocks |
| retained log | the lag is greatest when the fetches begin: 4.7 s of the 8 s here, and 6.5 s with the 3.5 s that a start takes for small transfers |

**Trace.** `join/away-three-seconds.toml` has those bytes on four nodes. At 120,000 of its transfers/s (147 MB/s), the returning node received 190 to 240 MB/s, and gained 0 to 32 blocks per second against the ledger's 45,
mostly in steps of exactly 32. I had expected the discarded live batches to be the cause. They were one of four.

| cause | change |
|---|---|
| A timeout asked an idle peer for 32 blocks, 100 MB here, highest first. That took seconds, so the next timeouts put the same copy on every link | a retry has the length of one range. It grows fourfold per timeout only while the next block has no proof. The first ranges have 2 blocks instead of 8 |
| Up to 192 blocks behind, repair fetched every discarded batch from the peers' memory, with all below it. They keep only 32 MiB, which is 10 blocks | "recent" counts bytes too, and a declined lane is left to the ranges |
| The live batches were discarded once a lane held two budgets | the node sends such a lane's owner `DeclineBatches`, and the owner leaves it out |
| All ranges in flight had to fit into one lane, so each had one block: about 120 MB/s at these round trips (computed) | only the busiest lane's part must fit |

A node also keeps released segments for a lagging peer: up to three times its local log, at most 4 GiB, and not on a nearly full disk. It does not ask for progress. A hostile peer could feign that, so only the bound protects the disk,
and a peer that fetches a snapshot makes none. So one hostile or stuck peer costs every pruning node that much space.

**What failed.** At first a lane was declined only while it was full. The node then received 215 MB/s and delivered 160. By reading, the stream resumed whenever a block made room, and a range's filter, which has one interval per lane, fetched the short
runs between the gaps again. A lane now stays declined until the ranges reach the peers' last block. A trace then showed 240 MB/s of blocks with no duplicate, eviction or timeout. The other changes were not measured one by one.
Resuming at a fixed lag was rejected: on a long link the ranges alone never get that close.

The declined lanes were at first a list in the announcement. Its 4 bytes of length failed `load_beyond_the_links_is_shed`, in which no node catches up, so they became a message that a healthy node never sends.
That test's cluster has two regimes, whatever this change does. Seeds 1 to 8 settle 222, 227, 136, 136, 220, 222, 30 and 213 requests/s without those bytes, and 140, 130, 133, 137, 214, 140, 22 and 217 with them. The test runs seed 1 against a limit of 150.

**Simulated** (`busy_links.rs`: 6 MB/s on a link of 12, so the limit is about the length of the fault).

| fault | up to date after: before | after | bytes received per byte of blocks: before | after |
|---|---|---|---|---|
| one node of 4 is down for 5 s | 156 blocks behind after 10 s | 6.1 s | 1.31 | 1.07 |
| two of 7 | 166 blocks behind after 10 s | 8.6 s | 1.24 | 1.13 |
| an executor stalls for 8 s | 9.5 s | 6.1 s | 1.78 | 1.04 |

**Real processes**, three alternating runs of both scenarios side by side on one 32-core host, with 10 to 20 transfers per request. The load ends 20 s after the node's start.

| scenario | up to date after: before | after | snapshots: before | after |
|---|---|---|---|---|
| `away-three-seconds` | 45.6, 29.1, 28.5 s | 25.7, 11.5, 11.5 s | 3 of 3 runs | none |
| `site-away-three-seconds`, the later node | 21.9, 31.5, 36.7 s | 17.6, 11.0, 10.8 s | 1 of 3 runs | none |

Together they overloaded that host before the fault, in both builds: 82,000 to 97,000 of the 105,000 transfers/s settled after the change, and the generators were 70 to 140 ms late at p99. So these runs say nothing about the banks' waits.
The returning node's peak memory in the first scenario fell from 979 to 1,080 MiB to 889 to 943.

Single runs on 16 cores of a shared host:

| fault | result | generators' lateness at p99 |
|---|---|---|
| `away-three-seconds` | passes: up to date after 10.9 s. The p99 of a second is 0.35 s while the node is down, 0.35 to 0.38 s during its catch-up, and the longest wait 0.55 s | 15 ms |
| the same again | passes: 10.2 s, a p99 of up to 0.65 s, and a longest wait of 1.05 s | 26 ms |
| the same in a busier minute, before `DeclineBatches` was a message | 24.8 s, once the load had ended, and waits of 22 s. They began to grow while the node was down | 148 ms |
| that node runs for a tenth of the time, for 6 s | no snapshot, but it stayed 50 to 200 blocks behind until the load ended, and banks waited 5.0 s | 79 ms |
| `site-away-three-seconds` | 40 s without a snapshot, overloaded before the fault | 292 ms |
| the same with half of the links, the load and the log, as it is now shipped | passes: 8.0 and 8.6 s. The p99 of a second rises from 0.33 s to at most 0.67 s, and the longest wait is 0.87 s | 4 ms |

**What stands in the way.** In the busy run and in that of the slow node, the lanes became uneven, and a serving node sent 190 to 235 MB/s, nearly its uplink, while the waits grew. Serving does not yield to a node's own lane, and only `catch_up_mib_per_s` bounds it.
The host's load may explain those runs instead; that needs separate machines. The rest of the 10.9 s over the limit is the ranges' length, which follows the delivered blocks and so swings between 1 and 11.

**Cost.** While a peer declines its lane, a node encodes each batch once per recipient, and a small one no longer shares a write with the vote vector. A hostile peer can keep it so. Not measured.
