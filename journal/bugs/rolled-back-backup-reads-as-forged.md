# `verify ledger` called a backup with rolled-back blocks forged

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** After a resumption it exited with 1 on a genuine backup that `backup restore` accepted up to the base.

**Cause.** It checked the blocks above the base under the new era.

**Fix.** It stops before the last blocks that an earlier era has signed and a later one has rolled back, and counts them.

**Cost.** The history of such a copy is not compared, since it is ahead of the valid blocks.

**Tests.** `copies::copy_with_rolled_back_blocks_verifies_up_to_the_base` in `dimora-sim`.
