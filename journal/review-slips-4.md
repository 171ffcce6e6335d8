# Review: a stale marker, a deadline for the founding, and a restore that drops history

A fifth check, by a reader who wrote none of the earlier fixes, tried 53 slips by script on clusters of 4 nodes on loopback, without systemd. Most ran once.
At least two nodes pruned beyond 1 MiB, and a bank imported 200 transfers per second. After the repairs, the payee's balance was compared with the confirmed imports.

**One slip lost confirmed transfers, and one needed more than the guide.** The other 51 were refused, harmless to the ledger, or have a repair in the guide.

| slip | what happened | decision |
|---|---|---|
| three nodes start on a partial copy of their directories, with only `identity*` and `new-ledger`, while the fourth is down | the marker of the founding had never been removed, so they started a second ledger without any `--new-ledger`. With the old directories back, 600 confirmed transfers were gone | a node removes the marker before it executes its first block (`a_node_removes_the_new_ledger_marker_*`). The same script then left the three `recovering`, and lost nothing |
| the only node with an archive is restored from a pruning node's snapshot | in all four runs, the blocks between the archive and the peers' oldest were only in `data.old`. The node voted at the others' height, so the guide's next step was to delete that directory | the guide also asks for `oldest_block_height` 1, and has a repair. No test covers that text |

The second slip needs an earlier one, since the guide asks for f+1 nodes that keep everything. Its repair ran once, with the peers' pruning switched off: a backup of `data.old`, a backup of `data` into the same
directory, and a restore. The result verified from block 1. A first attempt omitted `--archive` in the second backup, and was refused.

## Second reading of `review-slips-3.md`

`prepare_founding` and `check_same_chain` do what that entry says. A snapshot of another chain did replace the earlier one: `a_repeated_snapshot_refuses_*` failed before the fix.
The snapshot's last block is now compared with the source's log. If the source has pruned that block or it is damaged, nothing can be compared, and a refusal would end
every repeated snapshot of a pruning node. By reading, a full backup with a damaged tail is compared only up to its last readable block.

The open case was 2f+1 owners who each lose their disk and repeat `--new-ledger`. They have only the key, the cluster file and a clock.

| option | result |
|---|---|
| ask the peers | a running peer already keeps them `recovering`, and in this case none runs |
| found only with all 3f+1 nodes | one absent owner blocks the founding, and the loss of all disks still passes |
| a marker beside the key | it is lost with the disk, and the offline copy of the key has none |
| the operators execute an update as the last step of the founding | a rebuild script keeps the first file |
| **the cluster file has a founding deadline** | built (`new_ledger_is_refused_after_the_founding_deadline`). A late founding needs a new file, whose id differs, so its receipts cannot pass for the first ledger's |

The case stays open in the first 3 days, with a clock that is set back, and with a file that has no deadline or an edited one. `local start` writes none.

## Refuted

- Administration: two commands under one number at once, one command twice at once, a receipt that is signed or submitted, an amount that is edited after signing, a payment file as a batch, a batch that fails in its last row, and barring the wrong node while another is down.
- Keys: an operator's key or zeros as a node key, a node key as a bank key, a new secret that is deleted or has mode 644, a rebuild from the outdated offline key, a new key on an old copy of `data`, SIGKILL of all nodes during a key change, and a backup with the founding file during one.
- Addresses: port 0, a URL, swapped `[peer_addresses]`, four wrong addresses that the nodes then bind, and a restart after their correction without `cluster update`. In the last two the ledger ran, but a client with the founding file reached no node. The guide's repair, to bind the right address, was not run.
- Archives: another node's archive or data directory, a file, a link to `data`, its parent, another cluster's segments, the backup's mount, and an archive that is copied in part. `local_log_mib` and `segment_kib` of 0.
- Directories: `data` deleted under a running node, a backup copied over it, `mv` without `-T`, the founding command on a running node or without `node.toml`, `resume export` on a running node, and a key as the cluster file.
- Backups: swapped arguments, a backup onto itself or onto a restored directory, and a key stored in one. A restore into the backup, into `data`, during a backup, from a running node, and from two backups that were copied over each other.

`backup create` removes any file in its target whose name starts with `staged`, as `docs/storage.md` says. That included an owner's `staged-notes.txt`.

## `bank_guide_runs_word_for_word`

It failed once at a load average of 130 to 190 on 32 cores, because `status` reached no node. No log was kept, so the cause is likely and not proved. `status` waits 2 s
for each node, and without `--wait` it does not try again. Four nodes that were paused for 3 s gave `reaches 0 of 4 nodes`. With a pause of 1 s, or with `--timeout 10s`, it reached all four.
Two of those three controls still printed an error, `no quorum` or `stalled`, since the nodes had just resumed. So the test needs its 13 nodes to be scheduled. Neither it nor the timeout was changed.
