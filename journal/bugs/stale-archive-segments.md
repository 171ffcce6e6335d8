# Old archived segments hid blocks from the tools

**Found by** models, in the areas `operator` and `record`, and in a review of slips for the scrub.

**How it showed.** After a node with an archive had lost its data disk or was restored, `verify ledger` and `backup create`
reported a missing block for good. After a later move of that archive, the scrub could not adopt it either.

**Cause.** The new segments have other boundaries. The node ignored the old ones, but the tools read them, and the last old one
hid the rest of the new one in which it starts. The scrub tried only the last candidate in a gap.

**Fix.** The tools and the scrub share one rule: a segment that `archive-list` lacks counts only if it holds the last block of a
gap, by hash. A clean scrub pass renames those whose blocks are archived again.

**Cost.** The tools read the table of each segment that overlaps a stale one.

**Test.** `archive::segments_from_before_a_lost_disk_hide_no_block_from_the_tools_or_the_scrub`.
