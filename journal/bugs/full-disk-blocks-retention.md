# A failed compaction kept a node from pruning

**Found by** a model, as a lead from reading (area `operator`).

**How it showed.** When a table or a compacted segment could not be written, as on a full disk, no segment was pruned or archived.

**Cause.** The error ended the step before the retention, and the next step met it again.

**Fix.** Both writes are optional, so their error is logged and the step goes on.

**Cost.** That segment stays uncompacted.

**Test.** `device_errors::a_node_prunes_although_it_cannot_write_a_table`.
