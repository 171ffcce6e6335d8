# Batches copied to a new segment get wrong request tables

**Found by** a model that imported 300,000 transfers into four nodes with 2 MiB segments, without a fault. It was never released.

**Symptom.** `verify ledger` reported a damaged segment on every node.

**Cause.** The fix of [the torn tail](copied-batches-pass-as-torn-tail.md) let an open commit have records on disk. The checksums of a request table cover file offsets, and the encoder still computed those as the end of the last commit plus the buffer. So the tables were wrong from the second step of a copy on. The records and their own checksums were right.

**Fix.** `CommitWriter::get_next_record_offset` is the only source of that offset. The repairer had the same sum, harmlessly, since it never writes a commit in parts. The other uses of the two sizes bound the buffer, or concern files whose commits are written whole.

**Why the tests missed it.** The tests of the copy had batches far below the 16 KiB from which a batch gets a table, and the tests of tables had too few pending batches for a second step. Besides, they read whole blocks, which skips the table, as the scrub does.

**Cost.** None: one more addition per large batch.

**Test.** `batches_of_every_record_form_are_readable_after_a_copy_in_steps`.
