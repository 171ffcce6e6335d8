# A gateway whose callers held all its descriptors never reconnected

- **Found by:** a model that reviewed the code against what it uses, and showed it on running processes.
- **Symptom:** With a limit of 1,024 open files and 1,100 keep-alive connections, an outage of 3 s made every later payment fail with 504, beside a healthy cluster.
- **Cause:** The limit on connections was a constant. Each descriptor that a closed connection to a node freed went to a caller.
- **Fix:** The limit is the limit on open files less a reserve, and the gateway warns at its start if that is below 16,384.
- **Sibling:** Connections without a token could hold every slot. At the limit the oldest of them now makes room.
- **Not taken:** The node's listener leaves surplus connections in the backlog, and its budget reserves half of 1,024 descriptors for storage. A gateway's callers need the refusal at once, and those descriptors.
- **Cost:** Under a low limit, 144 fewer connections with 4 nodes and 180 with 13.
- **Test:** `gateway::recovery::callers_leave_descriptors_for_the_connections_to_the_nodes` and `callers_without_a_token_evict_only_each_other` in `dimora`.
