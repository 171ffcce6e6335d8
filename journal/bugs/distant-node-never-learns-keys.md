# A distant node never learnt its peers' new keys

- **Found by:** a model that tested flow control and slow links.
- **Symptom:** A node with a round trip of over 2.5 s, which had missed f+1 key changes, had no quorum after 120 s.
- **Cause:** An exchange of updates had 10 s, and its first page takes 4 round trips, or 6 from a peer with a new key. The node also dialled as a client, whose handshake the peer ends after 5 s.
- **Fix:** One exchange has 90 s. After 10 s, exchanges of 10 s run beside it, so that TCP's back-off does not delay an update beyond the end of a partition. The handshake claims a peer's priority and timeout.
- **Result:** With real packet delay the node joins after 34 s at a round trip of 3 s, and after 83 s at 6 s (one run each).
- **Cost:** One more socket per peer while an exchange is unanswered.
- **Test:** `peer_links::node_fetches_updates_over_a_round_trip_of_four_seconds` in `dimora-node`.
