# A node that had missed a replacement blamed its correct peers

**Found by** a model that listed the checks which were loosened: the simulator excused this blame.

**How it showed.** A node that started after a replacement counted 20 invalid messages from correct peers.

**Cause.** Their certificates held a key that it did not know yet.

**Fix.** A node blames a peer only while [every key is confirmed](bug-reply-under-a-missed-key.md). The simulator keeps its excuse, since a lossy link
can deliver such a certificate before the announcements.

**Cost.** A node without 2f peers counts no invalid messages.

**Test.** `revoked_keys::node_that_has_missed_a_key_replacement_blames_no_peer` in `dimora-sim`.
