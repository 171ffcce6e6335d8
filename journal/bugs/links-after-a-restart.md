# A restart exceeded the bound on a lane's links

- **Found by:** the simulator, at seed 221190: `Memory`, 18 acked links against 16.
- **Cause:** A node acks up to 1,024 batches above the *committed* cut, also while its log is behind that cut. A restart forgets the commits, and rooted the lane's chain at the last block, so the chain held every logged batch. A certificate names each link up to its highest ack. By reading, one with over 1,024 links would have been rejected by the peers as invalid. So the check was right.
- **Fix:** The chain stops at the limit on acks. The other batches stay in the store, and join it as commits move its root.
- **Not taken:** Rooting the chain at the journal's lock. A lock does not cover the commits that a node has learned from replies.
- **Cost:** None known: the node could not ack beyond that limit before either.
- **Test:** `bounded_state::restart_with_a_log_far_behind_the_acks_keeps_the_limit_on_links` in `dimora-sim` (57 links without the fix), and the seed.
