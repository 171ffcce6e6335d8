# Review: new slips, and the upgrade by the changelog

A second check used only the two guides and the changelog, on clusters of 4 nodes on loopback with a light
load. Each slip ran once by hand, unless a test is named. The control is the same procedure without the slip.

## Slips that needed more than the guide

| slip | what happened | decision |
|---|---|---|
| going back to 96ac404 from backups, as the changelog advised | all 4 nodes stayed `recovering`, since a backup has no journal. From `cp -a` copies of the stopped directories the cluster resumed at once | the changelog asks for copies, of the cluster files too |
| a mistyped or unmounted `archive_directory`, while the other nodes prune | the node started and archived into the wrong directory. After the correction, `status` said that it holds the blocks from 1, while 14 to 39 were only in the wrong directory | the start is refused (`an_archive_without_the_archived_segments_*`) |
| a flipped bit in the id log of 2 of 4 nodes when all prune, and then the restore that `status` advises | both nodes lost their votes, and the stall could not end | the guide carries the journal over (`two_damaged_nodes_that_keep_their_votes_*`) |
| a second restore, because the first backup was too old | `mv -T data data.old` failed, and the obvious way on deletes the node's own directory | `--backup=numbered`, which `procedures_run_as_written` covers |
| a backup into the data directory | accepted; the last step of a restore would delete it | refused (`a_running_nodes_backup_*`) |
| `revoke-node-key` before the handover | "at least 3, and below view 3", with no way out | the error names the handover |
| a statement from a pruned date, or without a start | no usable date was named | the error names `from` and `after` (`a_period_needs_none_*`) |

A node could carry on without its archive, and that was the alternative to a refusal. But the archive may
be the only copy, and systemd repeats a refused start, so a disk that is mounted late needs no step. The
price is one manual step after a real loss of the archive.

Carrying the journal over leaves the state that damage to the log leaves: the votes are intact, and records
are missing. A first attempt copied only the journal and failed, because the restore's marker `recovering`
stayed. The first version of its test waited for a stall that did not come, because a node at block 0
votes until it is far behind. The test now stops both nodes first.
Carrying the journal over is a manual step and not the default, since an owner may restore because they distrust the old directory.

The oldest usable time is the median of the bounds of 2f+1 nodes, plus 1 ms. So f+1 nodes accept it, and f
hostile nodes cannot raise it above every correct node's bound.

## Refuted

- Two wrong addresses, also swapped ones, with a restart of all nodes. Two wrong node keys back to back: the second is not sent.
- A key that was set for the wrong node and then installed; a key that was replaced while its node was down.
- Revocations with 6 wrong heights, views or nodes. A submission with a cluster file that lacks a revocation.
- Operator sets with unheld keys, a repeated key or a wrong threshold. Wrong bank keys. The highest sequence number.
- 14 starts on a wrong directory, key, archive or cluster file: each was refused, and changed no file. Swapped directories,
  old copies on two nodes, and a second process with a node's key all ended once the slip was undone.
- Interrupted, cut, stale and foreign backups, one flipped bit in each file of a backup, and a target that is too small.
- A flipped bit in a history run or the checkpoint of a pruning node, and in the history of all nodes.
- The keys of all 4 nodes, changed in turn under a gateway's load: 359 transfers, no error or duplicate, and a longest wait
  of 53 ms against 58 ms before.
- The upgrade after SIGKILL, with a pending two-phase transfer and with 1 or 3 revoked keys, an unfinished key change, a command
  that was rejected as too early, a node that stays on the old program, or the old program on a converted directory.

## Open

- `backup create` does not read what it keeps, so it succeeds over a flipped bit in the earlier backup. `verify ledger` finds that.
- `status` reports a node's oldest block, and not a gap after it, as when segments are removed from an archive by hand.
- The upgrade of nodes that have pruned was not tried, since 96ac404 prunes only whole segments of 128 MiB.
- For its first few seconds, a node whose peers have pruned its next block shows as `voting`, and `status --wait` succeeds.
