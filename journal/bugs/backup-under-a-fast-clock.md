# A backup under a fast clock silenced the alert

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After a `backup create` with the clock 30 days ahead, `dimora_backup_age_seconds` stayed 0 under the corrected clock, so `DimoraBackupOld` could not fire.
- **Cause:** A negative age was reported as 0.
- **Fix:** It is reported like a missing backup. The alert then asks for a new one, which replaces the time.
- **Cost:** A clock that is set back just after a backup shows none for the length of that step.
- **Test:** `backup_under_a_fast_clock_has_no_age` in `dimora-node`.
