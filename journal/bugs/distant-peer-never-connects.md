# A peer with a round trip of seconds could never connect

- **Found by:** a model that tested the core, by reading, and for 2 s and more by a model that tested the fixes for slow links.
- **Symptom:** With 3.6 s to open a connection, every attempt timed out for 60 s. After a first fix, a step of 4 s on one node's links closed its connections until the delay ended. With f nodes down the ledger stalled for as long: waits of 60 s, against 19 s now.
- **Cause:** A connection takes three round trips. The dialer allowed 3 s and then 6 s, and the acceptor 5 s, although votes count up to a round trip of 10 s.
- **Fix:** One attempt has 23 s for TCP and TLS, and its hello 6 s more than those took. A second attempt starts every 3 s beside it, so a link returns after a partition as early as before. The acceptor allows 20 s, unless the dialer is a client.
- **Cost:** One more socket per unanswered link. A socket that sends nothing keeps its handshake slot for 20 s instead of 5, unless it is evicted. A step of 4 s still closes the connections once, since it cannot be told from a partition.
- **Tests:** `peer_links::peer_receives_messages_over_a_round_trip_of_four_seconds` and `node_connects_to_a_peer_with_a_round_trip_of_over_a_second` in `dimora-node`.
