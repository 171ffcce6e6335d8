# A node checked its archive against the keys of its start

**Found by** a model that tested the `operator` area.

**Symptom.** A node was restored from a snapshot, and its cluster file lacked a peer's key change. It learned the key
and voted, but logged `an archived segment does not fit the log` in each pass, and lacked its older blocks until a restart.

**Cause.** The adoption of an archived segment used the cluster file of the start, where a repair from a peer uses the
current keys. So it also stored certificates under a key that had been revoked since.

**Fix.** The node passes its current keys before each step of the scrub.

**Test.** `an_adoption_uses_the_keys_that_the_node_has_learned_since_its_start` shows it with a revocation, in the storage
crate. Only the tester's script covers the node's call.

**Cost.** None.
