# The bank service is a crate without I/O

**Problem.** The simulator runs no admission, and bugs of resends and overload lie between its imitation of the client and the core. The node's
admission read the clock, held tokio channels in its pending table, and was spread over four tasks and two mutexes, so only a running node could test it.

**Decision.** `dimora-service` has the same rules, in the same order, with the same limits. Inputs are `handle_*` with the time, and outputs are
`poll_effect` and `poll_deadline`. The credit scheme of 28f8c56 is not taken: it saved 22 to 44% less in an overload.

| choice | alternative | why |
|---|---|---|
| `handle_request` returns its refusal | an effect | The session writes it at once, with no queue between. A refusal must be cheap |
| The directory and the status are arguments | inputs that the shard stores | A stored copy lags. A new key must be honoured before a receipt reports the change, and a node that shows `voting` must admit |
| The checks of key changes are a trait of the driver | moving them | They read the cluster file's updates and the peers' reports, which the simulator does not have |
| An effect names a block and indexes, and the driver builds the proofs | finished messages | The proofs cost more than the routing, and need no lock |
| The driver builds them before it queues them | building them in the session | A client that does not read would keep 10 s of whole blocks in memory |
| Shards share the pending bytes and the share as atomic gauges | a part of the table for each shard | The bank with 45% of the load would be refused while the other parts are empty |
| One `ShareController` per node | one per shard | It cuts the share to 0.6 of the largest holding. In a shard of small banks, that is a small bank's |
| `BlockMatcher` is apart from the shards | a copy in each | A block is matched once, without visiting an outcome |

Three things differ from before, none of them in a rule:

- The verifier reports an invalid signature to the shard itself, without passing through the core.
- Expiry has its own deadline. It ran on the core's status before, at the same interval.
- Requests that are refused together are refused oldest first, and receipts go out in the order of the connections. Both followed a hash table's order,
  which a seeded simulation cannot have.

The crate has no import cycle. Sockets, buffers, connection limits and queries stay in the node.
