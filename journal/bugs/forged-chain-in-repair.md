# A repair wrote a forged chain to its end

**Found by** a model, reviewing the trust rules on a later version of the code.

**How it showed.** By reading: one peer could have 1,024 blocks of up to 192 MiB written to a temporary file, which then stayed.

**Cause.** The chain was compared with the next segment only after the last block, and any node can sign proposals for a view of
its own.

**Fix.** After twice the segment size, a repair follows the remaining proposals to the next segment before it writes more. A
failed repair removes its file.

**Not chosen.** Following the proposals first in every repair, which halves the rate of every backfill.

**Cost.** Blocks beyond that size are fetched twice.

**Test.** `maintenance::a_forged_chain_cannot_fill_the_disk`.
