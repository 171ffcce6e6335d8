# A repaired node showed `voting` before that was durable

**Found by** a model that tested the core on real processes.

**How it showed.** A node crashed just after it showed `voting`, while the next one was wiped. Both stayed `recovering`, and the ledger stalled for
good.

**Cause.** The end of a recovery changed the role and only requested a checkpoint, so the journal still held `DataLost`.

**Fix.** The node stays `recovering` until that checkpoint is durable. The checkpoint also holds a new statement.

**Not taken.** Delaying the statement with the role, by reading: after a crash the peers would show a higher sequence number than the disk, and the
recovery would start again.

**Cost.** One group commit per recovery.

**Test.** `interrupted_recovery::node_that_has_shown_voting_still_votes_after_a_crash` in `dimora-sim`.
