# Review of the faster catch-up, the id log's import, the scrub's rate and the lanes' rate limit

The question was what f hostile nodes, a forged backup or a crash can do after these changes. One suspicion was real.

## A source could serve an eighth of each fetch at no cost

A fetch for a span of four small blocks covers up to eight spans, and no other source is asked for those meanwhile. The fetcher judged a response by the gap of the first span alone.
A source that served only that span thus counted as useful, kept its rank, and got the fetch for the next span.

An insufficient response to a fetch of block batches now counts as a failure of the link, whether or not its first gap is closed.

| simulated, 7 nodes, 400 single transfers/s, one seed | control, blocks/s | two sources serve only the first span |
|---|---|---|
| before | 2,666 | 561 |
| after | 2,974 | 2,775 |

The test is `neighbors_that_serve_only_the_first_span…`. The guess that late responses would cost more was wrong: with 20 and 60 ms of added delay the old code reached 2,371 and 2,137 blocks/s,
probably because the sources then timed out.

## Refuted

| suspicion | test | control | result |
|---|---|---|---|
| A restore's checkpoint now lists runs, so no start checks the pages, and a forged id passes | `a_restore_refuses_a_forgery_in_any_page_file…` | the intact snapshot | Each file is refused by name, with and without runs |
| The runs have another hash secret than the node, so ids are absent | the same, with two seeds | the model's outcomes | Every duplicate is found |
| A power loss leaves a checkpoint whose runs are not durable | `an_import_of_the_id_log_that_loses_power_at_any_step…` | the uninterrupted import | Every duplicate is found |
| The id key's bytes changed, or format 1 does not open | `a_key_is_the_payer_followed_by_the_id…`, `the_fixture_of_format_1…` (both existed) | | The same 20 bytes, and the fixture continues |
| A sleeping scrub takes new commits or a seal for damage | `commits_during_a_rate_limited_scrub…` | one flipped bit | Only the flipped bit is reported |
| `chain_ends` is stale after a fork or an eviction | `chain_end_equals_a_walk…` (existed) | the walk | Equal. By reading, delivery and the end of an epoch also pass through `remove` |
| A passive node ignores a queue | `window_shrinks_under_a_standing_queue…` | 90 ms | The window falls to its minimum at 110 ms |
| A small frame overtakes a large one, or decoding is not charged | `large_frame_keeps_its_order…` | small frames | Neither |
| Reconnecting accumulates decoding jobs, or a bad frame leaks its permit | `decoding_jobs_of_closed_connections…`, `undecodable_frame…` | the jobs finish; a valid frame | The window bounds them, and is whole afterwards |
| f flooding lanes double the rate limit | `f_flooding_lanes_raise_the_limit…` | f+1 lanes do | It stays at the minimum |

By reading only:

- f nodes cannot make a node passive. That needs the claims of f+1, and a node that already does not vote.
- The import's run numbers cannot collide with the history's, whose files have other names.

## Limits that remain

- With f lanes flooding, one waiting correct lane doubles the limit for all, up to twice that lane's rate in its busiest period. A hostile bank can supply those bursts.
- The scrub of one segment can delay the maintenance thread's other tasks by 4 s. A repair that execution awaits ends its sleeps.
- With small blocks, a catch-up receives 1.9 times the bytes of its batches, also in the control. That was not traced.
