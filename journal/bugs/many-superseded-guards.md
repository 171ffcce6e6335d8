# A block with 8 and 8 superseded guards had no variant

- **Found by:** a model that tested the fix for blocks with two results, on running processes.
- **Symptom:** After the upgrade of a ledger on which all nodes had agreed, `verify ledger` and restores failed for good, and an empty node halted.
- **Cause:** One bulk call had read 16 superseded guards, with a checkpoint between the ends of two groups. The search by subsets reaches its 4,096 trials at 13 guards.
- **Fix:** A store drops generations in their order. So the search first hides the guards from each block on, in the order of their listed records, which takes one trial per block.
- **Rest:** Over 12 guards whose successors ended in another order than that still exhaust the search, as a second model showed on running processes. The replay does not keep the order of the successors. `a_store_that_has_dropped_successors_in_another_order_has_its_variant` is expected to fail.
- **Cost:** Up to 4,096 further trials for a block that has no variant.
- **Test:** `variants::a_store_that_has_dropped_the_successors_of_an_earlier_group_has_its_variant` in `dimora-ledger`.
