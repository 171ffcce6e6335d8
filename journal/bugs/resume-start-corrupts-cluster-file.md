# `resume start` wrote a cluster file that no program loaded

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** With `--accept-updates` every step succeeded, and then every program refused the file.
- **Cause:** Loading rejected an era behind an update without a receipt, before any digest could accept that update.
- **Fix:** Such an era loads, and counts once the updates before it are accepted or get their receipts. `resume start` parses the new file first.
- **Cost:** None known.
- **Test:** `resume::sources::era_starts_behind_an_accepted_update_*`.
