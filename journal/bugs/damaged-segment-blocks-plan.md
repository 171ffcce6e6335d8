# One damaged old segment in each backup made a resumption impossible

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The plan found no valid ledger, although every block had an intact copy.
- **Cause:** The base came from one source, whose every segment had to pass.
- **Fix:** If the sources have all blocks together, the plan executes them from block 1. Otherwise the damage becomes a gap, which the operators must waive. On a pruned ledger, another source does not fill that gap.
- **Cost:** An execution of all blocks in that case.
- **Test:** `disasters::records::base_has_every_block_*`.
