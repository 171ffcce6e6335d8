# A node far behind exceeded the bound on a lane's digests

- **Found by:** a model that tested slow syncs in the simulator: `Memory` failed by 3 of 8,193 digests. Three attempts to repeat that run passed, so the cause was found by reading and shown on one lane.
- **Cause:** A lane kept 4,096 digests *above* the next block, beside those of that block's own batches. It also pruned only at a new tip, and not after the links of a certificate or a stored batch had identified ancestors.
- **Fix:** The next block's digests count towards the 4,096, and each of those steps prunes.
- **Cost:** None known: a block spans at most 1,024 batches of a lane, and its own digests always stay.
- **Test:** `lane::tests::digests_of_the_next_block_count_towards_the_limit` in `dimora-consensus`.
