# A short timeout let former keys fork a cluster file

**Found by** a model that tested the `flow` area.

**Symptom.** With a stale file, one hostile node and three correct ones at a round trip of 400 ms, `dimora status` stored the
forked file, and the next payment got a false receipt. Commands with a timeout of 10 s did so at 1.8 s.

**Cause.** The comparison with each node ended at the request timeout, which is 2 s for `status`, and the updates then counted
as compared. It takes about 7 round trips if the node has a new key.

**Fix.** Each round trip has two connect timeouts and at least 4 s, and the whole comparison 16 times that. A longer request timeout still applies.

**Test.** `short_request_timeout_does_not_end_the_comparison`.

**Cost.** Once per stale file, and only if fewer than 2f+1 of its addresses answer, a command can exceed its timeout: by 4 s
for each round trip of a silent node, and by up to 64 s if a hostile node answers slowly.

**Open.** A correct node with a round trip above 4 s counts as not reached, which is the known issue.
