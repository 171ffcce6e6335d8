# `status --history` succeeded before the scrub had found a gap

**Found by** a model, by reading. With three segments deleted on all four real nodes, the command exited with 0 just after their start. The guide deletes `data.old` on that.

**Cause.** A start opens no older segment, and a node that had not looked yet reported the same as one that had found nothing.

**Fix.** `--history` sends a query of its own, to which a node adds the problem `unchecked_history` until a scrub pass has ended without a failed step.
That covers damaged bytes and files that do not open too. The ordinary status, the page and the metrics are unchanged. The same run now exits with 3 and names `damaged_log`.

**Not chosen.** A check of the segments' tables at the start misses damaged bytes, and delays the start of a large ledger.

**Cost.** After any node's start the command waits for its scrub: 53 minutes per 100 GiB at the default rate. The client protocol has one more query, so the command fails against an older node.

**Tests.** `history::a_missing_segment_is_reported_from_the_start`, and the end of `storage::status_waits_for_the_history_of_a_restored_node` in `dimora`.
