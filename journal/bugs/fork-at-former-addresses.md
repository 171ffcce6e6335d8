# Servers at former addresses ended the fork comparison

- **Found by:** a model that tested the fork comparison.
- **Symptom:** With former keys at the former addresses of 2f+1 nodes, a client stored a forked file from a round trip of 70 ms, although its file had the current addresses.
- **Cause:** The comparison raced all addresses of a node, under any key, and counted the winner's list as the node's.
- **Fix:** It asks the current address. A former one is asked only if that is unavailable, and its list can show a fork but counts for no node.
- **Cost:** If over f current addresses are silent, the comparison takes 4 s longer, once per stale file.
- **Test:** `updates::lists_from_former_addresses_do_not_end_the_comparison` in `dimora-client`.
