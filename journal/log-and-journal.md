# One group commit, two files

## Problem

A transfer waits for five group commits in a row, so each extra sync costs five times its latency.
A commit holds data that lives for years (batches, blocks) and votes that are obsolete in seconds.
After a crash, a vote must never be present without the batch that it acknowledges.

## Where the votes go

| option | syncs in a row | why not |
|---|---|---|
| votes in the log | 1 | At 250 commits/s and 2,000 transfers/s, a statement per commit would add on the order of 100 bytes to every transfer, for ever. |
| one write-ahead file, copied to the log later | 1 | Every request is written twice, and 13 nodes on one disk are limited by bandwidth. |
| sync the log, then write and sync the journal | 2 | Correct by construction, but slower. |
| **write both, sync both at once** | 1 | Chosen. |

The last option can leave the journal's commit without the log's. So each commit header carries
the number of the last commit in *both* files. Recovery cuts a final journal commit that names an
absent log commit of the same number: it was never acknowledged. The same two numbers reveal a
missing or truncated file, which neither file could show alone.

Measured with one writer on an idle host, 17 KB to the log and 1.6 KB to the journal, six runs each
(`benchmark --transfer-count 60000 --transfers-per-request 1 --requests-per-block 100`, with and
without `--single-thread`):

| syncs | p50 | p99 |
|---|---|---|
| in a row | 0.60 to 0.81 ms | 0.89 to 1.21 ms |
| at once | 0.47 to 0.58 ms | 0.67 to 0.89 ms |

I expected a factor of two and got 1.3. This disk's sync is so fast that the hand-off to the second
thread shows. The gain should grow with the sync time, but I did not measure a slower disk.

Overwriting preallocated space would spare the file system's own journal. I did not build it for
the log (the journal got it later, see `group-commit.md`). It
doubles the bytes written, and it breaks reading a running node's log: a reader could see a
half-written commit followed by a valid one, which is the definition of damage below. With appends,
the file size that a reader sees first is a consistent cut, and `verify ledger` and `backup create`
need no cooperation from the node.

## Torn tail or damage

A commit is written only after the previous one is durable. So an invalid commit with a valid
commit *header* anywhere behind it had been durable, and is damage. I first planned a marker at the
end of each commit. A header is strictly better: it proves the previous commit durable even when
its own commit is torn.

Three things followed from that rule:

- Certificates need no sync, but an unsynced commit would break the rule. They wait in memory for
  the next commit that has a batch or a block.
- The search for a later header runs over bytes that banks choose. A reference that looked like a
  header would make every node report damage after a common power loss. Checksums therefore cover
  a per-file secret salt and the offset.
- After a process crash the page cache holds writes that are not durable. Recovery syncs what it
  found before it returns it; `what_recovery_returns_survives_a_power_loss` holds that.

The last commit has no successor, so a flipped bit there passes for a torn write. Only the peers
can tell, and they are asked at every start.

## Healing

The first plan was to truncate the log at the damage and fetch the rest again. That puts the
checkpoint ahead of the log, so one flipped bit would mean executing the whole history. It also
deletes valid blocks. Instead recovery leaves the damaged segment alone, starts a new one where the
executor stands, and lets the scrub fill the hole from a peer.

That made three features into one. A damaged segment, a lost segment and the history before a
snapshot are all a range of heights that ends in a known digest. The repair streams forwards from
one peer in constant memory and is accepted only if it arrives at that digest. Checking backwards
would catch a lying peer sooner, but needs the whole segment in memory.

Each segment repeats the batches that were pending when it started. That is one exception to
"written once", at most an eighth of a segment. In return no block points across files, so a restart
reads one segment, and archiving, pruning and repair each handle one file. The copy is [made in steps](large-commits.md).

## What the tests found

The crash test stops at each of over 300 disk operations, in six variants, and the bit-flip test
flips every seventh byte of every file. Neither found a fault. Two other tests did:

- A node that joined from a snapshot dropped its history index at the first checkpoint, because
  "below the first segment" was taken to mean "pruned".
- Mutating records and then *correcting* their checksums gave 327 panics in 40,000 cases, at seven
  lines, all from arithmetic on stored numbers. It matters because a snapshot may come from another
  owner.
