# On a slow uplink a client's own copies starved its large requests

**Found by** models that tested the clients and the payment files (`clients`, `files`).

**How it showed.** At 2 to 4 Mbit/s, a bulk request of 1.3 MB and an import of 40,000 rows timed out in every attempt.

**Cause.** The resend delay and the silence timeout ran from the submission, whatever the size. Copies to f+1 nodes shared the link with the original, and the connections were then closed as silent.

**Fix.** A ping follows each request of over 16 KiB, and its pong starts the timers. Without a pong they start once the request would have crossed 1 Mbit/s, or after half the timeout. Copies are uploaded one at a time.
The end of the write was rejected as the signal, since buffers and proxies accept megabytes at once.

A model that tested the fix found that paused nodes got that time too, one after another. A node now gets it only after it has answered a ping that precedes the request.

**Cost.** A node that withheld a pong held a large request for up to 5 s. So this now applies [only once the uplink is shown to be slow](large-request-not-resent.md).

**Tests.** `dispatch::tests::uploads` in `dimora-client`.

**Second find**, by a model that tested this fix. At 2 Mbit/s every run of an import still stopped at the same row: it submitted 8 requests at once, and the timeout of the last
included its wait behind the others. The window now starts at one request and follows the measured latency, in bytes: a window of requests failed again once long references followed short ones. That costs up to three more round trips per import, and one request
at a time if each takes over a third of the timeout. Tests: `window_fills_a_fast_link_and_never_exceeds_the_timeout_on_a_slow_one`, `import_without_a_cluster_is_unknown_and_stops_sending`.

**Third find**, by a model that ran imports against 13 nodes behind a limited link.

- At 1 to 1.3 Mbit/s, 2 of 40 imports timed out here, and 9 of 18 for the tester on a release build. A trace showed that the entry node's leading ping went unanswered behind earlier copies, and only a first holder's answer counted as evidence of a slow uplink. Now any node's does, and 40 of 40 passed, which alone is weak evidence. Test: `copies_show_a_slow_uplink_while_the_entry_node_is_silent`.
- Tried and dropped: closing the connections that still upload an answered request. Alone it left 5 of 40 failing. Beside the fix it saved about a sixth of the bytes, and costs handshakes on fast links.
- Open: at 256 kbit/s an import with long references fails with any timeout, and can get `no_quorum`, because an upload gets only the time of 1 Mbit/s (`request_crosses_an_uplink_of_200_kbit_s`).
- Tried and taken back: letting that time grow with the timeout. Imports then passed down to 128 kbit/s. But a model that tested it with a timeout of 60 s had one stalling node hold a request on a fast link for 17 s instead of 3.4 s, and four for 46 s instead of 11.8 s. A measured rate would not help, since the node decides when it confirms. Test: `longer_timeout_gives_a_stalling_node_no_more_time_after_a_slow_uplink`.
