# The first receipt after a silent primary was late

- **Found by** a model that ran `replace-four-silent` on a quiet host: 597 ms from the vote to the next receipt, against a limit of 500 ms. b6509b0 misses it too.
- **Cause:** The view change and the block's votes take about 250 ms at every load. The rest grew with the backlog: the successor's first cut had to cover all of it (I3), a cut is one block, and no receipt leaves before the block is executed whole. With 4 nodes in the cooldown the stall was 285 ms at 1,000 requests/s, 646 ms at 20,000 and 1,111 ms at 40,000.
- **Fix:** The successor spreads the backlog over up to 16 cuts, which voters accept only together ([the opening of a view](../view-opening.md)).
- **What failed:** A first cut that had to cover only a quarter of the backlog gave 311 ms in the simulator, but let a hostile successor omit a held batch.
- **Cost:** Up to 15 more blocks per view change, and as many more relayed proposals from each node to each peer.
- **Test:** `busy_processors::first_receipt_follows_the_vote_against_a_silent_primary_within_500_ms`, which measured 658 ms before, and `opening_is_accepted_whole_or_not_at_all`.
