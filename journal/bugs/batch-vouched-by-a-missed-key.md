# A node that lagged behind a revocation prepared an unchecked batch

**Found by** the model that wrote the key lease, by looking for the same mistake elsewhere.

**How it showed.** In the simulator f hostile nodes and a stolen key claimed to have verified a batch, in a lane certificate. The node prepared it,
also if it knew the replacement and lacked only the revocation. By reading, its prepare and f hostile ones make every node accept the batch, so a
request without its bank's signature would execute.

**Cause.** Only locks and commit certificates were guarded against a former key. Lane certificates and the rule for f+1 prepares counted it.

**Fix.** A statement counts, directly or in a lane certificate, only under a confirmed key. A retiring key also needs 2f peers that know no further
revocation. The limits are those of [the lease](reply-under-a-missed-key.md).

**Cost.** As for the lease.

**Test.** `revoked_locks::missed_replacement::node_that_has_missed_a_change_of_keys_prepares_no_batch_on_the_word_of_the_thief` in `dimora-sim`.
