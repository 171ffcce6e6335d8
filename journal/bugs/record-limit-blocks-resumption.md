# A large record made a second resumption impossible

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** After 750 kB of lost commands, every plan from the same backup exceeded 1,500,000 bytes.
- **Cause:** The new record held the lost one, and its commands again.
- **Fix:** If that does not fit, the record omits the lost ones, and rule version 5 takes them from the cluster file. The error for too many lost commands names `--omit-command`.
- **Cost:** Programs of 0.3.0 may refuse such a record, if it repeats changes of members. So the long form stays wherever it fits.
- **Test:** `resume::lost_commands::large_record_*`.
