# The audit called a refused read unanswered

- **Found by:** a model that ran the fault scenarios on a busy host.
- **Symptom:** `python3 -m audit testbed` reported 12 reads with the outcome `refused` as `unanswered_transfer`.
- **Cause:** The checker was wrong. `overloaded` is a documented answer, the testbed's banks do not resend a read after it, and the testbed's own checker accepts that.
- **Fix:** A read that is refused within the same 25 s is answered. A model that read this change found that a run with every read refused then passed. So a refusal is now an `unjustified_refusal` unless the bank sent over 5,000 reads in a second, or one of its transfers waited 1 s during the read. For a bank without transfers at that time, any bank's transfer counts. A refused transfer, an unanswered read and a later refusal remain violations.
- **Cost:** The checker does not notice a needless refusal of a read while that bank's transfers are slow.
- **Tests:** `test_testbed_read_is_refused_only_under_overload` and `test_altered_testbed_row_is_detected`.
