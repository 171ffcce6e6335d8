# A node with a gap deleted its state for one damaged page

**Found by** a model that tested storage on real processes.

**How it showed.** A node had block 1 and a gap from a snapshot. After four changed bytes in a page file it deleted its checkpoint and id logs, executed up to the gap, and waited for over 100 s.

**Cause.** A first height of 1 stood for a log that can replace the state. And a snapshot needed a report from the core, which it sent only when the stored blocks were behind.

**Fix.** The executor and the page repair ask whether the log has no gap either. The core also reports when execution has stood still for 2 s. The snapshot then starts at once, unless
pages or an archive may end the wait, and may be at the node's own last block: its log keeps up with the peers', so they have no later one.

**Cost.** None measured.

**Tests.** `log_gaps::damaged_page_deletes_no_state_that_a_log_with_a_gap_cannot_replace` and `node_with_a_gap_and_no_checkpoint_fetches_a_snapshot_at_once` in `dimora-storage`;
`pruned_peers::node_that_has_lost_its_checkpoint_executes_again_on_an_idle_ledger` in `dimora-sim`.
