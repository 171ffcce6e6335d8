# The audit demanded evidence for a view that a resumption had ended

- **Found by:** a model that ran the audit on release 0.3.0.
- **Symptom:** The audit exited with `missing_evidence`.
- **Cause:** It demanded evidence for each view in which a fault had included the master, even if the view outlasted that fault. A resumption then ended the view, which leaves no evidence.
- **Fix:** Such a view needs evidence only if it ended during the fault. A master that should have been replaced and was not is still `missed_replacement`.
- **Test:** `test_skipped_view_needs_evidence_only_if_a_fault_has_ended_it` in `audit`, with two cases that need evidence.
