# A late restore of a halted node called valid receipts void

- **Found by:** a model that tested the fix for blocks with two results, on running processes. That fix had caused it.
- **Symptom:** After the id window, `backup restore --previous` listed every transfer of the block as void, with "no record in the ledger". A payer that followed the advice would have paid twice.
- **Cause:** It compared each signed result with the id's current record, and took a missing one for a contradiction.
- **Fix:** It compares with the ledger's outcome of that block if the restore has executed it, or else with a record from that block or before. Any other result is listed apart as not compared, and the payer's statement decides.
- **Rest:** If the restore starts from a checkpoint after the block, and the id window has passed, the void result is among those that are not compared. No test reaches that path.
- **Test:** `diverged_cluster::a_restore_after_the_id_window_compares_the_outcomes_of_the_block` in `dimora`.
