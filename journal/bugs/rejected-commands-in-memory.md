# Rejected commands stayed in every node's memory

- **Found by:** a model that tested the guards against tolerated parties, on running processes.
- **Symptom:** One operator submitted unsigned commands under the numbers of executed ones. Each node kept about 12 MiB per number, until the next change of the members.
- **Cause:** The update service keeps submitted commands, since they can supply one whose block is pruned. It selected them by their number alone.
- **Fix:** It keeps a command only if its digest is that of the ledger's successful command with that number.
- **Sibling:** It also kept every command in the block of an executed one, under any number. One with a number far ahead stayed for good.
- **Cost:** One hash of each submitted command that changes the members.
- **Test:** `updates::inbox::tests::a_rejected_command_under_a_used_number_is_not_kept` and `updates::tests::other_commands_in_the_block_of_an_executed_one_are_not_kept` in `dimora-node`.
