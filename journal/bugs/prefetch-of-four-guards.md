# A request with four guards per transfer closed the peers' connections

**Found by** a model that tested the fixes on real processes, before their release.

**How it showed.** After a request of 8,192 payments to a branch, every peer closed its bulk connection to the entry node.

**Cause.** The `Prefetch` had 40,960 keys, and its decoder still allowed for two guards per transfer.

**Fix.** The limit counts four.

**Test.** `the_keys_of_a_full_request_with_four_guards_can_be_sent_to_the_peers`.
