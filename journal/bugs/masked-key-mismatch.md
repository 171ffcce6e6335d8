# A former address hid a node's new key

- **Found by:** a model that tested administration on running processes.
- **Symptom:** After every node had moved and then replaced its key, a bank with the file from between could neither pay nor update it.
- **Cause:** Of the attempts at a node's addresses, the last error was returned. That was the oldest address's "connection refused", and only a key mismatch fetched updates.
- **Fix:** Each address is handled by itself: a mismatch fetches updates there at once, so a former address that drops packets cannot hide it either. A connection attempt starts again when an update changes the node. The error shown is the newest address's.
- **Not taken:** Preferring the mismatch among the errors. It waits for every address, and a silent one outlasts the connect timeout.
- **Cost:** None known.
- **Test:** `moves::file_gets_current_after_every_node_has_moved_and_then_replaced_its_key`, which fails on b6509b0, and a seeded sequence of moves and key changes, which passes there too.
