# A peer with a round trip of 1 s could never connect

- **Found by:** a model that tested the core, by reading.
- **Symptom:** With 3.6 s to open a connection, every attempt timed out for 60 s. A quorum that needs such a peer would stall after any restart.
- **Cause:** A connection takes three round trips, and had 3 s.
- **Fix:** It has 6 s. A second attempt starts after 3 s, so a link returns after a partition as early as before.
- **Cost:** One more socket per unanswered link. Round trips of 2 s or more still fail.
- **Test:** `peer_links::node_connects_to_a_peer_with_a_round_trip_of_over_a_second` in `dimora-node`.
