# `ledger commands` omitted a command that came too early

- **Found by:** two models that tested the reports and the record of requests, on running processes.
- **Symptom:** A command that was rejected for its number was missing until all lower numbers were used, and then appeared in a closed day's list.
- **Cause:** The list read only the consecutive records, and an extract does not hold the others.
- **Fix:** The extract does hold each command's block, so one iterator lists all of them. The digest and the reason come from the outcome stream, or from a directory's replayed state.
- **Rest:** If its block is pruned, the nodes give such a command without a digest, and its reason names the number that is next now. One from before rule version 4 has no block in the extract, and still appears only when its turn comes.
- **Cost:** One read of the stream per early command.
- **Test:** `ledger::completeness::every_source_lists_a_command_that_came_too_early` in `dimora`.
