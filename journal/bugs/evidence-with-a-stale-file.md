# `verify evidence` did not wait for a stale file's updates

- **Found by:** a model that read the client; then shown on running nodes.
- **Symptom:** After three of four nodes had moved, genuine evidence that needs a revoked key was rejected with `revoked_key`. By reading, nodes that a forked update names could also have confirmed evidence before the fork was found.
- **Cause:** The command asked each node once, and used the answers before the updates were compared.
- **Fix:** It asks as `status` does: it compares the updates, and asks again if a node's key or address has changed.
- **Cost:** With a stale file, a connection to each node and a second query.
- **Test:** `format_1::evidence_is_confirmed_under_the_updates_that_a_stale_file_lacks` in `dimora`. `dimora-client` tests the comparison.
