# Time-ordered ids that cost nothing for the past

**Problem.** Two windows of the target hold 46 billion ids, whose filters would take 41 GB. Version 7 ids skipped a lookup if they were above their
payer's greatest id, but still got filters. One future-dated or random id ended that shortcut for its bank, and several entry nodes reorder ids.

## Options

Only the last was built. The others' figures are computed.

| option | verdict |
|---|---|
| hashed runs per period, with the stragglers in the shards | A bank whose ids are minutes old when they arrive would cost memory again, and an id's place would depend on its arrival |
| range partitions with a delta each | Returns and repeats write old ids again, so each sweep would touch all 2,900 partitions |
| time-sorted runs, merged by tier without limit | 4 to 7 rewrites per id. With a size limit, one straggler per run makes an old id's lookup read every newer run |
| split each flush by its own quantiles | A bank with over half of the load and random times makes every run wide |
| **time-sorted trees, split by ledger time into a period and its outliers** | Two writes per id, and nothing resident. The split decides only what is merged. A lookup searches each tree whose times include the id's |

A tree is a bulk-loaded B-tree of 4 KiB blocks with checksums. A block's keys are sorted and descend together, so reordered ids share their few leaves,
and the reads of a level are requested at once. The greatest id per payer remains, per kind and over the runs only, so that another bank's future ids
cause no read. Only times before 2109 count, or one random number in 64 would be an outlier without a filter, instead of one in 4,096.

Transfers with such ids have no guard and no marker unless the caller asks for them. A marker is indexed by the same rule. A guard is a hash, and costs what a random id does.

## Where the time goes

The storage benchmark in memory-backed files, 20 million transfers in requests of 100, on a busy host, one run each. `docs/storage.md` has the table.
The profile is of 200 million random ids, in ns per new id. The limit counts cache lines at 7 ns, which is 120 ns of latency with 16 loads in flight, and copies at 2 GB/s.

| part | random | its limit | time-ordered | thread |
|---|---|---|---|---|
| filters | 425 | 9 lines: 65 | 0 | prepare |
| hash, and the reads for false matches | about 70 | 15 | about 20 | prepare |
| memtable | 80 | 2 lines: 15 | the same code | execute |
| flush, with the pages and the history | 130 | 40 | | flush |
| merges, of which the ribbon filters are 150 | 520, with the history's | 8 rewrites of 12 bytes: 100 | | merge |
| all other threads, with the history | 690 to 805 | | 280 | |

So the index takes about 1.1 µs per random id, which is half a core at 450,000/s and 1.7 cores at 1,500,000/s, and about 0.25 µs per time-ordered id.
All bytes written per transfer, with 42 for the record and about 29 for the history, were 131 to 153 for random ids and 103 for time-ordered ones.

| change | by itself |
|---|---|
| 8 ribbon columns instead of up to 10 | 1.35 to 1.19 bytes per id after a start, with the recent filters. Read calls per transfer rose from 0.011 to 0.015 |
| filters tested run by run, on aligned blocks, and a ribbon's first half first | preparation over sealing, which cancels the host's speed: 1.85, 1.83, 1.83 to 1.69, 1.71, 1.74 |

**What stands in the way.** Two thirds of the filter time are two load instructions: a miss costs about 30 ns here even when overlapped, not 7. Half of the
filters' memory is on small pages. Fewer lines would need one cumulative Bloom filter for all recent runs, for about 30% of that time and twice their memory. Not built.

## Clusters

4 nodes on one quiet 32-core host with a virtual disk, offered 2.5 million transfers/s in requests of 100 for 14 s, one run each, before the overload fixes of admission.

| ids | empty | 500 million, cold | busiest threads with the ids |
|---|---|---|---|
| random | 1,421,809/s | 1,103,036/s | prepare 76%, execute 60% |
| time-ordered | 1,508,227/s | 692,682/s | execute 40%, prepare 14% |

The first row led to a second thread for the preparation. With it and those fixes, offered 2.2 million for 12 s:

| ids | empty | 500 million, cold | busiest threads with the ids |
|---|---|---|---|
| random | 1,898,778/s | 1,452,844/s: 77% | execute 70%, both prepare threads 88% together, merges 54% |
| time-ordered | 2,014,500 and 1,825,344/s | 769,089 and 1,089,667/s: 38 and 60% | execute 38 and 63%, prepare 13 and 22% |

**Both miss their targets of 80 and 95%, and the second is not traced.** Its processor time per transfer is near the empty ledger's, and one run kept the full rate
for 4 s before it began to stall. The guess is the one virtual disk: four nodes write about 1.7 GB/s to it, just after a preload of 29 GB that itself reached only 0.6 GB/s.
But the run with random ids did not stall so. In memory-backed files, on four shared cores at an offered 350,000/s, 500 million time-ordered ids gave 329,363/s against 353,800/s,
at the same processor time and memory. The next experiment is a control that writes 29 GB of other data before an empty ledger's run, with the time of each sync recorded.

## Tests

Ten bugs were planted one at a time, and nine failed a test at once. The tenth let an older record from a merged tree replace a prepared one, and now has its own test.
The first test of an id whose entries span two leaves could not have failed, since its newest version was always in another tree.

The model's test with threads once failed with `UncertifiedBackup(80)`. The injected failure had fallen between the last block and its certificate, so the refusal was right.
That backup was never restored, and is no longer made.

**Left.** A damaged run rebuilds the whole index of its log, which would read 2 TB at the target. Each 16-byte entry could be 10 with deltas.

## The stall after a preload

4 nodes on one quiet 32-core host, offered 2.2 million transfers/s in requests of 100 for 12 s. The figures are millions saved per second from the third second on, one per run. The generator's lateness was 3 to 10 ms at p99.

| ids | files | empty | 500 million |
|---|---|---|---|
| time-ordered | disk, right after the preload | 1.38, 1.46 | 0.71, 0.73 |
| time-ordered | disk, 45 s after the preload, cache evicted | | **2.03** |
| time-ordered | memory, right after the preload | 1.76, 2.15, 2.23 | 1.56, 1.54, 1.74 |
| random | memory, right after the preload | 2.01, 1.70 | 1.62, 1.37: 80 and 81% |

**The stall is the virtual disk's.** Right after the preload it wrote 400 MB/s, and a probe's sync took up to 300 ms. After 45 s the same ledger wrote 1,200 to 1,500 MB/s with syncs under 25 ms.
The scenarios now wait that long. The proposed control, 28 GB of zeros before an empty ledger's run, gave 1.96 million/s and pointed the wrong way.

Those runs did not show the target of 95%. The 2.03 million exceed both empty runs on the disk, but are 91 to 94% of the best two in memory. In memory the preloaded runs had 71 to 89%, with `execute` as busy as
in the empty ones, and the host withheld up to 50 s of processor time in those calls. The next section repeats them.

On separate machines one run with these ids had a higher p99 than one with random ids. The storage benchmark does not show it: in blocks of 9,000 single transfers they take 1.71 µs against 1.78, and the slowest block 42 ms against 49.

## The loss in memory did not repeat

The guess was that the host backs a virtual machine's memory only at its first use, so that a run after a preload of 27 GB pays for fresh pages, and an empty run reuses those of the last one. So 100 GB were written
and deleted first. Then `benchmarks/large_ledger.sh` ran alternately, offered 2.6 million transfers/s in requests of 100 for 10 s, with a profile of 5 s in each run. No code had changed.

| pair | empty, per s | 500 million, per s | ratio | processor time that the host withheld, s | generator's lateness, ms |
|---|---|---|---|---|---|
| 1 | 2,068,000 | 2,086,000 | 101% | 16 and 1 | 3.9, 3.9 |
| 2 | 2,137,000 | 2,348,000 | 110% | 1 and 0 | 3.8, 3.8 |
| 3 | 2,257,000 | 747,000 | **33%** | 0 and **494** | 3.9, 36 |

In the first two pairs every thread has the same share with and without the ids, `execute` 88 to 92% and `prepare` 41 to 44%. The only new thread is the scrub, with 0.4% of the host. In the last run the host took 46% of all
processors. These runs do not separate the two causes, fresh memory and other tenants.

**On a virtual disk the shipped scenario fails.** One run of `large/capacity-time-ordered`, cold and after its pause, saved 1,031,000/s of the 1,425,000 offered, with a p99 of 18.7 s and a lateness of 3.6 ms. Every transfer settled. The host withheld
only 8 s, and `execute` was busy for about half of the load. The four nodes shared that disk, but its syncs were not recorded and no empty ledger ran beside it, so the cause is not established.

## The control: it is the disk

That scenario, shortened to a pause of 25 s and a load of 20 s, alternated with an empty ledger of the same build on one virtual disk. The generator was 3.4 to 6.0 ms late.

| pair | empty, per s | 500 million ids, cold | ratio |
|---|---|---|---|
| 1 | 1,073,000 | 1,100,000 | 102% |
| 2 | 1,048,000 | 1,111,000 | 106% |
| 3 | 1,111,000 | 1,115,000 | 100% |

In all six runs the four nodes carried the offered 1,425,000/s for 10 or 11 s, and wrote about 850 MB/s. After about 9 GB the disk took only about 450 MB/s, and was busy for 90 to 100% of the time, while `execute` used about a quarter of a core per node over the whole run.
**The exhausted resource is the shared disk's sustained write rate, and the ids cost nothing that shows.** Every run, the empty ones too, had two violations, which were not printed; its rate and its p99 both miss the scenario's limits. The scenario needs a disk that sustains 850 MB/s, or one per node.
