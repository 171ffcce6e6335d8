# 2f+1 empty directories started a second ledger

**Found by** a model that reviewed commit 28f8c56, on real processes.

**How it showed.** Three of four nodes started on empty directories while the fourth was down. They voted from genesis, so a second chain could issue
valid receipts, and their statements outdated the true directories.

**Cause.** An empty directory looks like the founding. Only a peer that remembers the node shows otherwise.

**Fix.** Before it executes a block, a node writes the cluster id to `node.started` beside its `node.toml`. An empty directory counts as lost data if that file
exists. A node whose cluster file has an update waits until it or a peer holds a block. The first fix took an update for a loss too, and a model
that tested it found that a late founder could then not complete a quorum.

Owners who reinstall lose that file too. So `cluster init` puts its time into the nonce, and after 30 days the file counts like one with an update.
Released programs read the nonce as before. **This stays open** within those 30 days, and for a file of an earlier release without an update: the
nodes then have exactly the inputs of the founding, so any rule that refuses them refuses it too.

**Not taken.** Commit 28f8c56 required `node init --new-ledger`, which a reinstall by the same steps repeats. Founding only with all nodes would end
the documented founding with 2f+1.

**Cost.** A founding must end within 30 days. One small file. Whoever wants to found the same cluster file again must delete it with the data.

**Later.** The operators' signatures replaced the date and closed the open case: see `../signed-founding.md`.

**Test.** `lost_directories::quorum_of_empty_directories_starts_no_second_ledger` in `dimora`.
A model that tested the operator's tools saw an empty marker count as absent. Now only the id of another cluster does: `empty_marker_starts_no_second_ledger`.
