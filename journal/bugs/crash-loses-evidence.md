# A restart just after the vote left a replacement without evidence

**Found by** a model that tested the `watchdog` area on real processes: 16 of 22 replacements had none.

**Cause.** The vote was durable, and its complaints were not. So the restarted nodes ended the view with nothing to endorse. An
endorsement was also lost with the admission queue, if the node crashed before its lane sealed it.

**Fix.** The journal holds the complaints with the vote, and the endorsed evidence until a delivered block has it. Both use the
existing record for a proof. A start submits the evidence again, and the ledger ignores a second copy.

**Cost.** Two more journal records per replacement, and at most one unordered endorsement per node of the cluster in a checkpoint.

**Test.** `replacement_leaves_evidence_whenever_all_nodes_crash`, at 20 instants after the vote.
