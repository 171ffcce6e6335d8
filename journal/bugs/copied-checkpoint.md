# A node ran on a checkpoint that was copied over its own

**Found by** a model that reviewed the storage (`../review-storage.md`), by reading.

**How it showed.** With another ledger's `checkpoint` and id log, or with an edited one, the node started and signed replies from that state until it met f+1 others.

**Cause.** A start checked only the checksums of a directory with a valid `identity`.

**Fix.** Before it writes anything, a start compares the checkpoint with the log's block and certificate of that height, and refuses a difference.

**Open.** A forger can choose a height without a certificate, which a node's own checkpoint has after many stops. Requiring a certificate would refuse those,
and withholding replies until f+1 others agree would stall a cluster that restarts as a whole. No state hash covers the id index or the journal either.
What is left needs a keyed tag.

**Cost.** A start scans the active segment once more.

**Tests.** `identity::a_state_that_is_copied_over_a_data_directory_is_refused`; `known_issues::a_forged_state_after_the_last_certificate_is_refused` is expected to fail.
