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
