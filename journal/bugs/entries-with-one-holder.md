# Entries that fewer than f+1 nodes held never returned

**Found by** a model that read the code of the repairs.

**How it showed.** Once all nodes had pruned block 1, a node took entries only from f+1 peers that sent the same bytes. With fewer holders no statement could have them again, although an intact copy was left.

**Cause.** The fetch did not use the running hashes, by which a restore proves the same entries.

**Fix.** If no f+1 responses match, the node checks each against the hash after that chunk, from its checkpoint or from its next chunk. That leaves out entries of rule version 1, and
up to 63 per account that share a hash with pruned ones (`restore-of-a-pruned-log.md`). Outcomes have no such proof, since no certified hash covers a block's expiries.

**Cost.** A read of the log for each such entry, and one of the checkpoint per pass. Nothing changes while f+1 peers hold them.

**Tests.** `pruned_peers::history_that_only_one_peer_sends_is_stored_only_as_far_as_a_hash_proves_it` and `no_changed_bit_in_the_chunks_of_a_sole_holder_gives_a_wrong_entry` in `dimora-storage`.
