# A node that had missed a replacement blamed its correct peers

**Found by** a model that listed the checks which were loosened: the simulator excused this blame.

**How it showed.** A node that started after a replacement counted 20 invalid messages from correct peers.

**Cause.** Their certificates held a key that it did not know yet.

**Fix.** A node blames a peer only while [every key is confirmed](reply-under-a-missed-key.md). The simulator keeps one excuse: a message that was read while the node lacked a replacement.
A signature under an unknown key has the same bytes as a false one, and the announcements that tell them apart can come later. Believing the sender's own
would let a hostile node escape all blame. A missed revocation no longer excuses anything.

**Cost.** A node without 2f peers counts no invalid messages.

**Test.** `revoked_keys::node_that_has_missed_a_key_replacement_blames_no_peer` in `dimora-sim`.
