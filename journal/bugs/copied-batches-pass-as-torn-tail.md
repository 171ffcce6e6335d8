# Damage to a new segment's copied batches passes as a torn tail

**Found by** a model that read the change which copies the pending batches in steps. It was reproduced on a simulated disk, and never released.

**Symptom.** A node stopped just after it had published a segment, and the file's last byte was damaged. The start reported nothing, and had 23 of 24 acked batches.

**Cause.** Each step wrote a commit, and only a file's first commit is known to have been durable. Without a log write between the last two steps they had the same sequence numbers, so the journal did not reveal the loss either.

**Fix.** The steps write the records of one commit, and the publication writes its header. An empty commit after the last step was rejected, since one bad sector would take both.

**Cost.** One more write of 33 bytes per segment. The format is that of release 0.3.0.

**Test.** `damage_to_the_last_copied_batches_is_reported`.
