# Two faults that further seeds of the backup histories show

**Found by** a model that ran `backup_histories` with more seeds. Both are open, and neither gives a wrong answer.

| how it shows | cause | why it is open | test in `known_issues`, expected to fail |
|---|---|---|---|
| A restore of a pruned log lacks up to 63 entries per account from its oldest blocks, and refuses them. An earlier backup with an earlier checkpoint may have yielded them (seeds 6056, 6068, 6165) | A running hash covers 64 entries, and these share one with pruned entries | Nothing else in the copy proves them, and an unproved entry could be forged | `a_restore_of_a_pruned_log_keeps_the_entries_of_its_oldest_blocks` |
| `verify ledger` refuses a backup that restores (seed 7020) | The node had rebuilt its history and then lost its newest segment, so the history is ahead of the log | Not attempted. To accept such entries would also hide forged ones from the check | `a_backup_of_a_node_that_has_lost_its_newest_segments_verifies` |

**Cost.** None, since nothing has changed.
