# Restores in turn lost the outcomes of retained blocks

**Found by** a model that tested the clearing house's tools on real processes.

**How it showed.** After pruning, three of four nodes were restored as the guide says. `status --history` succeeded each time, and `ledger watch` then waited for ever.

**Cause.** No backup holds outcomes, only an execution from block 1 derived them, and nothing looked at them until a read failed.

**Fix.** The outcomes are part of the store's [coverage](../coverage.md). Missing ones are derived without waiting for a read, or fetched from f+1 peers that send the same bytes, in parts
so that a record of any size fits. Those that too few peers hold get the new final refusal `lost`. A restore with `--previous` keeps that directory's outcomes.

**Cost.** A peer message, and client wire version 4; earlier clients get `pruned`. A node that lacks outcomes from before release 0.3.0 executes its log once in the background after the upgrade.

**Tests.** `pruned_peers::every_loss_of_history_is_reported_until_the_peers_have_replaced_it`, `node_regains_entries_and_evidence_after_all_peers_have_pruned_block_1`,
`history_that_no_peer_holds_is_missing_but_not_awaited` and `records_of_any_size_arrive_whole` in `dimora-storage`.
