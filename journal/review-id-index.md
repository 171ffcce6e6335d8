# Review of the sharded id index

A model that had written none of the index read `ids/` and `index/` for any way to a false "absent", which pays twice.
**It found one, which needs a misplaced file, and three ways for a bank to slow the others or itself.** The tests are in
`tests/storage/large_window.rs` unless stated.

## Findings

| finding | evidence | fix |
|---|---|---|
| A file of the id log is checked only against the salt in its own header, and its digest only at some starts. With the intact pages of another history under the same name, an entry led to a page without the key, and the lookup answered "absent" | `intact_pages_of_another_history_hide_no_id` | A retained page that has no key with the entry's hash is damage. The test costs nothing unless a page was read in vain |
| The history, the id index and the files' salts all used the start's seed, and every backup holds the history's secret. Its reader could choose ids that collide in the memtable and in one bucket | `the_history_shares_no_secret_with_the_id_index_or_the_salts` | Each secret is a hash of the seed and its purpose |
| Only a transfer's own id was prefetched and limited. A resolution, a return or a query of an old id cost two serial reads on the executor's thread, at any rate | `old_ids_count_as_cold_in_every_operation_and_few_new_ones_do` | One function lists a request's keys, for the limit and both prefetches |
| The limit of old ids was per bank, so 20 banks had 4,000 per second on one node | `many_replaying_banks_share_one_rate_…` in the node | One budget per node, and a small one per bank |
| A request over that limit never returned its credit | [large-id-window.md](large-id-window.md#old-ids) | The service counts it |
| 1.5 billion ids keep about 530 files open, and the socket budget reserved 256 under a limit of 5,120 | computed | It reserves 1,280, or half of a limit under 2,560 |

As a control, each of the first three fixes was removed again, and its test failed. Without the first, 1,957 of 2,000 ids paid twice.

## Suspicions that did not hold

| suspicion | why not |
|---|---|
| A tier merge joins swept runs with an unswept one while a sweep's first step runs | Its output is above the sweep's cover, so it stays, and the next sweep takes it whole. Equal entries are dropped |
| A new run falls under a cover, and is dropped unswept | Its `retain_until` exceeds that of every run, and a sweep takes its cover from installed runs only |
| Expiry removes a shard's runs, so its cover falls | That only makes lookups and sweeps read more |
| A prepared block misses a run that a flush adds | The result counts only for the view that made it, and views change between blocks only |
| The prefetcher's view is stale | Its results are discarded |
| A merge drops the entries of pages that the last durable checkpoint needs | That checkpoint lists the inputs, whose files stay until the next is durable |
| A bank rewrites one id until the memtable reuses a slot that another key needs | The slot is reused only if its page has no other key with that hash |
| The shortcut for a greater id trusts a stale maximum | Each view copies the maxima after its runs were written, and a rebuild derives them from checked pages |
| A damaged filter excludes a key | It is read under one checksum, and a run is bound to the checkpoint by salt and size. `a_flipped_bit_in_a_shard_hides_no_id` |
| A crash during the migration of format 1 leaves a partial index | No checkpoint lists a run until all are durable. `a_power_loss_during_a_rebuild_or_a_sweep_loses_no_id` |

Lookups now skip a recent run in the shards that a sweep has passed, so they depend on the cover's invariant too.
`every_id_is_found_after_every_step_of_a_sweep` checks it after each block, with and without threads. It fails if the first shard's cover counts for all.

## Left open

- A start indexes the newest 1.5 million records from their file, whose digest it checks only if the file is under 64 MiB. Intact pages of another
  history there, or a flipped bit in memory, give one node a wrong result. It then differs from the certificate and halts, and no bank accepts its reply.
- Nothing scrubs the id log. Damage is found by a lookup, a backup or `verify ledger`.
- A hostile entry node can ignore the limit of old ids.
