# A node blamed a correct peer for a message under a revoked key

**Found by** the simulator: seed 211731 and 12 more.

**How it showed.** A node counted an invalid proposal against a correct peer, shortly after a change of keys.

**Cause.** Nodes execute a revocation at different times, and the later one still relays what that key has signed. View certificates, relayed view
changes and statements that awaited their check had the same fault.

**Fix.** One function decides for all of these and for certificates: a message that verifies with the revoked keys is dropped without blame.

**Cost.** None.

**Test.** `revoked_keys::peer_is_not_blamed_for_relaying_messages_under_a_revoked_key` in `dimora-sim`, and the seeds.
