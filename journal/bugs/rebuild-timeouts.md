# A slow block or a distant peer held a pruning node's rebuild for good

**Found by** a model, by reading, and reproduced on real nodes behind a proxy.

**Cause.** A response had 2 s for its first block and 15 s for its end, and only the scrub's repairs raised those limits.

**Fix.** A peer that fails moves to the end of the order. Once every peer has failed at one block, both limits double, up to 8 times their value, until the rebuild ends.

| link to the node, one run each | before | now |
|---|---|---|
| 6 kB/s per connection, 800 transfers sent at once | not ended after 300 s | 192 s |
| a delay of 2.5 s | not ended after 300 s | 87 s |

**Cost.** If no correct peer supplies a block, a hostile one can hold the maintenance thread for 120 s per turn, and each silent one for 16 s. The thread stays free for half of the time.

**Not fixed.** A connection closes as silent if one message takes over 10 s, so a batch of 1,000 transfers did not cross 6 kB/s. By reading, the scrub's repairs raise their limits
only after a response has begun, so they fail at a round trip of over 2 s.

**Tests.** `rebuild_backoff::tests::*` in `dimora-node` cover the rule. The runs above are the only check of its use by the maintenance thread.
