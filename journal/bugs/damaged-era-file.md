# A node with a damaged `current-era` named no remedy

**Found by** a model that flipped bits after killing all nodes.

**How it showed.** With the file and its copy damaged, the start failed with a plain report of damage.

**Cause.** Nothing else tells the era of the journal, or whether the node has promised to leave that era, so the refusal is right. It had no message of its own.

**Fix.** The message says to restore from the data directory itself, which keeps the blocks and drops the votes.

**Cost.** None.

**Tests.** `era_file::start_names_a_remedy_that_keeps_the_blocks` in `dimora-storage`.
