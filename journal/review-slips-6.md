# Review: two moves in a row, and a copied archive

A seventh check, by a reader who wrote none of the earlier fixes, tried 33 new slips and repeated 5, by script on clusters of 4 nodes on loopback, without systemd. Most ran once.
As the guide asks, two nodes kept everything, in archives. The other two pruned beyond 1 MiB, and a bank imported about 500 transfers per second.
In every run, the payee's balance equalled the confirmed imports.

**One slip lost old blocks, and one needed more than the guide.** The other 31 were refused, harmless, or have a repair in the guide.

| slip | what happened | decision |
|---|---|---|
| both nodes that keep the history move by snapshot, one after the other, and each owner erases the old disks once `status --wait` succeeds | the first had not fetched its older blocks when the second moved. Blocks 1 to 150 were then on no node, and the run had no full backup. `status` named the missing history, but exited with 0 | the guide says how long to keep the old disks, and has the repair. **Nothing enforces that** |
| both have refilled an empty `data` beside their archive, and later each copies the archive to another disk, one after the other | a copy has other fingerprints, so the scrub must adopt each segment. It tried only the last one in a gap, which was stale and too short. The nodes stayed at oldest blocks 70 and 36 with every block on disk, and statements, `verify ledger` and `backup create` failed | the scrub takes the last segment that reaches the gap's end (`a_copied_archive_with_stale_*`) |

The move ran without its key and address changes. With 30,000 transfers, the first node had its history before it voted, and nothing was lost. The loss took 180,000 more,
with `catch_up_mib_per_s` and `scrub_mib_per_s` at 1 in place of a large ledger. With the old disks kept, the repair of a restore gave the node every block from 1, in one run.

The copy depends on the segments' boundaries. One of five runs failed, with `segment_kib` raised from 128 to 1,500 before the refill. In another, one node had the fault and its peer supplied the blocks.
The failed cluster got every block back when it was restarted with the fix, and the test fails without it. If no segment covers a gap, the scrub now reads the table of each unchecked segment in it once, or the
segment itself if it has no table. That was not measured on a large archive.

## Second reading of `review-slips-5.md`

All three changes do what that entry says, with these limits:

| change | limit |
|---|---|
| `LogReader::open` | its limit is reproduced: `verify ledger` reported a missing block in a copied archive with stale segments, until the node had run on it. That the node ends this was true only with a peer, as above |
| `FileDisk::get_path` | an absent path gives `NotFound`, which readers take for damage. While both archives were renamed, statements were refused as no longer stored, and `status` named a gap. Both ended after the rename was undone. Nodes whose `data` was renamed exited, and set no file aside |
| `is_managed_file` | by reading, cleanup still removes an owner's `staged-journal.csv`, `journal.notes.tmp` or `staged-notes.damaged` |

## Refuted

- Administration: a batch file a second time, an empty batch, a truncated command, signing the cluster file, and funding a suspended bank or in the wrong currency.
- Keys and addresses: one new key for two nodes, `mv` of the keys in reverse and `keygen` after it, a handover with the old key, a restore during a key change, a new address for a barred node, and the founding file after that.
- Directories: a node's parent directory renamed, `data` renamed under all idle nodes, a copy by hard links moved in and out, a rehearsal of a restore on the real archive, and `listen_address` below `[storage]`.
  A mistyped `data_directory` beside the right archive, on one node or on both in turn, and empty data directories on both at once.
- Archives: an empty directory in place of both, every segment moved into the archive or out of it, and a pruning node that switches to an archive.
- Backups: deleted or compressed segments, a backup of symbolic links, a restore into the archive or a directory in it, and restores of both archiving nodes from backups without their archives.
