# Requests that had timed out were still uploaded, so their retries timed out too

- **Found by:** a model that tested the client on running processes. A model that tested the ISO 20022 messages found the same for one large pacs.008.
- **Symptom:** Of 16 concurrent bulks of 1.3 MB at 5 Mbit/s, 4 or 5 ever got an answer, after 83 MB and 140 timeouts, although all had settled. A message of 8,192 payments never got its statuses at 2 Mbit/s.
- **Cause:** A request of over 16 KiB went straight to its connection's queue, and its timeout ran while it waited there. Nothing removed it when it ended, and its retry waited behind it.
- **Fix:** Large requests wait in the dispatcher for a [window of bytes](../byte-windows.md), and their timers start when they leave. On a slow uplink the upload itself renews the timeout, for at most twice its time at 1 Mbit/s. A queued request fails with `NoQuorum` like any other, or once those before it have made no progress for the timeout, and is never sent. A connection that uploads only ended requests over a slow uplink is reset. The gateway's batcher needed no window of its own.
- **Result:** The 16 bulks take 35 s and 21 MB, without a timeout of a bulk or a single payment. The message takes one attempt of 35 s.
- **Cost:** A call with large requests can last longer than its timeout. A small request overtakes queued large ones. During the 60 s after the uplink was slow, a node that stops reading holds a request for 1 s per 110 kB, which was at most half of the timeout.
- **Tests:** `tests::uploads::{burst_of_large_requests_crosses_any_uplink_once_and_at_its_rate, requests_that_have_failed_are_not_uploaded}` in `dimora-dispatch`, and `slow_link` in `dimora`.
