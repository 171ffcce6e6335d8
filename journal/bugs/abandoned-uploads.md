# Requests that no caller waited for stayed in the upload queue without a timeout

- **Found by:** a model that tested the [byte windows](../byte-windows.md) on running processes.
- **Symptom:** 20 callers sent one bulk each at 2 Mbit/s, and repeated it after their HTTP timeout of 12 s. 14 got no receipt in 90 s, and a new bulk then waited 87 s behind the abandoned ones, which all executed.
- **Cause:** A queued request did not expire while the queue advanced, and nothing told the dispatcher that its future had been dropped. A retry has a new nonce, so it was queued again. The tasks of a file likewise outlived their HTTP request.
- **Fix:** The future of a request of over 16 KiB reports its drop. A queued request whose calls are all abandoned expires at the timeout after its submission, as it did in 0.3.0. A dropped import aborts its tasks.
- **Rejected:** Removing the request at the drop. `Client::submit` promises that a drop does not withdraw it, and on a fast link a burst passes through the queue too.
- **Cost:** One comparison of its length for a small request, and one scan of the queue per tick. Neither was timed. Abandoned requests still occupy the queue for up to one timeout.
- **Tests:** `tests::uploads::queued_request_expires_once_all_of_its_calls_are_abandoned` in `dimora-dispatch`, `timeouts::queued_request_of_a_dropped_future_is_not_sent_after_the_timeout` in `dimora-client`, and `dropped_guard_drops_the_future_of_its_task` in `dimora-gateway`, which covers only the guard.
