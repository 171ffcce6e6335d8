# The audit called a refused read unanswered

- **Found by:** a model that ran the fault scenarios on a busy host.
- **Symptom:** `python3 -m audit testbed` reported 12 reads with the outcome `refused` as `unanswered_transfer`.
- **Cause:** The checker was wrong. `overloaded` is a documented answer, the testbed's banks do not resend a read after it, and the testbed's own checker accepts that.
- **Fix:** A read that is refused within the same 25 s is answered. A refused transfer, an unanswered read and a later refusal remain violations.
- **Cost:** This checker no longer notices needless refusals of reads.
- **Test:** `test_testbed_read_that_is_refused_in_time_is_answered`.
