# Peers never connected to a node that answers at two addresses

- **Found by:** a model that tested the core on running processes.
- **Symptom:** With round trips over 250 ms and a former address that still worked, a restarted node stayed `starting` for good. A second one stalled the ledger.
- **Cause:** The dialer raced whole handshakes and kept the first. The node kept the last, so the loser evicted the winner.
- **Fix:** The race ends with TLS, and only the winner sends its hello.
- **Cost:** None known.
- **Test:** `node_at_two_addresses_gets_one_connection`.
