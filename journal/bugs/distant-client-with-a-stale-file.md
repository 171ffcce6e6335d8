# A distant client never learned the new keys of all nodes

- **Found by:** a model that tested the clients on running processes.
- **Symptom:** At a round trip of 350 ms, with a file from before a rotation of all node keys, every `transfer send` failed with `no_quorum`, and the file never got its updates.
- **Cause:** Four handshakes and the fetch of the updates shared one connect timeout of 2 s. The retry had 4 s, but the request gave up after 3 s, and each new process began at 2 s again.
- **Fix:** Each later handshake, and the fetch, has its own timeout of 4 s, like a retry. With 2 s each it still failed at 800 ms, where a current file works. The fetch uses the key that the server has just shown, which saves one handshake.
- **Cost:** A server with an unexplained key can keep a connection attempt open for 10 s instead of 2. Requests go to other nodes after `resend_delay` all the same.
- **Test:** `updates::distant_client_learns_the_new_keys_of_the_nodes` in `dimora-client`.

## From a round trip of 1.4 s

- **Found by:** a model that tested the fixes for slow links. The sibling was found by a model, by reading.
- **Symptom:** At a round trip of 1.5 s, with a file from before a rotation of all node keys, `transfer send` failed with `no_quorum` and stored no update.
- **Cause:** The three round trips of the handshake that fetches the updates shared one timeout of 4 s, and so did all pages.
- **Sibling:** The comparison that detects a fork allowed 4 s for one or two whole handshakes. From a round trip of 1.4 s, or of 0.8 s to a node with a new key, it was skipped, and the client followed a fork although it reached correct nodes.
- **Fix:** In both, each round trip has 4 s, and so has each page of the fetch. That progress proves no key, so the server does not count as a working holder.
- **Result:** With real packet delay the transfer settles after 27 s at 1.5 s, and after 33 s at 1.8 s. With two of four nodes down, `no_quorum` comes after 3.4 s, as before (one run each).
- **Cost:** A server with an unexplained key can prolong an attempt by 4 s per round trip, and per page that has a missing update. A distant client's first outcome waits for the comparison. See `fork-comparison-ends-early.md` for its limits.
- **Tests:** `updates::each_round_trip_of_a_fetch_of_new_keys_has_its_own_timeout` and `former_keys_cannot_fork_a_file_whose_correct_nodes_are_distant` in `dimora-client`.
