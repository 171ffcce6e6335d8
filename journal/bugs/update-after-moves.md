# `cluster update` threw away the updates that it needed

- **Found by:** models that tested administration and checked a record, on running processes.
- **Symptom:** Once 2f+1 nodes had moved, `cluster update` and `admin` reported no quorum on every run, and the first `status` missed the moved nodes.
- **Cause:** Each node was asked once, at the addresses from before the first answer, and the updates that had arrived were stored only on success.
- **Fix:** The nodes are asked again whenever one's key or address has changed meanwhile, without the back-off from its old address. Proven updates are stored whatever follows.
- **Afterwards:** a model that tested the fix locked an owner out: the others had moved, and `set-node-key` stopped the only node that the owner's file reached. The guide now updates the file before that command.
- **Cost:** One more round of queries after a change.
- **Test:** `moves::file_gets_current_from_the_only_node_that_has_not_moved`.
