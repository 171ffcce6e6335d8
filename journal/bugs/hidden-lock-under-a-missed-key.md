# A hidden lock under a missed key stalled the ledger

**Found by** a model that reviewed the ways into the core ([review-trust-3.md](../review-trust-3.md)).

**How it showed.** In the simulator no view started while the hostile nodes withheld their votes. One node held a lock that needed the revoked key,
and two held an earlier lock on another branch.

**Cause.** The node had missed the replacement, so it adopted that lock. A second way showed during the fix: the key's vote stayed in the node's
tally, and formed the lock after the node had learned the revocation.

**Fix.** A master lock counts only statements under current keys that 2f peers have confirmed in the lock's view or later. The ledger revokes a key
only in a later view than it replaces it, so this needs no timer. A node announces at once when it enters a view or learns keys.

**Not taken.** One lease for all keys deadlocks, by argument: after a restart of all nodes, one that has executed a replacement would deny the others
the commit by which they learn of it. Accepting any later-view base with f+1 unrevoked keys would turn the stall into a fork, if its correct signers
were deceived too.

**Cost.** One more announcement per view. It arrives before the first prepare.

**Test.** `revoked_locks::missed_replacement::hidden_locks_do_not_stall_the_ledger_if_one_node_has_missed_the_key_replacement` in `dimora-sim`.
