# A command-line test failed by chance with "port is not free"

- **Found by:** a model that ran CI on a busy host.
- **Symptom:** Once, `local start` could not bind the last port of a block that its test had just reserved and probed.
- **Cause:** By reading: the probe was a listener, and a child that another thread spawns holds a copy of every descriptor until it executes its program.
- **Fix:** The probe connects to the port, and binds nothing.
- **Cost:** None.
- **Test:** None of its own, since the race was not reproduced.
