# Nothing kept an owner from erasing the only copy of old blocks

**Found by** a model, by reading (`../refused-submission.md`).

**How it showed.** `status --wait` succeeds as soon as a node that was restored from a snapshot votes. Owners who then erase their old disks, one after the
other, can lose blocks that only those disks held.

**Cause.** The wait is for votes, and the guide's deletion depended on nothing else.

**Fix.** `status --wait --history` also waits for the older blocks, and the guide deletes `data.old` only if that succeeds.

**Not chosen.** Making that the default: a backfill takes days, and never ends if all peers prune, so every later `--wait` of the guide would fail.
Pruning only what a peer keeps: a cluster in which all nodes prune is allowed, and its disks would fill.

**Cost.** A flag.

**Test.** `storage::status_waits_for_the_history_of_a_restored_node` in `dimora`.
