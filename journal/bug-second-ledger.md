# 2f+1 empty directories started a second ledger

**Found by** a model that reviewed commit 28f8c56, on real processes.

**How it showed.** Three of four nodes started on empty directories while the fourth was down. They voted from genesis, so a second chain could issue
valid receipts, and their statements outdated the true directories.

**Cause.** An empty directory looks like the founding. Only a peer that remembers the node shows otherwise.

**Fix.** Before it executes a block, a node writes the cluster id to `node.started` beside its `node.toml`. An empty directory counts as lost data if
that file or an update in the cluster file shows that the ledger has started. **This stays open** if 2f+1 owners also lose that file, and reinstall
with the founding cluster file while no other node runs.

**Not taken.** Commit 28f8c56 required `node init --new-ledger` and a founding deadline. That changes the documented founding and the cluster file.

**Cost.** One small file. Whoever wants to found the same cluster file again must delete it with the data.

**Test.** `lost_directories::quorum_of_empty_directories_starts_no_second_ledger` in `dimora`. `quorum_of_reinstalled_nodes_starts_no_second_ledger`
is expected to fail.
