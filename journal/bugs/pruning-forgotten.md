# A node that had stopped pruning never said so

**Found by** a model, testing the fix of `damage-called-pruned.md`, which had caused it.

**How it showed.** After all nodes were restarted without `prune`, statements timed out, also from a valid date. The search by
date needs a final refusal for the pruned entries, and got `NotReady`. A node that changed from an archive to pruning also never
reset the age of its backup.

**Cause.** The node inferred its pruning from the height of its lost history, which only the next checkpoint records and which any
fetched block contradicts. `archive-list` outlived the archive.

**Fix.** The marker `pruned` is written before the first deletion, and removed once the log starts at block 1. A node without it
counts its older blocks as pruned if every peer has reported pruning them. It fetches what they still hold, which used to fail
unless that was a multiple of 1,024 blocks. Pruning without an archive removes the list.

**Cost.** One hostile peer that claims old blocks keeps a restored node at `NotReady` for them.

**Test.** `history::a_node_remembers_that_it_has_pruned_until_it_has_block_1`, `a_restored_node_fetches_what_its_peers_hold_*` and
`archive::a_node_that_prunes_has_no_archived_blocks`.
