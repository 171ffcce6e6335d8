# `node handover` ignored the addresses of `node.toml`

- **Found by:** a model that fixed the handling of addresses, by reading.
- **Symptom:** Behind NAT, or after a move without a command, it exited with 3, although it ran beside the node.
- **Cause:** It dialled only the cluster file's addresses.
- **Fix:** Every second attempt uses `listen_address`, with loopback for an unspecified one, and `peer_addresses`.
- **Cost:** None.
- **Test:** `node_replacement::handover_uses_the_addresses_of_the_node_file` in `dimora`.
