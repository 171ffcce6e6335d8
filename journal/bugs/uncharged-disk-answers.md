# Answers from the disk were not charged to the byte rate

**Found by** a model that reviewed the submission that CI refused.

**Symptom.** A page of 1,000 entries cost its bank 512 bytes of its rate, and evidence cost an unregistered key the same.

**Cause.** Only immediate answers were charged.

**Fix.** Every answer is charged for its bytes beyond 8 KiB before it is written.

**Test.** `answer_from_the_disk_is_charged_to_the_byte_rate`.
