# Two faults that further seeds of the backup histories show

**Found by** a model that ran `backup_histories` with more seeds. Neither gives a wrong answer.

## `verify ledger` refused a backup that restores (seed 7020): fixed

**Cause.** The node had rebuilt its history and then lost its newest segment, so the history was ahead of the log.

**Fix.** In a backup, the entries after an account's last derived one are not compared, since every restore drops them. In a data directory they still fail the check, since the node serves them.

**Cost.** A backup can hold unchecked entries that nothing reads. An evidence file that is ahead of the log still fails the check, because an operator may copy it to a node.

**Test.** `history::a_backup_of_a_node_that_has_lost_its_newest_segments_verifies`.

## A restore of a pruned log lacks its oldest entries (seeds 6056, 6068, 6165): open

It lacks up to 63 entries per account from its oldest blocks, and refuses them. An earlier backup with an earlier checkpoint may have yielded them.

**Cause.** The history stores a running hash every 64 entries, and these share one with pruned entries.

**Attempt.** The restore kept such entries if each pointed at a transfer of the certified log, in its currency, and the balances followed. That passed the test, but the restored node
then served a forged time from a backup with one flipped bit, so it was undone. More checks cannot prove the oldest balance, or that a transfer settled.
A proof needs each account's running hash at the first block, which only the pruning could compute. That is a new file in every directory and backup, and was not built.

**Design, not built.** A link of the running hash never spans two blocks, so a hash at any block boundary proves the entries after it, whoever supplies it.
Before it deletes a segment, the pruner would hash the pruned entries of each account's boundary chunk, and store the entry count and the hash in one file:
48 bytes per account. `check_chunk` would start there for a chunk that has unreadable entries, and the import would mark those as missing. Backups, bases and
`ChunkProver` would carry the file. A pruning then reads up to 63 entries per account. A log that is already pruned gains nothing until its boundary has
left that chunk, which for a quiet account is never, so it needs one start from a checkpoint's hashes.

**Tests.** `known_issues::a_restore_of_a_pruned_log_keeps_the_entries_of_its_oldest_blocks` is expected to fail. `restore::a_forged_entry_beside_pruned_ones_is_never_served` catches the attempt.
