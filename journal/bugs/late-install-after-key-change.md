# A late `resume install` failed after a change of keys

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** With the new cluster file, the base's certificates needed a revoked key. A node whose own key had changed in the era was not in the record.
- **Cause:** The installation read the base under the new era's keys, and looked the node up only in the record.
- **Fix:** It reads the base under the cluster file as it was before the era, and the record's state hash proves the result. It also finds the node in the era's committee.
- **Cost:** None known.
- **Test:** The campaign's last era, and `resume::sources::node_whose_key_has_changed_*`.
