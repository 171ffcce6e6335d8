# Node tests failed by chance with `NoQuorum`

- **Found by:** a model that ran the suite on a host with a load average of 180.
- **Symptom:** In 2 of 4 runs, two to four node tests that ran at the same moment got `NoQuorum` in place of a receipt. 38 runs of parts of the suite, and a probe of sync and scheduling delays in another process, showed nothing.
- **Cause:** Stopping the test process for 1.2 s gives the same refusals in the same tests. A node that has heard no peer for a second must refuse, so the tests were wrong to assume that no such pause occurs. What paused the process was not found.
- **Fix:** The tests' raw client repeats a request while the refusal names fewer voters than there are running nodes. Every other answer counts as before. CI runs six tests at once, not one per core.
- **Cost:** None: the command-line tests took 418 s with 32 at once and 384 s with 3, on a busy host.
- **Test:** The node tests, with the process stopped for 1.2 s at several points. Tests that count refusals can still fail after such a pause.
