# A running node's damaged id index raised no alert

**Found by** a model that tested large ledgers on real nodes. The node rebuilt the index, but `DimoraDiskOutdated` stayed silent.

**Cause.** The executor counted damage only if it had to return to an earlier height than its checkpoint.

**Fix.** It counts every rebuild.

**Cost.** None known: only a counter changes.

**Test.** `history::damage_that_a_running_node_meets_in_its_id_index_is_counted`.
