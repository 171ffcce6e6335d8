# Review: the procedures of the guides

No test ran the operator's guide, and administration.md described its procedures in prose. The tests in
`crates/dimora/tests/cli/procedures` now take every block from the two pages.

## How the test works

Each party is a directory, into which the system paths are mapped. Scripts stand in for `sudo`, `install`,
`useradd`, `cargo`, `journalctl` and `systemctl`, and a thread runs the installed unit's `ExecStart`. So
file ownership and the unit's sandbox are not tested. Addresses and the storage sizes are replaced.

| decision | alternative | why |
|---|---|---|
| an interruption is a reboot: an enabled unit starts again | only kill the node | a start between two steps is the case that the old restore procedure did not allow for |
| kill each command after 4 to 300 ms, until it finishes first; then run it twice more | kill points in the code | needs no hook in the product. The kill points differ between runs, and the repeat after completion does not |
| the errors that mean "had finished" are read from the guide's table | a list in the test | the test can then go on only by what the guide says |
| `segment_kib` and `checkpoint_operation_count` in `[storage]` | write 128 MiB and 400,000 operations per segment | `prune = true` alone never pruned in a test, and the test needs it throughout |

Two controls fail as they should: a block added to a page, and `stop` in place of `disable --now` in the
restore procedure, where the reboot starts the node on an empty directory. The four tests took 203 s on two
cores of a busy machine.

## Suspicions

The control of each is the same procedure without the slip. "Read" means that it was found by reading, and
corrected before a test ran.

| suspicion | test | result |
|---|---|---|
| a repeated `tee -a` adds `[storage]` twice, and the node no longer starts | read | the guide gives the table to add |
| a second `mv data data.old` moves into the first; a reboot after it starts the node on an empty directory, and the restore is refused; a bad backup is found only after the move | read | the guide disables the unit, restores into `data.new` first, and uses `mv -T` |
| `mv new.key node.key` before `set-node-key` destroys the key in use | read | `mv --backup` |
| `keygen` is killed between its two files, and nothing gives the public key | `repeated_keygen_*` | a repeat writes it |
| a node with an empty disk counts as a holder of block 1 | by hand, `two_nodes_on_a_mistyped_*`, `status::tests` | confirmed: it could silence `DimoraHistoryAtRisk`. Only voting nodes count |
| two of four nodes on a mistyped `data_directory` wait for ever without a cause | `two_nodes_on_a_mistyped_*` | confirmed. `status` names it, and the correct path resumes the ledger |
| `status --wait` succeeds while a node waits for a pruned block | `node_whose_peers_have_pruned_*` | confirmed: the node showed as `voting` for 50 s, which lets the next owner restart. `--wait` now fails |
| the error for a start on `/var/lib/dimora` advises to empty it | by hand | confirmed: that deletes the key and the data. The advice is removed |
| a snapshot resets the age of the last backup | read, `procedures_run_as_written` | it no longer does |
| a repeated backup keeps a damaged file and succeeds | by hand | confirmed. `verify ledger` finds it, and the guide now says to use a new directory |
| an old receipt cannot be renewed although f+1 nodes hold its block | see below | confirmed; `review-storage-2.md` has the fix |
| a refused start changes a file: 13 wrong keys, cluster files, data and archive directories | by hand, with checksums | refuted |
| a mistyped amount, address, key, height, number, order or file in about 35 administration commands | by hand | refuted: each is refused or can be corrected |
| a cut, damaged, stale, foreign or reversed backup is accepted, or overwrites a better one | by hand | refuted |
| a full disk (a 24 MiB tmpfs) needs more than space and a start | by hand | refuted |
| a flipped bit in each kind of file of a pruning node loses data | by hand, and `node_whose_peers_have_pruned_*` | refuted. The id log, or both checkpoints, need a restore, and `status` says so |
| a statement by date fails after pruning | by hand | refuted for dates after the oldest block. An earlier date fails without naming the oldest date that works |

## Renewal needs a stored certificate

A node signs an old header again only if it has stored that block's certificate, since it stores the header
nowhere else. A node that stops between a block and its certificate, or gets the block from a peer without
one, has that gap for good. With two pruning nodes and two that keep everything, `fetch_certificate` failed for
2 of the first 600 blocks with payments in the run as written, and for 145 of 600 in the run with kills.

The first version of the test renewed a sample of the bank's receipts, and failed on this. It now checks that
each receipt verifies or reports `revoked_key`, and that a resend of each transfer names the same block.

Writing a header record into the log does not close the gap: a header that a replay derives would land many
segments after its block, where no lookup finds it. The executor would have to store, with each checkpoint,
the headers of the blocks without a certificate, and a restore must not take that file from a backup.
