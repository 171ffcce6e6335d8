# `verify ledger` rejected healthy data and accepted a flipped bit

**Found by** models, in the areas `operator` and `public`.

**How it showed.** It failed on a node that pruned meanwhile, and on a backup during which a view had ended. It passed a flipped
bit in a sealed segment's last commit.

**Cause.** Segments were listed first and opened later. The backup listed the evidence after the log. The last commit of every
segment was allowed to be torn.

**Fix.** Both tools read whatever refers to the log before it, and hold the oldest 128 segments open. Only the last segment of a
data directory, or of a backup of an earlier release, may end in a torn commit.

**Cost.** A node that prunes over 128 segments during one verification, and overtakes it, can still fail it.

**Test.** `backup::a_node_may_advance_at_any_step_*`, `verify::a_node_may_prune_during_the_verification` and
`damage_in_the_last_commit_of_a_sealed_segment_is_named`.
