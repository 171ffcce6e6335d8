# Restores that kept the journals stalled the ledger with no way back

**Found by** a model that reviewed the storage ([review-storage-3.md](../review-storage-3.md)), by reading.

**How it showed.** In the simulator, all nodes went back to an earlier log with their journals. All showed `voting` and no problem, and no block
followed. The guide said that `data.old` had the only copy of the blocks and an outdated journal.

**Cause.** A node votes without the blocks that its journal names, and the diagnosis knew only pruned blocks. The guide had no way back.

**Fix.** `backup restore --previous` carries the journal together with the later blocks and the pending batches, and refuses if one of those blocks is damaged.
After a journal that was copied by hand, a node reports `block_unavailable` when a committed block stays out of its log and those of 2f peers. The way back is then
`data.old` with the newer journal, which a start treats like a log that has lost its last commits.

A model that tested it then stalled a cluster of archiving nodes with it. The backup ended inside a segment that was archived since, and the scrub took only archived segments
that start after its own. It now completes its own from one that starts earlier (`archive::a_gap_is_filled_from_an_archived_segment_that_starts_before_it`).

**Not taken.** Signing nothing until the log has reached the journal would keep `data.old` current. But a node with a damaged log must vote at once,
or damage on f+1 nodes would stall the ledger.

**Cost.** A flag, and the space of the later blocks.

**Tests.** `restore::a_restore_carries_the_votes_*` and `a_restore_refuses_to_carry_*`, and `lost_directories::restores_that_carry_the_votes_on_every_node_keep_the_later_blocks` on real nodes.
`carried_journal::stall_without_the_later_blocks_is_named_and_ends_on_the_replaced_disks` in `dimora-sim`. Without the change it fails at
the missing report.
`lost_directories::replaced_directories_with_the_newer_journals_end_a_stall_without_the_later_blocks` in `dimora` takes the way back on real nodes. Its first
version went back on all four and stalled again, by reading for lack of the batches that were ordered meanwhile. So at most 2f may go back.
