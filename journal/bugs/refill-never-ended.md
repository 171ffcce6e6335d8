# A node counted as refilling although it could fetch nothing

**Found by** a model that tested the signals of a refill, before their release.

**How it showed.** `/readyz` and `status --wait` failed for good on a node that lacked unobtainable history while any peer was down, and on one that had lost its permission to prune with a disk over half full. `status --history` failed for good over a block that the rule had released.

**Cause.** History counted as unobtainable only once every peer had answered. The state ignored the free space and the rule's height.

**Fix.** History is unobtainable once its holders and the silent peers are fewer than f+1. A node without space logs the remedy, and counts as failed only while fewer than f+1 peers claim the blocks. A node that prunes needs no unobtainable history that the rule releases.

The same tester found the reverse: a verdict from before a backfill covered the blocks that arrived later, so a node was ready without their history. Older blocks now void the verdict (`history_of_blocks_that_arrive_after_a_pass_is_awaited`).

**Not fixed.** The verdict is not stored. While the holders and the silent peers are f+1, the node counts as refilling, so f hostile nodes can prolong that for history with one correct holder.

**Cost.** None.

**Tests.** `history_is_awaited_only_if_the_silent_peers_could_complete_its_witnesses`, `history_that_no_peer_holds_is_missing_but_not_awaited` and `node_that_may_not_prune_fetches_its_deleted_blocks_while_half_of_its_disk_is_free` in `dimora-storage`.
