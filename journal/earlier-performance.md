# Runs of release 96ac404 and the commits before it

These stood in `docs/performance.md`. They predate QUIC, flow control and rule version 2, and ran on a host with AVX-512.

This page covers 13 nodes on one virtual machine with 32 AMD EPYC processors and one disk, which the
nodes, the banks and the link shaping share. Its speed varies with other tenants, so only alternating
runs compare. See also [separate machines](../docs/separate-machines.md), [storage](../docs/storage.md) and
[the gateway](../docs/gateway.md).

## Latency and throughput

Each cell is the range of three runs of 20 s, on commit `2b13164`. Cores are those of all nodes together.

| file, load factor | offered/s | per request | saved/s | p50, ms | p99, ms | cores | MiB per node |
|---|---|---|---|---|---|---|---|
| `reference`, 1 | 40,000 | 1 | all | 213–229 | 232–260 | 13.1–13.7 | 149–157 |
| `performance/loopback`, 1 | 40,000 | 1 | all | 44–69 | 58–97 | 12.4–13.7 | 146–155 |
| `performance/loopback-single`, 0.9 | 135,000 | 1 | 103,000–135,000 | 198–2,217 | 449–15,584 | 20.1–21.7 | 281–373 |
| `performance/loopback-batched`, 0.72 | 504,000 | 100 | 310,000–443,000 | 69–98 | 2,501–14,616 | 10.6–13.3 | 336–383 |

Other tenants took 2 to 4% of the host in two of the rounds. The third had the best latency of each row.

- **One transfer per request.** The processors are the limit. 135,000/s was sustained in that round only.
- **100 per request.** The shared disk is the limit, and 504,000/s was **not sustained**. With the data
  in memory (`--dir /dev/shm/run`), where a sync is free, it was sustained in four runs of four, with a p99 of 52 to 56 ms.

[The journal](baseline.md) compares these with earlier versions.

## One hour

Each file ran once on this host, with one transfer per request: the first alone on commit `962931f`, and the
second beside another cluster on `c7a9055`. Every transfer settled, and there was no replacement. The first
**misses its limit** of 300 ms at p99, which an earlier commit met on [separate machines](../docs/separate-machines.md#one-hour).
It was above that in 245 of its seconds. Other tenants took 1.2% of the host on average.

| file | transfers | p50, ms | p99, ms | longest, ms | peak MiB per node, first and last ten minutes |
|---|---|---|---|---|---|
| `performance/one-hour` | 143,992,641 | 216 | **310** | 893 | 246, 249 |
| `watchdog/keep-one-hour` | 2,051,231 | 220 | 315 | 659 | 87, 153 |

## Under faults

The reference load, one run each on commit `962931f`. [testbed.md](../docs/testbed.md#shipped-scenarios) has the other faults.

| file | p99, ms |
|---|---|
| `four-down`, each second after the replacement | 265–280 |
| `faults/hostile-forge` | 243 |
| `faults/hostile-withhold` | 362 |
| `faults/hostile-equivocate` | 463 |

## Overload

Banks offer twice what the host carries, and do not retry a refusal. The figures are from commit `2b13164`.

| file | offered/s | per request | runs | saved/s | p99 |
|---|---|---|---|---|---|
| `performance/overload-single` | 270,000 | 1 | 3 | **112,000–117,000**, against the file's limit of 121,500 | 12–14 s |
| `performance/overload-batched` | 1,200,000 | 100 | 6 | **264,000–478,000**, against 540,000 | 9–19 s |

These runs had no credit, and the client tried other nodes until its timeout of 10 s. [Runs with credit](flow-control.md#on-separate-machines) are on separate machines. With single
transfers the load generators themselves run 4 to 8 s late. On commit `86d61fd`, 29 to 39% of those were refused.
The ten busiest banks settled 31 to 48% of theirs, and those outside the busiest 100 over 99.9%. **Two of the six batched runs replaced a correct master**, once each. P4 permits that, but the file does not.
A saturated host [can cause it](resends-under-overload.md#twice-the-capacity). Twice the *reference* load
(`watchdog/keep-overload`) is served in full, with no replacement.

## Against Autobahn

[Autobahn](https://github.com/neilgiri/autobahn-artifact) orders 128-byte transactions. It checks no client
signature, and does not sync, encrypt, execute or reply. Its latency ends at the first node's commit.
Both ran 13 nodes on loopback, alternately, three times at the lower rate and once at the higher. Autobahn had one worker per node,
optimistic tips, its fast path and its own benchmark client. Dimora was at commit `962931f`.

| system | offered/s | committed/s | p50, ms | p99, ms | cores |
|---|---|---|---|---|---|
| Dimora, one per request | 40,000 | all | 43–44 | 61–62 | 12.4–12.9 |
| Autobahn, 20 ms batches | 40,000 | all | 23 | 76 | 5.2 |
| Dimora, 100 per request | 700,000 | 625,000 | 509 | 5,790 | 16.5 |
| Autobahn, 20 ms batches | 700,000 | all | 42 | 110 | 23.1 |

In three earlier runs with batches of 5 ms, Autobahn had a p50 of 13 to 14 ms and a p99 of 57 to 59 ms at 40,000/s.

## Roofline

| stage | unit cost on an idle core | limit |
|---|---|---|
| network, certified cuts | seven one-way hops | p50 156 to 171 ms, by the master's region (computed) |
| pacing and syncs | six group commits per transfer | p50 184 ms in the simulator, where processing is free |
| bank signatures | 10 to 17 µs in batches, on 5 nodes | 3 cores at 40,000 requests/s, and 8 at 135,000 |
| execution and indexes | 0.7 µs per transfer at 100 per request, on 13 nodes | 9 cores per million transfers/s |
| agreement | independent of the load | about 6 cores in all; the four backups are about 3% of a node |
| the shared disk | about 125 bytes per transfer, 13 times | about 600,000/s for 20 s, and 350,000/s for longer |

When all 32 processors are busy, each unit cost about doubles. The unit costs come from the examples
`signature_benchmark` in `dimora-types` and `benchmark` in `dimora-storage`. The disk took 2.2 to
2.6 GB/s for 19 GB and then 0.5 to 0.7 GB/s, from 13 writers of `dd bs=1M oflag=dsync`.
