# Evidence that a start could not read stayed unread

**Found by** a model, by reading, and reproduced on a simulated disk.

**How it showed.** After a read error at the start had passed, a node served no evidence of that view until a rebuild, or until a restart if all nodes prune.
A read error in a query left `incomplete_history` just as long. Both also recorded a loss of account history.

**Cause.** Only the start listed the files, and one flag that only a rebuild cleared stood for all missing evidence.

**Fix.** The node keeps the missing views, and reads their files again every 30 s. A read error of evidence records no loss of history.

**Cost.** One open per missing view every 30 s, and the probe of the device for each file with a bad sector.

**Changed check.** `a_start_in_an_outage_that_passes_every_probe_loses_no_history_or_evidence` now requires that unreadable evidence sets `lacks_history`, which `status` reports, and not `is_history_incomplete`.

**Test.** `pruned_rebuild::evidence_is_served_after_its_read_error_although_all_nodes_prune`, seen failing.
