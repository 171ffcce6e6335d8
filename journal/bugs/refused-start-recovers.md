# A start with a replaced key recovered the directory before it refused

**Found by** a model that reviewed the storage (`../review-storage-2.md`), by reading.

**How it showed.** After a kill between the block that replaces the key and its checkpoint, or with a damaged checkpoint, the refused start had changed files.

**Cause.** Only execution shows whether a command succeeds, and the early check executed in a scratch copy of the whole id log. So it ran only in rare cases.

**Fix.** No bank's request can change a command's effect on the members. The check executes only the operators' requests, in memory, and runs at every start.
A start without a checkpoint still skipped it if older blocks were archived, so the check now reads the archive too.

**Cost.** A start reads the blocks after its checkpoint twice, and without a checkpoint the whole archive.

**Tests.** `owner_key::a_key_that_is_replaced_after_the_last_intact_checkpoint_changes_nothing`, `a_key_whose_command_is_behind_a_damaged_block_changes_nothing`
and `a_replaced_key_changes_nothing_if_the_state_must_be_rebuilt_from_the_archive`.

**Open.** A journal of 96ac404 that ends at a consensus checkpoint names no writer, so the first node that starts on it keeps it. Of 16 directories of that release, 3 ended so,
all of nodes that had stopped 11 s after the quorum was lost. Two other signs were measured on them. The signers that its last 15 certificates share named the writer of 9 directories,
but of none of those 3. `journal.spare` exists only after a kill, and the upgrade stops the nodes cleanly (`known_issues::a_start_on_another_nodes_directory_of_format_1_can_be_undone`).
