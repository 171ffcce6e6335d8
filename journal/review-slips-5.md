# Review: stale archived segments, a directory that is replaced under a node, and an owner's files

A sixth check, by a reader who wrote none of the earlier fixes, tried 51 slips by script on clusters of 4 nodes on loopback, without systemd. Two repeat earlier ones, and
most ran once. At least two nodes pruned beyond 1 MiB, and a bank imported 200 transfers per second. In every run, the payee's balance equalled the confirmed imports.

**No slip lost a balance. Two needed more than the guide, two deleted the owner's own files, and one lost old blocks on a cluster that was set up against the guide.**
Two more damaged a directory, which the peers made good. The other 44 were refused, harmless, or have a repair in the guide.

| slip | what happened | decision |
|---|---|---|
| an archiving node is restored from its old backup and then from a pruning node's; an outdated copy of the archive is mounted again | the node fetched every block, into segments with other boundaries, and ignored the stale ones. The offline commands did not: a stale segment hid the end of the one that it starts in. `verify ledger` and `backup create` reported a missing block for good, while `status` showed nothing | they skip an unchecked segment that starts inside a complete one (`stale_archived_segments_*`) |
| the owner has `staged-*`, `rebuild-*` or `*.tmp` files in the data directory, or `*.tmp` in the archive; or `staged-*` in the target of a restore | the start or the restore deleted them, as `backup create` did | cleanup removes only names that the store writes, and such a target is not empty (`cleanup_keeps_foreign_files_*`) |
| the `mv` steps of a restore, or moving `data.old` back, while the node runs | the node wrote its open files in one directory and new files in the other. It overwrote the checkpoint and renamed the journal of the directory with its votes. In another run `data.old` no longer verified, and did in the control with a stop. `review-slips-3.md` has a similar slip as refuted | a locked disk compares its path with the locked directory before each use (`a_locked_disk_changes_no_*`). The same scripts then changed no file in the directory that was moved in |
| the only node that keeps the history is restored from a backup that is too old | it could not catch up, and the other three pruned blocks 198 to 667 meanwhile. No copy has them | **open**. The guide asks for f+1 such nodes, and now gives this reason. With two, the same script lost no block |

The first two tests fail without their fixes. The controls of the third are the scripts with the earlier program.

## Stale segments

The fault depends on the boundaries: a single restore by the guide did not show it in two runs, and does in the test.

| option | result |
|---|---|
| the node sets a stale segment aside | `data.old` needs those segments for the guide's repair |
| skip a segment whose height `archive-list` lacks | built first. The outdated archive still failed, since its stale segment had a listed height |
| **skip a segment without its listed fingerprint** | built. This is the node's own rule. Both failed directories then verified from block 1 and were backed up |

By reading, a plain copy of such an archive has other fingerprints, so it can still be refused until a node has run on it. A backup is not affected. The stale segments keep their disk space.

## Second reading of `review-slips-4.md`

The removal of the marker, the founding deadline and the snapshot's comparison do what that entry says, within the limits that it names. A node that only replays its log keeps the marker
until its next block. A repeated `node init --new-ledger` after the first block says to start the node as it is.

The repair from `data.old` now has a test at the level of the store (`backups_of_the_old_and_the_restored_*`), whose control is a directory that ends before the snapshot. After two restores
the older blocks are in `data.old.~1~`, so the guide now names every `data.old*`. Those three backups, with an archive, verified from block 1.

## Refuted

- Administration: zero and negative amounts, a withdrawal in an unused currency, a second key for the wrong bank or twice, a bank's key as an operator's and the reverse, a submission with a bank's key,
  two commands in reverse order, an old suspension again, a receipt in an absent directory, two signatures of one file at once (one is lost, and `submit` says so), and a submitter who removes herself.
- Keys and addresses: a new address while the node is down, another node's HTTP port, the public key as `node.key`, the old key over the new one, setting the former key again, and a stale `node.key.pub`.
- Files: the key and cluster file deleted under a node, `cluster update` on `node.toml`, a cluster file that is appended to itself or has an edited update, and `data` as a dangling link, nested in itself, or an unrelated directory.
- Pruning and archives: `*.log` deleted or truncated under a node, a start without `archive_directory`, an archive that is emptied, copied, or loses its tables or its list, a wiped `data` with another segment size, and `data.old` moved
  back after `*.damaged` was deleted. With `prune` on all nodes, only the daily backup had the old blocks, and its restore brought them back.
- Backups: rotation by hard links, `--archive` naming the source or the target, the archive or the parent as the source, and the mount point, a directory in a backup, or `data.old` as the target.
