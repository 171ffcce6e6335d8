# The scrub repaired nothing beyond a round trip of 2 s

- **Found by:** a model, by reading.
- **Symptom:** A node whose fetches took 2.1 s to reach its peers had not repaired a damaged segment after 60 s.
- **Cause:** A response had 2 s for its first block. The scrub raises its timeouts only for a response that has begun, since a peer without the block sends none.
- **Fix:** A response has at least two of the round trips that the link's handshake has measured, up to 20 s.
- **Cost:** A distant peer that lacks the block delays the repair by that time. So can a hostile one that prolongs its handshake, which already had 15 s once it had sent a block.
- **Test:** `maintenance::damaged_segment_is_repaired_from_a_distant_peer` in `dimora-node`.
