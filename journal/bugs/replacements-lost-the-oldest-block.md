# Replacing every disk in turn lost the oldest block of a pruned log

**Found by** a model that tested the signals of a refill.

**How it showed.** After each of four disks had been emptied and `status --wait --history` had succeeded, no node had the oldest block that the rule kept.

**Cause.** A segment starts with the proposal before it. A peer served only the proposals of its blocks, so each copy started one block after its source.

**Fix.** A peer serves the proposal with which its log starts, and the last fetched segment begins at the peer's first block.

**Not fixed.** The signals still excuse that one block, so it is lost if a fetched segment happens to begin right after it on every node that prunes.

**Cost.** None.

**Tests.** `retention::a_node_reports_the_unreleased_history_that_it_cannot_regain` in `dimora`. `gaps::the_only_missing_block_is_awaited_if_it_is_the_oldest_of_the_peers` in `dimora-storage` is expected to fail.
