# The snapshot of a move failed with a stale cluster file

- **Found by:** a model that tested the operator's tools on running processes.
- **Symptom:** After all other nodes had moved, `backup create --snapshot` on the stopped node exited with 2 in about one stop of eight, and `cluster update` with 3.
- **Cause:** The last block lacked a certificate, and the file's only working address was the stopped node's own.
- **Fix:** The guide runs `cluster update` before the stop, as it does for a new key.
- **Test:** `procedures::procedures_run_as_written` in `dimora` runs the step. No test moves the other nodes first; the tester's control, which is the new order, passed 15 stops.
- **Cost:** One more step in the guide.
