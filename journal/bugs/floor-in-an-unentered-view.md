# A lone vote kept a node in `recovering`, and its own vote outdated its old disk

**Found by** the simulator (seed 3091925), and a model that tried slips in the operator's guide ([review-slips-2.md](../review-slips-2.md)).

**How it showed.** One peer had voted for the next view alone and another was down, so a recovery waited for the next handover. With all peers up, the
recovering node voted for that view. That statement made its `data.old` look outdated, so moving it back did not end a stall. Both now reproduce in
the simulator.

**Cause.** A node signed a view change as soon as it had 2f+1 votes. After a loss of data, a single vote in an answer could be the trace of that
promise, so the floor lay in a view that nobody might enter.

**Fix.** A node signs a view change only once the statements of 2f peers show that they have entered the view. The floor is therefore an entered view,
whose certificate spreads by itself, and a recovering node signs no statement. False answers can no longer cause a replacement either.

**Not taken.** Voting only while the lock advances, or sending the vote unsigned in the announcements, keeps the old disk current but leaves the wait.
Ignoring a lone vote is unsafe beside f liars. A resignation at the request of a recovering node would let one hostile node replace each master.

**Cost.** One more message delay and group commit in each view change: about half a round trip.

**Test.** `interrupted_recovery::old_disk_ends_a_stall_after_the_node_was_recovering_on_another`,
`recovery_needs_no_replacement_beside_a_lone_vote_and_a_silent_peer` and `node_signs_no_view_change_until_a_quorum_has_entered_the_view` in
`dimora-sim`.
