# A resumption lost a pruned ledger's retained entries

- **Found by:** a model that tested resumptions on running processes.
- **Symptom:** With one surviving disk, none of the 48,000 retained entries could be read afterwards.
- **Cause:** The base omitted the blocks before its checkpoint, and their entries with them. Without block 1, nodes took entries only from f+1 peers.
- **Fix:** That of [the omitted blocks](base-omits-blocks.md). The outcome stream of those blocks still needs f+1 nodes with their own directories, and the plan says so.
- **Cost:** The plan and each restore copy the whole log. `journal/resumption.md` has the times.
- **Test:** `resume::campaign::random_resumptions_keep_the_retained_history_of_a_pruned_ledger`.
