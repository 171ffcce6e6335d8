# A node with a shorter log did not report that the ledger had lost blocks

**Found by** slower proposals, with which `stall_without_the_later_blocks_is_named_and_ends_on_the_replaced_disks` failed in three of 16 runs.

**Cause.** After restores that keep the journals, a log's last block has no certificate, and its descendants are lost. A node that lacks this block can never adopt it.
It reported `block_unavailable` only if 2f peers lacked its own next block, and they had it. So it showed `catching_up` and no problem, for ever.

**Fix.** It reports the problem when any committed block stays out of 2f peers' logs for 10 s, and it gets no block itself.

**Test.** The same one, which now has a case with one shorter log.
