# Reservations at 100,000 per second

## The problem

`scenarios/performance/two-phase.toml` reserves 100,000 transfers/s, of which one payee decides 83%. On an idle 32-core host, runs of 6 s rejected 6.5 to 8.2% as `too_many_pending`, with `execute` at 90 to 96% and a p99 of 15 to 17 s. Each checkpoint encoded all pending transfers on that thread.

## Three causes

**The limit of 16,384 per payer.** The largest payer sends 22,000/s, so a decision had to follow within 0.7 s.

| option | fault |
|---|---|
| 262,144 per payer | four banks fill the shared million, and leave all others 436. It took 64 banks before |
| a threshold that falls with the free space of the one pool | six banks do the same |
| **a second pool for what exceeds 16,384, of which a payer may hold less than is free** | the bound on all rises from 2.1 to 3.1 million |

With the third, no bank gets less than under rule version 3, whatever the others do. One bank holds at most 540,672, which is 24 s of the largest payer's load.

**Execution.** Times are per reservation with its acceptance, each a request of its own, from the storage benchmark with `--resolution-delay 15` on a busy host. They are those of the serial stage.

| change | µs |
|---|---|
| hashes on the sealing thread; a pending transfer held as its encoding | 7.0 to 7.3 |
| a hash table for the keys, and each payer's next expiry as a lower bound that is raised only when time reaches it | 4.6 to 5.7 |
| the end of a reservation reads no record (below) | 3.9 to 4.9 |

Each read of a recent record decoded a page of 95 records. A search that walks the page without decoding it now serves resends too, but in a cluster the read still took a sixth of the thread's time. The end of a reservation needs only the record's tag and retention, so under rule version 4 the pending transfer holds those 17 bytes. A cache beside the state would have been empty after each restart, and a stale entry would have made a node diverge.

That also closes a hole that the higher limit had widened. An expiry is not prepared, so each one read the id index on the serial thread, and one bank could let 540,000 cold ones expire. Guards and markers still need such reads, so each counts as eight expiries against a block's 2,048.

**The payee's rate limit.** With both fixed, nothing was rejected and `execute` was at 49 to 54%, but the p99 was still 16 s. A decision counted as a read, at 5,000 per second and entry node. It counts as a write now. The wrong guess was that the executor's backlog had caused that wait.

After that change the scenario passed at 20,000/s on four shared cores, which is all that they carry.

## Memory and checkpoints

A million open reservations with references of 32 bytes raised the storage benchmark's peak from 129 to 396 MiB. Capturing their snapshot takes `execute` 0.3 ms, where encoding it takes 125 ms. Their list is in chunks of 256 that a snapshot shares, and the snapshot is streamed to its file. Two buffers of its size would have added 180 MiB (computed).

A checkpoint still writes every reservation, twice. So each 200,000 of them lengthen its interval by 400,000 operations, which keeps it below 100 bytes per operation (computed). A start with a million took 4 s on a busy host.

## What stands in the way

A two-phase transfer takes 650 bytes of disk, against 180 for a single immediate one. The two entries that end it are stored whole, 220 bytes, because their block does not hold the transfer. A pointer to the reservation's block would break when that block is pruned first.

## Memory while reservations come and go

The figure above is of reservations that stay open. With a million open while each is accepted 200 blocks later, the storage benchmark peaked at 1,168 MiB, against 450 with 75,000 open.
The checkpoint's interval is then six times as long, and the history's whole entries and the outcomes waited for it. Both are now written once per base interval, which lowered the peak to 903 MiB (one run each).
The rest was not traced. The unwritten pages of the id log, and the chunks that a snapshot keeps while the list changes, still grow with the interval.

## What the rest was

A heap profile found 245 MB in the reservations themselves: 129 in their encodings, 44 in the hash tree, 39 in the expiries, and 34 in the index and the list. The figures are the storage benchmark's peak in MiB with 5 million
transfers and `--resolution-delay 200`, one run each, and each row includes the ones above it unless it is discarded.

| change | peak | bytes written per transfer |
|---|---|---|
| before | 889 | 791 |
| the id logs' pages are written with the history, between checkpoints | 692 | 807 |
| discarded: four such writes per base interval | 682 | 1,122 |
| a merge reads at most 2 MiB of a run at once | 685 | 801 |
| **two such writes per base interval** | 582 | 894 |
| discarded: four, with the smaller reads | 591 | 1,106 |

The last two changes gain nothing alone, because they remove two peaks of the same height. A merge read 128 buckets of each of its eight inputs, which are 15 MB of these chunks. The wrong guess was that the history's memtable alone was the peak.

In three alternating runs, a million open reservations took **406, 445 and 415 MiB** more than immediate transfers, against 694, 713 and 729 before. That misses the 400. It includes 29 MiB for the benchmark's own list of them.
Against the same two-phase load with 5,000 open it is 235 to 265 MiB. Execution took 7.3 to 10.0 µs against 7.3 to 8.1 on a busy host, and the background threads 1.8 against 1.6.

**Left.** The id index's two memtables have 32 MiB each, since they last a whole interval. The allocator keeps 40 to 120 MiB that are free. A start with a million reservations peaked at about 680 MiB.
