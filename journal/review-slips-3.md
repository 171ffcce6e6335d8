# Review: slips around `--new-ledger`, and a backup of another chain

A fourth check, by a reader who wrote none of the earlier fixes, tried 52 slips by script on clusters of 4 nodes on loopback, without systemd. Most ran
once. Nodes pruned or archived beyond 1 MiB, except in two runs of the founding. A bank imported 200 transfers every 2 s. After the repairs, the payee's
balance was compared with the imports that had succeeded.

**Three slips lost data.** All three begin with `--new-ledger` on 2f+1 nodes, which the guide forbids. The other 49 were refused, harmless, or have a repair in the guide.

## Slips that lost data

| slip | what happened | decision |
|---|---|---|
| three nodes are rebuilt with `--new-ledger` while the fourth is down, and their cluster file has an update | a second ledger settled 800 transfers. All four nodes halted when the fourth returned. On their old directories the three stayed `recovering`, and only a resumption ended that | an update shows that the ledger has run, so the command is refused (`new_ledger_is_refused_*`) |
| the same with a cluster file that has no update | a second ledger in all three runs. With the old directories back, the first ledger went on with 4 nodes once, went on with 3 beside a halted one once, and stayed stalled once | **open**. The guide now has the repair |
| the daily `backup create` then runs on the second ledger | it exited with 0 and joined the two chains. The backup lost its last blocks and its checkpoint, and `verify ledger` and `resume plan` refused it | a repeated full backup compares the earlier one's last block with the source's (`a_repeated_backup_refuses_another_chain_*`) |

The first ledger's balance was right wherever it ran again. After the resumption, the bank sent the second ledger's 800 transfers again, and each paid once.
The control is the same rebuild while the fourth node runs: the three stayed `recovering`, and their old directories ended the stall.

With an empty disk, the founding cluster file and no peer that remembers, nothing tells a second founding from the first. A marker beside the key would
catch only the rebuilds that keep the key's directory (`review-trust-6.md`), and was not built.

The backup's fault does not need a second ledger. By reading, a resumption that rolls back blocks of the backup leads there too. A snapshot keeps no earlier segment, so it is
not compared: another chain still replaces it whole.

## Smaller findings

| slip | before | now |
|---|---|---|
| `node init` is repeated with the forgotten `--new-ledger` | `exists`, which the guide reads as finished, and no marker | the error says that the option was not applied |
| `--new-ledger` on a directory that is not empty | refused after it had written `node.toml`, so the repeat said `exists`. By reading, a kill between the two writes did the same | `node.toml` is written last |
| `--new-ledger` in a move to a new machine | the snapshot's restore said `must be empty`, which the guide reads as finished. The node started empty, and `status` asked for a restore | refused, since a move has updates |
| the journal step on a `recovering` directory, from `review-slips-2.md` | exit code 1 without a message | it names the cause |

The three new tests of `node init` fail with the earlier program. The backup's slip ran on a cluster with both programs.

## Refuted

- `--new-ledger` forgotten on 1, 2 or 4 nodes, and a repair that removes only `data`. The option on 2 rebuilt nodes, with the others up or down.
- Journals and segments moved out of three directories. A `node.toml` that is written anew without its archive. The founding cluster file on all nodes after a revocation, and a new key without `cluster update`.
- Old segments of a pruning node moved or compressed. `prune` beside an archive, or in its place for a while. An archive that is renamed under a running node: the node goes on
  in a new directory at the old path. On the renamed one it fills the gap from a peer. Without such a peer `status` names the gap, and copying the files together closed it.
- Backups with and then without `--archive`, the reverse, with another node's archive, into the archive, and of a wiped node into its earlier backup. A restore from an archive, of the
  only archiving node from a backup without its archive, under a running node, over a `data.new` from a rehearsal, and with both `mv` steps after a refusal.
- The current key as the new one, an unknown node, a key that is set twice, a second node before the revocation, a revocation without a change or with swapped numbers, an address
  without a port, and the node's own HTTP port as its address.
- Barring two nodes, lifting no bar, an amount that is too large or has a separator, a cut-off of 25:00, another bank's key, a repeated suspension, sequence number 0, one signer
  twice, and an output or receipt path that names the journal or the command.

The known faults stayed fixed on a running cluster: two wrong addresses, swapped directories, a flipped bit in the history, killed and cut backups, a submission with an old
cluster file, a target that is too small, and a statement by date after pruning. The alert rules were not evaluated.

## A key change

`benchmarks/key_change.py` with a development build, as the longest wait in ms. In the first three runs the machine's 32 cores had a load average of 130 to 190.

| machine | steady | key change | address change | errors and duplicates |
|---|---|---|---|---|
| overloaded | 3,339 | 595 | 502 | 36 and 8, all before the change; not traced |
| overloaded | 273 | 483 | 324 | 0 and 0 |
| overloaded | 181 | 191 | 239 | 0 and 0 |
| compilers paused | 54 | 160 | 63 | 0 and 0 |
| compilers paused | 91 | 133 | 122 | 0 and 0 |
| compilers paused | 36 | 72 | 51 | 0 and 0 |
