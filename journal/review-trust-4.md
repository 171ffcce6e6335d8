# Fourth review: resumption, journal rotation, id shards, the second verifier and the key lease

## Tested

| suspicion | test | control | result |
|---|---|---|---|
| Operators that a record's lost command has removed sign a replacement of that record | `operators_that_a_record_has_removed_cannot_replace_it` | the record keeps them | Real, breaks T2: a current cluster file accepted it until its next update, and a record selects all node keys. Fixed: m current operators must sign too |
| A lock under revoked keys enters the record | `lock_under_revoked_keys_sets_neither_first_view_nor_lock_rank` | no revocation | Real, breaks T2. It set `lock_rank`, which disables a node's refusal for an unseen lock, and `first_view`, whose maximum allows no later view or era. Fixed: it only causes the warning and withholds `is_complete` |
| A node that has run in an era installs a replacement of its record | `node_that_has_run_in_an_era_refuses_a_replacement_of_its_record` | a node that has only installed | Refuted, with the old and the new cluster file |
| The verifiers disagree on negative zero, an unreduced scalar or a batch of one | `negative_zero_and_unreduced_scalars_agree_with_single_checks` | the single check | Refuted, on a processor with AVX-512 IFMA |

The first fix has a cost. A client that was shown a replaced record with new operators needs a new cluster file, unless m of those sign the replacement.

## Read only, with no new test

| suspicion | result |
|---|---|
| A signature covers the cluster id instead of the era's | A search for `cluster_id()` found no such vote, request, reply or command. Handshakes, payment details and directory identities use it |
| A crash in a rotation leaves a journal without an acknowledged commit | None found: both files get the commit that overlaps the renames, and a start syncs the directory |
| Old records and an orphan checkpoint restore a lower vote or lock | None found: the last own vote vector binds, only a newer lock is adopted, and an old `DataLost` stays. No test aims at this input of the core |
| A sealed segment keeps its zeros, which the scrub reports as damage | Possible when damage causes the seal, and that segment needs a repair anyway |
| A tier merge during a sweep, or a new run at a shard's cover, loses ids | None found: either run has a `retain_until` above the cover, so it stays until the next sweep |
| A prepared lookup misses a later run | None found: it is discarded if the view has changed |
| Hostile peers extend the key lease | None found: an echo from the future is refused, and f confirmations do not suffice |

## Found by reading, and fixed later

- m removed operators can start an era for a party whose cluster file predates their removal. Other updates also need f+1 nodes, but a record names its own node keys.
- A data directory counts as a node's by its `identity` file, which does not cover the content. A hostile owner with a copy of that file can pose as
  a correct node in a plan, and so complete the f+1 logs that make a block a candidate for the base. Exported reports are signed as a whole.

A fetched record now needs f+1 confirmations under unchanged keys (`fetched_era_needs_f_plus_1_signers_with_unchanged_keys`). The price is that banks
need the file from the operators after a disaster that destroys most keys. A directory now counts for no node (`directory_without_a_report_counts_for_no_node`).
Letting logged blocks only extend the highest lock was the other option. It was rejected: a node with a stale lock would refuse the record for its later block, and every new plan would be the same.
