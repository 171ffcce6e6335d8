# A node that had missed a key's replacement completed a false receipt

**Found by** a model that reviewed the ways into the core ([review-trust-3.md](../review-trust-3.md)).

**How it showed.** In the simulator the node accepted a commit certificate for an abandoned proposal, from f hostile nodes, a stolen key and f old
votes. Its reply and f hostile ones verified under the current keys.

**Cause.** The node could not tell the revoked key from a sound one, and asked nobody.

**Fix.** A key lease, after the one in commit 28f8c56. Announcements count the changes of keys that their sender knows. A node signs replies and
serves history only while 2f peers know no further replacement, for 10 s from its own announcement that they echo. Blocks that it has executed without
the lease lose their agreement when it learns new keys. **This stays open** for f such nodes together, which is one node of 4: with the hostile nodes
and the thief they are a quorum, and they see exactly what they would if the others were down. No rule in a node can both refuse that and tolerate f
crashes. It also stays open for the 10 s of a lease. `admin submit` [avoids both](early-revocation.md).

**Not taken.** Binding each reply to the keys that its signer knows would let a verifier refuse the rest above `last_height`, but changes every
receipt and the banks' protocol. A confirmation after each commit certificate closes the 10 s, at a round trip per block.

**Cost.** 28 bytes and a length per announcement at 13 nodes. A node that hears fewer than 2f peers for 10 s signs no reply and counts no vote. A node
that lags behind a replacement replies only once it has executed it.

**Test.** `revoked_locks::missed_replacement::node_that_has_missed_the_key_replacement_signs_no_abandoned_proposal` in `dimora-sim`.
`f_nodes_that_have_missed_the_key_replacement_sign_no_abandoned_proposal` is expected to fail.
