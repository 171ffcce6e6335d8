# Group commits that paused every node

**Problem.** On 13 machines at 450,000 transfers/s a group commit took 3 to 8 ms on average, but 85 to 250 ms every 1.9 s, on all nodes at nearly the same moment. No quorum can hide that.
At 750,000/s, once that was fixed, commits of 50 to 366 ms began after 8 s.

## The start of a segment

The first guess was checkpoints and merges. But their periods differ by node, and 1.9 s was the time in which a segment filled. A new segment starts with a copy of the pending batches, which were 13 MB, and one group commit encoded, wrote and synced them.

| option | verdict |
|---|---|
| larger segments | a rarer pause of the same length, and a longer restart |
| no copy, until a block includes the batch | recovery, compaction and pruning would each need two segments |
| copy only the new batches, and wait until blocks have the old ones | nothing is written in vain, but a stalled lane's batches would come out of their order |
| **copy in steps, oldest first, under the temporary name** | no format changes. The start record is rewritten in place before the file is published |

A batch that a block takes during the copy has been copied in vain. With steps of 1 MiB plus what had arrived, a node wrote 305 bytes per transfer instead of 260, since slow commits prolong the copy. A step now takes four times what has arrived,
which bounds that waste by a third of the pending batches (computed).

A checkpoint also synced 17 MB of id pages at once, and now syncs every 4 MiB, as a run does. That was not measured by itself.

## New pages of the cache

In the later slow commits the `commit` thread was on a core for 50 to 80% of the time, in the kernel's clearing of new pages. These virtual machines return free memory to their host, so each such page is a fault there.
On one host the same function took 3 ns per transfer in one run and 145 in the next. A wrong guess: filling the page cache first did not cure it.

| option | verdict |
|---|---|
| drop the synced pages at once | the id log and the runs take the freed pages, and the log gets new ones again |
| overwrite pruned segments | only a pruning node has any |
| `O_DIRECT` with padding | the file's size would no longer be the end of the last commit |
| **`O_DIRECT` for the whole blocks of a commit of at least 128 KiB** | the same file, and two new pages per commit |

Above about 25 MB/s, statements and a peer's catch-up now read the newest second of the log from the device too, as they did the rest. A smaller commit, or a file system without `O_DIRECT`, uses the cache as before.

With 4 nodes on one host at 800,000 transfers/s in requests of 20, where new pages were cheap, it cost nothing that shows: a p50 of 210 and 186 ms against 206 and 214, in alternating runs.

On 13 machines the next build held 750,000/s for 45 s with a p99 of 958 ms, in one run. It also had other changes.
