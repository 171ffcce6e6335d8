# A node with an empty disk never found its moved peers

- **Found by:** a model that checked a record of requests under faults.
- **Symptom:** The node stayed `starting` for good, although its peers were connected to it.
- **Cause:** It had kept the peers' new addresses only in its data directory, and updates were only fetched, by dialling. Peers with new keys were refused too.
- **Fix:** The node that dials also offers proven updates, with a new query that any key may send. A node that votes in a quorum ignores them, so they are no load on a healthy one. At first it refused them, which the metrics counted and a test caught. Nodes exchange updates every 2 s, not every 60 s, while they do not see each other vote. That also serves a node that was cut off during its peers' key changes.
- **Not taken:** A peer message cannot reach a node that does not know the peer's key. Writing to the cluster file does not help a new machine with an old file.
- **Cost:** One more query type. Each node dials a missing peer once more every 2 s.
- **Test:** `moves::node_with_an_empty_disk_and_its_first_file_finds_peers_that_have_all_changed`.
