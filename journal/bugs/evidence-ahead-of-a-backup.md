# `verify ledger` refused a backup whose evidence was ahead of its log

**Found by** a model, by reading, and reproduced with a test. The backup restored, but its verification failed with "the evidence of view 0 differs from the ledger".

**Cause.** A node that loses its newest blocks keeps their evidence files, and a backup copies them. The verification required a block for each.

**Fix.** In a backup, evidence of a view that the log has not recorded needs only valid signatures. A restore drops it. A data directory still needs the block, since its node would serve the file.

**Cost.** Such a file is not shown to be the evidence that the ledger recorded.

**Test.** `history::a_backup_whose_evidence_is_ahead_of_its_log_verifies`, which also refuses a forged signature.
