# A damaged run of the history stayed, and its node counted as whole

**Found by** a model that tested storage on real processes.

**How it showed.** Once all nodes pruned, one flipped bit made `verify ledger` fail and backups omit the whole run, while `status --history` succeeded.

**Cause.** The fetch from the peers wrote the lost chunks into a newer run, and nothing replaced the damaged file.

**Fix.** A run with known damage is merged by itself before the fetch, and its heights count as missing until then. A merge now drops only the damaged buckets, and not all that it read with them.

**What failed.** At first the executor started that merge. It does so only as entries arrive, and not while it waits for a repair, so the fetch's own thread does it.

**Cost.** One more write of that run, for which the disk needs room.

**Tests.** `pruned_peers::every_loss_of_history_is_reported_until_the_peers_have_replaced_it` in `dimora-storage`.
