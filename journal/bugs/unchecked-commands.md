# Commands executed without the checks of `admin submit`

**Found by** models that reviewed the ledger and the client, by reading.

| fault | cause | fix, in rule version 3 | test |
|---|---|---|---|
| operator keys that nobody holds ended administration | only `admin submit` asked for their signatures, and it did not send them | the ledger needs them (`Directory::find_cosigners`) | `operator_keys_take_office_only_if_a_threshold_of_them_is_held` |
| a branch took over payments of its head office | a registered BIC precedes the fallback to its first 8 characters, and nobody was asked | the head office signs too | `a_branch_takes_over_payments_only_with_the_signature_of_its_head_office` |
| a node blocked an operator's commands in every block, by replaying two of its badly signed requests | each block checked them again, and stopped after two failures | the last 64 failures of each operator are remembered | `replays_of_commands_with_invalid_signatures_do_not_block_a_later_command` |

A missing signature is no rejection, so the command keeps its number and can be completed.

**Rejected** (argued). Refusing every branch would remove a documented use. Counting failures per lane would multiply the checks
that a hostile operator can waste by the number of nodes.

**Cost.** `set-operators` with incoming operators needs this release's `admin submit`. At most 2 KiB of state per operator.

The margin before `set-node-key` is [checked by the nodes](key-change-by-another-program.md), not the ledger.

**Records of 96ac404.** A command that rule version 1 rejected for too high a number left no trace in the state. But its request has no nonce, and every
later program sends one. So under version 3 a cluster of that format ignores a new command without a nonce, and no node's replay executes it
(`no_replay_executes_a_command_that_version_1_rejected_for_its_number`). An operator can still submit the signed file again: it has the same bytes as a new
command, and voiding all earlier signatures would void every cluster file update. A record of version 1 keeps its 64-bit hash. Two colliding references leave
identical states, so no rule can answer one with `settled` and the other with `conflict`.
