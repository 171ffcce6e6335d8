# `cluster update` succeeded without the new era

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** A rolled-back receipt stayed valid, and a node of the old era kept running.
- **Cause:** The plan had used an older cluster file, so the record's number was one that the bank had passed. Parties ask only for later numbers.
- **Fix:** `cluster update` checks that the nodes have its last update, and otherwise reads their lists for an unknown era. f+1 such nodes make it fail with `incompatible`. A node does the same with a peer that it does not see voting, and stops on a verified start.
- **Not taken:** Adopting that era. A cluster file only advances, which protects it against former keys. A new field in the page would have needed a wire version.
- **Cost:** One more page from each node.
- **Test:** `resume::sources::party_with_updates_that_an_era_has_dropped_*`.
