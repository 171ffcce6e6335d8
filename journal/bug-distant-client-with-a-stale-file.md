# A distant client never learned the new keys of all nodes

- **Found by:** a model that tested the clients on running processes.
- **Symptom:** At a round trip of 350 ms, with a file from before a rotation of all node keys, every `transfer send` failed with `no_quorum`, and the file never got its updates.
- **Cause:** Four handshakes and the fetch of the updates shared one connect timeout of 2 s. The retry had 4 s, but the request gave up after 3 s, and each new process began at 2 s again.
- **Fix:** Each later handshake, and the fetch, has its own timeout of 4 s, like a retry. With 2 s each it still failed at 800 ms, where a current file works. The fetch uses the key that the server has just shown, which saves one handshake.
- **Cost:** A server with an unexplained key can keep a connection attempt open for 10 s instead of 2. Requests go to other nodes after `resend_delay` all the same.
- **Test:** `updates::distant_client_learns_the_new_keys_of_the_nodes` in `dimora-client`.
