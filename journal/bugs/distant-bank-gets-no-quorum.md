# A distant bank got `no_quorum` from a healthy cluster

- **Found by:** models that tested the clients and the payment tools.
- **Symptom:** At a round trip of 1 s, `transfer send` with a current cluster file failed with `no_quorum`, whatever its `--timeout`.
- **Cause:** All three round trips of a handshake shared the connect timeout of 2 s. After f+1 such timeouts the quorum counted as lost, although the retries were about to succeed.
- **Fix:** Each round trip has its own timeout. A node that has proved its key, and has requests waiting, counts as a working holder, so unreachable nodes are no lost quorum unless a node reports one.
- **Cost:** A node that answers each step as late as it can keeps a handshake open for 6 s instead of 2. Requests go to other nodes meanwhile.
- **With a stale file:** see `distant-client-with-a-stale-file.md`.
- **Later:** The connect timeout is 2.2 s, so that a round trip of 2 s fits (`handshake_with_a_round_trip_of_2_s_is_not_restarted`). A silent node is given up 200 ms later.
- **Open:** From a round trip of about 2.2 s a healthy cluster still looks unreachable. A client that has heard nothing cannot tell it from an outage, which it must report after about 3 s. Through a TCP proxy, which joins the first two round trips, 1.0 and 1.4 s passed and 1.9 s failed.
- **Tests:** `timeouts::handshake_that_advances_beyond_the_connect_timeout_is_no_lost_quorum` and `outages::failed_handshakes_are_no_lost_quorum_while_a_retry_is_in_its_last_round_trip` in `dimora-client`. The rest: `round_trip_beyond_the_connect_timeout_is_no_lost_quorum` (expected to fail).
