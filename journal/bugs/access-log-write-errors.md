# Lines of the access log were lost without a count

- **Found by:** a model that reviewed the code against what it uses, and showed it on running processes.
- **Symptom:** On a full disk the log got no line, and its counter of dropped lines stayed at 0.
- **Cause:** `tracing-appender` counts only the lines that overflow its queue, and discards write errors.
- **Fix:** The file counts the lines that it refuses, and warns once per series of failures.
- **Cost:** None on the request's path.
- **Test:** `gateway::recovery::lines_that_the_access_log_refuses_are_counted` in `dimora`.
