# Storage in detail

`docs/storage.md` has what an operator needs. This entry keeps the rare cases and their reasons, and the measurements behind its sizes.

New files and
directories are readable by their owner only. One that root creates gets the owner of the directory that holds it, if root may change owners.
A node follows its directory through a rename, and removes only files with the names below. It stays on the
mounts that it started with, so restart it after you remount its data directory or its archive.

## Files

| file | holds | written |
|---|---|---|
| `segment-<first height>.log` | batches in arrival order, blocks that point at them, block certificates | appended; sealed at 128 MiB; rewritten once if that saves an eighth |
| `journal` | the node's own votes and locks | appended; replaced at each consensus checkpoint |
| `journal.spare` | the previous journal, whose disk blocks the next one reuses | only its header is read, and any error there replaces the file; removed at a clean stop |
| `identity` | the node's number and its proof | at the first start, and after a key change |
| `current-era` | the [era](../docs/disaster-recovery.md) in which the node may run, with a second copy; absent before a resumption | by `resume install`, and at the first start in the era |
| `checkpoint` | accounts and pending transfers at one height, and the lists of both indexes' runs | replaced every 400,000 operations, and 400,000 more per 200,000 pending transfers, or every 16,384 blocks |
| `history` | each account's newest entries, and the list of history runs | with each checkpoint |
| `*.copy` | a second copy of each of those three | right after the first |
| `ids-<first page>.pages` | one generation of the id log: the record of each transfer, in the order of execution | appended at checkpoints, up to 256 MiB; removed when all its records have expired or been [copied forward](../docs/ledger.md#exactly-once) |
| `permanent-<first page>.pages` | one generation of the permanent log: the [markers of undated transfers, their guards, and pins](../docs/ledger.md#exactly-once), and the positions of each [close](../docs/reports.md#business-days) | appended at checkpoints, up to between 16 MiB and 1 GiB; never removed |
| `index-<number>.run`, `permanent-<number>.run`, `history-<number>.run` | a part of the index of the id log, of the index of the permanent log, or of the account history | once; merged in the background |
| `evidence-<view>.dat` | the evidence of one replacement | once |
| `headers-<first height>.dat` | the headers of the blocks that have no certificate in the log, so that the node can [renew their receipts](../docs/bank-guide.md#keep-the-receipt) | with each checkpoint; never taken from a backup. While one is unreadable, the file with the next number takes its new headers |
| `outcomes-<first height>.dat` | for [`ledger watch`](../docs/reports.md#the-stream-of-outcomes): 70 bytes per block, and the outcome of each request that did not simply settle | with each checkpoint, up to 1 MiB; never taken from a backup; pruned with the blocks. A read of a missing or damaged one starts the rebuild from block 1 |
| `segment-<first height>.table` | record offsets of a sealed segment | once; optional |
| `archive-list` | the archived segments that this node has written or checked | with each of them |
| `unconfirmed-heights` | the blocks whose certificate came from a repair, an archive or a restored checkpoint, and that the node has not executed. Without the file, those are all blocks in repaired or restored segments | before those certificates |
| `recovering`, `log-damage` | markers that votes, or records of the log, were lost | until the journal is next replaced |
| `log-gaps` | where snapshots have left gaps in the log | with each such gap, and when it is filled |
| `pruned` | a marker that the node has pruned, and so may refuse a read as pruned. Any other node does that only if all its peers have pruned the blocks | until the log starts at block 1 again |
| `backup-<time>.time` | nothing; its name has the time of the last backup | by `backup create`, except for a snapshot |
| `staged*`, `rebuild-*`, `*.tmp` | an unfinished backup, restore, rebuild of the history or file | removed by the next one, or by the next start |
| `snapshot-*` | a [snapshot](../docs/storage.md#joining-by-a-snapshot) that the node is fetching | renamed by the next start once it is complete; removed if the node catches up without it |
| `*.damaged` | files that recovery set aside | never read; delete them once the node has caught up |

Every file starts with the cluster id and the format version of its kind. The node refuses another
cluster or a newer version by name before it changes a file, and rebuilds a run, table, header or evidence file of another version. Every record has a CRC-32 that also covers its file and offset. The module
headers in `crates/dimora-storage/src` give the byte layouts, starting with `record.rs`.
`crates/dimora-storage/tests/fixtures/format-1` is a data directory that every later version must
open.

The permanent log has the format of the id log, and the state hash covers both. Whatever this page says of
the id log and its index, and `status` of `damaged_id_log`, holds for the permanent log too, except that
its pages never expire.

A batch of at least 16 KiB whose requests average about 768 bytes or more starts with a table of each
request's offset, length and checksum. A statement then reads only the requests that it needs, without
read-ahead, and damage elsewhere in the batch does not affect it.

Payments are stored in clear. Encrypt the volume and the backups.

## Whose directory it is

A start first reads, and a refused start changes no file. The node's key must be the current one in the
cluster file or in the directory's ledger, whichever is newer. If the state is damaged and the log, with its archive, begins
after block 1, only the cluster file and its stored updates count until the node has caught up.

| the data directory | response |
|---|---|
| is empty or absent | a new disk: the node catches up |
| names another node or cluster, is an archive, or holds only unrelated files | refused |
| was last used with a key that the cluster file does not list | refused: the key and the cluster file are outdated |
| has a checkpoint that contradicts the log's block or certificate of that height | refused: it holds files of another directory |
| has this node's signature in `identity`, or was restored on this file system | used |
| has format 1, and its journal was written by this node | used, and given an `identity`. A journal that ends at a consensus checkpoint names no writer, and counts for the first node that starts on it |
| is the directory that `backup create` wrote, or any backup of commit `b6509b0` | refused. So is a copy, if its file system or that of the backup has no birth times |
| is anything else, such as a backup that was copied into place | [restored](#restore) in place, which needs its size in free space; refused if that fails |

An archive directory names its node too, and is refused if it has none of the segments in `archive-list`.
A segment there that `archive-list` does not know is not read
until the scrub has tied it to the log's hash chain and written it anew. So an archive from another owner,
or one that was moved to another disk, is safe to use once its `identity` files are removed or its own.
`verify ledger` and `backup create` take such a segment by the same rule, only where it fills a gap. One whose blocks the
node has archived again, as after a restore, gets the suffix `.damaged`.

[Two forgeries](../docs/threat-model.md#data-that-is-installed-by-hand) cannot be told from the node's own data. Install another owner's data only with `backup restore`, and hand out backups, never your
data directory's `identity`, with which anyone could pass a directory off as yours.

## Crashes and damage

A group commit appends to the log and to the journal and syncs both at once. After a crash it is
whole, in one file only, or absent. After a failed sync of a directory every later one fails until a restart. A node sends no vote before its commit is durable, and stops if
a write or a sync fails. The next start writes the last commit of both files again, because a failed sync
leaves it in the page cache only. The disk must honour `fdatasync`. A sector counts as damaged once its reads have failed for 5 s with `EIO`, `EBADMSG` or
`EUCLEAN`, while the device reads the directory's identity, another sealed segment, and a new file unless the disk is full. If it does not,
the node stops and changes nothing. A read error in a backup fails `backup restore`.

| found | response | manual step |
|---|---|---|
| a torn last commit | it is cut | none |
| damage in the journal, or it is missing | the node keeps its log, and abstains until its forgotten votes are obsolete | none |
| a sector of the journal cannot be read | the start is refused, since the votes may be readable later | if it lasts and 2f+1 other nodes vote, rename `journal` to `journal.damaged` |
| damage in any segment, or a missing one | the node keeps its votes and every intact record. The scrub rewrites the segment with blocks from peers, checked against the hash chain. If execution needs such a block, it waits, and the node signs no reply meanwhile | none |
| one damaged copy of `identity`, `checkpoint` or `history` | it is written again from the other | none |
| a history run or an evidence file cannot be read | as for damaged history, but the file stays and no merge takes it, since the error may pass. No loss is recorded: `incomplete_history` ends once the scrub has read the run again | none |
| evidence that is missing or unreadable | its file is read again every 30 s, and is served once it is intact | none |
| a file of headers cannot be read | as for a damaged one below, but the file stays until the rebuild has ended, since the error may pass | none |
| a file is deleted or replaced under a running node | the node checks its files every second, at each checkpoint and at a clean stop. It writes an open file again from its handle, and gives a file that has taken the name the suffix `.damaged`. Writes to that file wait meanwhile. A closed segment or evidence file is repaired like a damaged one. After a crash within that second the file counts as damaged | none. Without space `status` reports `missing_file`: free some before you stop the node. Stop a node before you put a file into its directory |
| a node without block 1 cannot read `history`, and `history.copy` is unusable too | the start is refused, for the same reason | if it lasts, rename both with the suffix `.damaged` |
| a damaged id run | the node builds that index again from its log, and signs no reply meanwhile | none |
| a damaged page or header of the id log, found by the scrub | `status` reports `damaged_id_log` until a peer has [supplied the pages](../docs/storage.md#crashes-and-damage). If none has them, the rebuild below replaces them | none |
| the same, found by a start or a lookup, or both copies of the checkpoint | the node signs no reply meanwhile. With block 1 it executes its log again from there. Without it, it keeps the damaged files, reports `damaged_id_log`, takes the pages from its peers, and builds the index again. It also resumes if the files become readable, or once it has fetched every older block, as far as it has space | none, but a restore is faster than executing a large ledger. If all nodes prune, a lost checkpoint or pages that have expired on the peers cause a [snapshot](../docs/storage.md#joining-by-a-snapshot) |
| damaged history or evidence | the node refuses those pages as not ready, and banks read them from other nodes. It rebuilds both in the background by executing the log from block 1 a second time, which needs space for another id log and index and pauses without it. A node that prunes reads the older blocks from a peer for that, and stores none | none |
| a block that the node has not executed, or a damaged file of headers | the node renews no receipt of those blocks until the same rebuild has run, which the first such request starts | the same |

After a crash, damage in the log's very last commit looks like a torn write. Its votes survive in the
journal, and the node [fetches the batches again](../docs/protocol.md#recovery). Damage in the journal's last commit
loses votes: the node learns that from its peers, and abstains. A clean stop adds a final empty commit to both.

The scrub reads all segments from the device, newest first, and then the id log and the history. It runs at each start and an hour after each pass, and has a damaged
active segment sealed first. A segment in which execution, a query or a peer's request meets damage is repaired out of turn.
`dimora_damaged_segments` counts those that no peer could supply, and `dimora status` names a damaged or lost block as `damaged_log`. Both raise an alert. The node logs a warning when under
15% of its disk is free, and the data disk and the archive each have an alert for that.

## An archive that hangs

Segments move on a thread of their own, which waits for the archive as long as it takes. Any other read or write of
the archive gives up after 10 s, and later ones fail at once until that call has returned. Meanwhile `status` reports
`stalled_archive`, banks and peers read archived blocks from other nodes, and repairs write to the data directory.
Only the segment that is being moved waits for its repair. A start waits for the archive.

SIGTERM waits one second for a call to the archive. On a FUSE mount Linux can keep a process from ending while it has a
file open there, even after SIGKILL. So the node closes an archived segment within 2 s of its last read. If the mount hangs during
a read or a move, the node writes its checkpoint, and its process ends when the mount responds or is aborted.

## Verify

```sh
dimora verify ledger node-0/data --cluster cluster.toml [--archive DIR]
```

It checks every checksum, the hash chain and all signatures. It executes every block, and compares the
results with the certificates, the checkpoint, the account history and the evidence. A restore drops a backup's entries and evidence after the last block, so it skips those entries and checks only the signatures of that evidence. It checks that money
is conserved and that no id is paid twice within the id window, and no undated id twice at all. It exits with 1 and names the file or block if a check fails,
or if a backup is incomplete or has no certified block. The node may be running.

**Only the blocks up to `certified_height` are valid**: the last one with f+1 replies under the cluster
file's unrevoked keys. The output names later blocks as not proved. In JSON they count only in
`uncertified_block_count` and `uncertified_transfer_count`. A running node nearly always has a few, because a certificate reaches the disk after its block.

A log that does not start at block 1 cannot be executed. Then only the checksums, the chain, the
signatures, the checkpoint's state hash, the id log and the history's running hashes are checked, and the
output says so. `is_checkpoint_unconfirmed` is true if no certificate covers the checkpoint.

## Back up

```sh
dimora backup create node-0/data backup-1 --cluster cluster.toml   # the node may be running
dimora verify ledger backup-1 --cluster cluster.toml
```

A backup holds no key, no journal and no id index, so it fits any node of the cluster. It has two copies of `checkpoint` and `history`. With `--snapshot`
it holds only the checkpoint, the id log, the history and the newest blocks.

| property | how |
|---|---|
| complete or refused | `manifest` lists every file with its size. Each file is read back and checked, and the segments must form one hash chain without a gap. A backup of format 1 has no manifest, and its `completeness` is `unknown` |
| restorable without a node | if the last block has no certificate on the node's disk yet, the command asks the running nodes for one. If they do not answer, it names the blocks that a restore would cut, and refuses if those include the checkpoint of a backup without block 1 |
| repeatable | into the same directory, it reads the whole earlier backup, and copies only the files that are new, were still growing, or are damaged or unreadable there. Blocks that the node has pruned since stay in the backup. It refuses another ledger, an older one, and a source that lacks blocks or history which are missing or damaged in the backup too: use a new directory |
| damage in the node's state | a backup from block 1 leaves out a damaged id log or history, since a restore derives them. One that starts later keeps its earlier checkpoint and history if the node's are damaged or pruned, and a restore executes from there. Without earlier ones, it refuses a damaged id log and warns of a damaged history. A snapshot refuses to replace an intact one if it finds the id log or the history damaged |
| atomic | after an error, SIGINT or SIGTERM the directory is as it was. After SIGKILL or a power loss it is the earlier backup or the new one, and the next run removes the `staged*` files |
| includes the archive | it refuses an `--archive` without the archived segments. A backup that lacks archived blocks does not reset `dimora_backup_age_seconds` |
| checks space first | on the node's own file system it also leaves 15% free, or the ledger's size plus 256 MiB if that is less |

## Restore

```sh
dimora backup restore backup-1 node-0/data --cluster cluster.toml  # into an empty directory
```

A backup need not come from an owner that you trust, but the cluster file must be current: the command
fetches its updates from the running nodes, and warns if it cannot. The restore

1. cuts the log after the last block that is certified under unrevoked keys, and names what it has cut.
   If later blocks have certificates under a revoked key, or a snapshot's checkpoint has none, it asks the
   running nodes for one. The cut blocks stay in the backup;
2. checks the hash chain and the index of each block's requests, and writes the blocks anew without any field that it does not cover;
3. executes them from block 1, or from the checkpoint if the copy starts later or `--skip-verification`
   is given, and refuses the copy unless the state hash equals the certified one;
4. when it starts from a checkpoint, takes the id log only as the state hash covers it, and each
   account's history only as far back as its running hash proves it. Until a certificate has proved the
   state, it keeps no entry of rule version 1 and no certificate under a revoked key.

It is atomic like a backup. The node catches up before it votes. At most f nodes may be restored at a
time: it takes 2f+1 nodes with their own journals to run the cluster.

With `--previous DIR`, the stopped node's own data directory, the restore also carries over its journal, its blocks after the backup
and its pending batches, and the node votes at once. It refuses if `DIR` has lost its votes, or if one of those blocks is damaged. Any that `DIR` has pruned
or archived come from the peers or the archive.

While its archive is full or read-only, a node keeps repaired segments in its data directory, before archived ones. `--previous` carries over their blocks after the backup too.
The restore refuses if such segments start before the backup's first block, or if the copy that it restores has any, and names them. Move them to a new directory and keep it, then copy them into the archive with `cp -n`.
An archived file of the same name can hold more blocks. Replace it only if `verify ledger` reports it as damaged, and keep it too.

A node that starts from a snapshot fetches the older blocks in the background once it has caught up, and if it prunes only those that the
[retention rule](../docs/administration.md#retention) has not released, while over 4 GiB are free. It then rebuilds the remaining history and the evidence. Until then banks read those from other nodes. A node
that prunes reads every older block from a peer once for that rebuild. It asks for up to 192 blocks per round trip during half of the time, or for 32 if they exceed 4 MiB, and ends only if that outruns the ledger. A response may take 15 s, or two of the link's round trips. That limit doubles, up to 120 s, whenever all peers have failed at one block. Once all nodes have pruned block 1, it [takes both from f+1 peers](history-from-peers.md).

## Size and speed

Disk per transfer, with one transfer per request and a 32-byte reference:

| part | bytes | kept |
|---|---|---|
| the signed request, whose key is stored once per segment | 143 | for ever |
| batch headers | 10, and 65 until the segment is sealed | for ever |
| blocks and certificates | 60 | for ever |
| account history, both sides | 15 | for ever |
| id log and id index | 43 + 13, or 43 + 17 with time-ordered ids | for two id windows, plus up to an eighth of one |

That is 284 bytes at 2,000 transfers/s: 40 GB a day of log and history, plus 144 GB for a 7-day id
window. The id log's figure is from the benchmark below. The others were
measured over 15 s on 13 nodes, at 1,000 batches/s and 100 blocks/s, and then increased by the size of a
request's nonce (9 bytes) and of the running hashes (1 byte). The second and third rows shrink as the
rate grows. With 100 transfers per request the sum is about 130 bytes. Keep another 50 GB free for
index merges.

### The id index

An id's own bytes decide how it is indexed. The same holds in the permanent log.

| | random ids, text ids and guards | time-ordered ids: UUIDs of version 7 |
|---|---|---|
| sorted by | a hash | the time in the id |
| memory | 1.2 bytes each, 0.9 from 700 million on, and up to 100 MiB for the newest 30 million | none |
| a new id reads | a block of the index for about one in 70, which passes a filter by chance | nothing. One that arrives after later ids of its bank reads the blocks of its own time |
| a repeated id reads | 2 blocks | about 4 |
| index bytes written per id | about 120 at 500 million ids (computed), growing with the square root | 32 |

A time-ordered id that is over a minute old or ahead when it executes takes no memory either, and is rewritten a few more times.

These figures are from `cargo run --release -p dimora-storage --example benchmark -- --skip-log --directory /dev/shm
--transfer-count 20000000`, with requests of 100 transfers, on four cores of a busy AMD EPYC virtual machine. The rows with ids add
`--preloaded-id-count 500000000 --preload-directory /dev/shm/ids`. Each is one run, in µs per transfer. The last two stages of
execution take another 0.6 to 0.9 µs.

| stored ids | preparation | flushes and merges, with the history's | peak memory | start |
|---|---|---|---|---|
| none, random | 0.26 | 0.39 | 214 MiB | |
| 500 million, random | 0.61 | 0.69 | 903 MiB | 0.6 s |
| none, `--time-ordered-ids` | 0.13 | 0.34 | 192 MiB | |
| 500 million, time-ordered | 0.11 | 0.28 | 199 MiB | 0.2 s |

After a crash a node also executes up to two checkpoint intervals again, or up to eight if its disk had fallen behind.
