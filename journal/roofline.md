# What stands between the figures and their targets

The machine and the method are those of [pace.md](pace.md), which covers the cost at a low load.

## One request

Nodes logged each step of one request in 256. Medians in ms, for requests that enter in the master's region, at 40,000/s:

| step | floor | frame clock, fixed intervals | now | now, over TCP |
|---|---|---|---|---|
| signature check | 0 | 4.4 | 4.1 | 3.6 |
| wait for a batch | 0 | 3.3 | 4.9 | 4.8 |
| batch, acks, wait for a proposal | 60 | 87.5 | 86.5 | 84.6 |
| the proposal's sync and its way to the entry node | 1 | 7.9 | 5.5 | 4.7 |
| prepares | 60 | 73.1 | 67.5 | 65.5 |
| commits | about 20 | 26.6 | 23.1 | 21.9 |
| the block's sync | 0 | 2.1 | 1.8 | 1.4 |
| execution | 0 | 2.8 | 2.9 | 2.6 |
| replies | about 20 | 26.5 | 25.3 | 25.2 |
| in the node, all regions | | 232 | 215 | 206 |
| at the bank | | 246 | 230 | 220 |

The first column of figures comes from a run with a p99 of 327 ms, and the second had a higher window floor. The 14 ms at the edges are 6 of the bank's round trip and 1 of its jitter. The
other 7 lie in the relay, the client and the thread that serves the banks, which wakes once per millisecond. They were not split further.

**p50 195 ms is missed.** The network takes 159 ms, the edges 7 more, six syncs 10, the two intervals 17, and the signature check and execution 7. That is 200 ms before any wake-up,
relay or QUIC pacing. 96ac404 is 12 ms faster: about 8 are QUIC, on this testbed's relay, and 2 the longer intervals.

## Cores at 40,000/s

| threads | 96ac404 | now | cause |
|---|---|---|---|
| core and links | 5.1 | 7.4 | QUIC; over TCP they take 5.1 |
| signature checks | 3.9 | 4.0 | 200,000 checks/s at 20 µs, without AVX-512 |
| banks | 1.3 | 2.5 | every node keeps an index of all lanes' requests, with four hash table operations each |
| executor | 1.0 | 1.5 | rule version 2 hashes each account's entries |
| disk | 1.8 | 1.5 | fewer group commits |

**A wrong guess.** 20 µs per check against 5 in a benchmark looked like a bad build or page faults. Overflow checks and one codegen unit changed nothing, and the kernel had only 5% of the
thread's time. The two machines had different processors. On the one with AVX-512, a batch costs 18.6 µs per signature at 4, 10.1 at 8 and 5.3 at 64, against 17.0 singly, so
rounds under 7 are now checked singly. That gain was not measured in a cluster. A first check with aws-lc changed nothing: 5.57 cores against 5.60.

## Slow syncs

2,000/s with every sync 120 ms slower, one run each. Without the delay p50 is 230 ms, and the target adds 750.

| prototype | p50 | p99 |
|---|---|---|
| none | 1,460 | 5,607 |
| a block is executed while its sync runs | 1,353 | 7,316 |
| all nodes start their group commits together, every 180 ms of the wall clock | 1,160 | 1,291 |
| both | 1,036 | 1,167 |

A transfer passes six syncs, and before each it waits for the one in flight: half a sync at one node, and 0.7 at the ninth of 13. That is the ten that were measured. The long tails
came from the admission baseline, which has changed since.

Neither prototype was kept. The first needs checkpoints and replies to wait for the log and for the node's own commit vote, or P1 breaks, and gains 2 ms on a sound disk. The second needs
all nodes to agree on a period and a clock, and helps only if a quorum of disks is slow alike.

## Capacity

| load | limit | evidence |
|---|---|---|
| one per request, one host | all processors | at 90,000/s the nodes take 21.5 cores and the banks 5. Of the nodes', 6.8 are signatures, 7.2 the core and the links, 3.1 the banks and 2.7 the executor |
| 100 per request | the executor's thread | at 630,000/s it is 74% busy, at 1.2 µs per transfer, and the core thread 53%, which decodes and hashes every request |

1,400,000/s needs 0.7 µs per transfer on both threads. The executor takes 0.52 µs on an idle core, so it would need the entries' hashes on other threads, and decoding would have to leave the core thread.
Neither was built. One transfer per request costs the executor and the banks' thread about 2.4 µs each, so both are full near 400,000/s.

At 112,500/s offered, the host saved 94,000/s, and 101,000/s when substitute verifiers waited 400 ms instead of 75: on a full host they raised the checks per request from 5.0 to 5.5, and up to 9 under
other tenants' load. The timeout stays, since it bounds what a hostile verifier costs. A node with eight processors now has four verifier threads, since one in the master's region checks 8 of 13 lanes. That gain was not measured.

On 13 machines with 4 cores, one run each gave 248 / 318 ms and 15.4 cores for the reference, 242 / 284 ms, 6.3 cores and 27 Mbit/s at 2,500/s, and 1,466 / 1,845 ms with slow syncs.
The run before the pace had 244 / 289 ms and 11.8 cores, on other machines, so the two do not compare. The first passing commit, 8f42152, had 231 / 253 ms and 13.7 cores on the
single host, and 252 / 313 ms in a disturbed run.

With 24,000 banks the load generators took 7.4 cores instead of 3.3, and the nodes' handshakes 1.5, so the host was full and p99 was 3.2 s. With 31 nodes at 10,000/s all processors were
busy, and no report came within 85 s: every node receives from every other, so the fixed cost is six times that of 13. Both need separate machines. Neither was tried again.

## Packaging

`cargo package` drops the workspace's profile, and `cargo install --git` ignores `.cargo/config.toml`. The profile now also lies in the package's own `.cargo/config.toml`, which
`cargo install --path` reads, and a release build without it does not compile. Making `dimora` the root package would also serve a registry, and was left until there is one.

The banks' signatures get AVX-512 at run time in every build. Only curve25519-dalek, which checks the nodes' signatures, needs a compiler flag for it, and no manifest can carry one.
By [signature-cost.md](signature-cost.md) the flag saves a quarter of those checks, which are about 0.4 cores in all. The flag was removed, so that every build is the one that is measured.
