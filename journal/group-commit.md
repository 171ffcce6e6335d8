# Pacing the group commit: latency against CPU

## Problem

The first run of the reference scenario on an idle 32-core host gave p50 290 to 320 ms on a floor of
about 165 ms, with 20 cores in the nodes and a false replacement under the overload. A transfer passes
five group commits (batch, ack, proposal, prepare, commit) and a sixth for its block. Each costs
every node one statement to 12 peers, two syncs and 12 signature checks, whatever the load.

All figures below are single runs of 10 to 20 s at 40,000 requests/s. The host is a virtual machine
whose 32 processors lose half their speed when all are busy: a batched signature check costs 10.5 µs
alone and 22 µs in these runs. Other tenants moved p50 by up to 100 ms between runs, so only rows in
one block are comparable.

## What was tried

| change | p50 | p99 | node cores |
|---|---|---|---|
| f+1 verifiers, cached keys, batched statement checks; a commit every 4 ms | 271 | 376 | 16.2 |
| the same on tmpfs | 218 | 242 | 16.0 |
| the same on disk, every interval doubled | 239 | 294 | 14.4 |
| | | | |
| network threads wake at once (host starved) | 342 | 542 | 15.5 |
| at most every 0.5 ms | 290 | 421 | 15.0 |
| at most every 1 ms | 260 | 360 | 16.1 |
| and a commit every 6 ms | 242 | 318 | 14.9 |
| and the allocator never returns memory | 238 | 302 | 14.5 |
| | | | |
| 3 ms from the *end* of a commit; small batches share the statement's write; thin LTO | 241 | 327 | 13.9 |
| 2 ms, wake-ups every 0.5 ms | 234 | 358 | 14.7 |
| 5 ms | 240 | 323 | 12.2 |
| 5 ms, a proposal every 20 ms | 248 | 328 | 10.8 |
| 3 ms on tmpfs | 222 | 246 | 13.1 |
| 3 ms on disk at 2,000/s | 218 | 276 | 6.3 |
| | | | |
| journal compressed and overwritten in place, 3 ms (20 s run) | 240 | 303 | 13.7 |
| 2 ms, wake-ups every 0.5 ms | 224 | 256 | 15.0 |
| 5 ms | 238 | 274 | 11.1 |
| 3 ms at 2,000/s | 213 | 232 | 5.9 |

Several changes share a row because each experiment took minutes on the one quiet host. Their separate
gains are known only from profiles: statement and batch signatures on the core thread fell from about
6,500 single checks per second to about 2,000 batched ones.

## Findings

- **A shorter interval can be slower.** On disk, 4 ms gave a higher p50 than 8 ms, because the syncs
  queued. Counting the interval from the end of the previous commit adapts to that with no estimator.
- **The tail was the journal, not the load.** At 2,000/s p99 was still 58 ms above p50, and the host
  wrote 116 MB/s, nearly all of it lock certificates. Every 3 s each node freed a 16 MiB file. With
  LZ4 and two files that are overwritten in turn, the gap is 19 ms and the writes are 65 MB/s.
- **Wrong guess: the syncs themselves.** 26 writers that append 32 KB every 5 ms see p50 0.8 ms, against
  0.4 ms when overwriting. The 2 to 5 ms in real runs is mostly the wait for a processor.
- Overwriting in place made `verify ledger` report damage in a running node's journal, since a later
  commit can appear behind an incomplete one. It now reads the incomplete one again.
- All nodes execute the same blocks, so all flushed their indexes in the same instant. Each now has its
  own period. This was not measured alone.
- Keeping freed memory gained little and cost 80 MiB per node. It was not adopted.

## Choice

3 ms, with wake-ups every 0.5 ms. The tail ranks above CPU, and 2 ms leaves a shared host no slack.
`Config::commit_interval` at 5 ms with wake-ups every 1 ms saves about 3 cores and costs about 10 ms.

## The master's steps skip the interval

The choice above was replaced. A proposal, a prepare, a commit and a block occur once per 10 ms, so they
can start a group commit at once for at most 400 a second, and the acks ride along or wait 5 ms. A block
alone is written without a statement.

| | reference p50 | loopback p50 | group commits/s | node cores |
|---|---|---|---|---|
| every step waits 5 ms (`master_commit_interval`), blocks do not | 227 ms | | 176 | 13.8 |
| the master's steps do not wait | 211 to 224 ms | 44 to 49 ms | 235 to 260 | 14.3 to 15.0 |
| before, every step waits 3 ms | | 75 ms | 122 | |

The first comparison showed no gain at all. The old binary had used 11.0 cores for 222 ms ten minutes
earlier, and used 14.7 for 242 ms half an hour later. Only adjacent runs compare on this host.

A trace gives what each step adds to its network floor, as medians:

| step | ms | of which |
|---|---|---|
| wait for a batch, and its sync | 4.4 | half of 5.6 ms between batches; sync 1.6 |
| ack | 6.9 | |
| proposal | 10.2 | half of the 10 ms between proposals |
| prepare, commit, block | 5.0, 4.9, 4.8 | link shaping, jitter and wake-ups 2.2; sync 1.6; the commit in flight |
| execution, replies | 1.7, 2.2 | |

So 175 ms is out of reach with certified cuts: the floor with the banks' links is 156 to 166 ms, and nine
hops of shaping and six syncs add 30 ms before any pacing.

| tried for loopback | p50 / p99 | node cores | verdict |
|---|---|---|---|
| defaults | 49 / 74 ms | 14.0 | |
| all intervals cut to between a fifth and a half | 47 / 70 ms | 18.2 | the syncs queue instead |
| defaults on tmpfs | 38 / 46 ms | 14.7 | |
| halved intervals on tmpfs | 24 / 31 ms | 18.8 | even a free disk misses 25 ms |

Thirteen writers in a test program took 1.2 to 1.3 ms to sync an appended and an overwritten file, 0.9 to
1.0 ms if both were overwritten, and 0.6 ms for one file. Filling the log with zeros in advance would thus
gain 2 ms per transfer for twice the writes, and was not built.

## The backups' share

With backups that propose every 10 ms, every 25 ms and almost never, two runs each, the nodes used 14.7
and 14.6, 14.3 and 14.3, and 14.5 and 13.9 cores. So four backups cost about 3%, and a slower pace for them
was not kept: it gains 2% and makes the benchmark coarser.

## Huge pages

The first second of a run had a p99 of 300 to 410 ms, with up to 2.8 cores clearing pages in the verifier
threads. The allocator asked for transparent huge pages, and this virtual machine takes free memory back, so
each was 512 faults on the host. Without them the first second is like the others (231 to 237 ms), and a node
has 110 MiB instead of 210. Execution at 700,000 transfers/s cost 8.7 cores against 8.6.
