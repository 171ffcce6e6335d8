# After one burst, a fixed number of callers kept failing as `Overloaded`

- **Found by:** a model that tested the client library on running processes.
- **Symptom:** 1,000 tasks that repeated each failed `send_transfers` lost 35 to 62% of their calls from one burst of 2 s until the end of the run.
- **Cause:** The client fails requests while its demand, the submissions less the receipts, reaches new maximums. It recognized a retry by its digest, but `send_transfers` signs each call with a new nonce. So every failure raised the demand, which caused further failures.
- **Fix:** A request is a retry if it has the first transfer id of one that has just failed. It counts as a resend only under the same digest.
- **Rejected:** Counting the pending requests instead. An open load with a backlog of N then looks like N callers, so either its waits grow without a bound, or the callers still fail.
- **What remains:** Callers that drop a failed call and go on to the next look like an open load. So do retries of reads and of decisions under a new nonce.
- **Cost:** None while no request has failed.
- **Test:** `tests::send_window::callers_with_a_fixed_concurrency_stop_failing_after_a_burst` in `dimora-dispatch`.
