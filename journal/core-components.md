# Components that own their state

## Problem

`Replica` was one struct of 33 fields, with methods in 29 files that all took `&mut self`. No signature said what
a method could change, and no part could be tested without the simulator. Seven messages had their own repeat
timer, and one alias stood for the heights of batches, proposals and blocks, and for counts.

## How components reach each other

| option | verdict |
|---|---|
| one struct of mutable references to all parts | rejected on paper: it is `Replica` under another name |
| every result returned to `Replica`, which passes it on | rejected on paper: one certificate can enter a view, prove misbehaviour and commit, from four call sites |
| **arguments for what a method needs now, and a queue of notices for what it announces** | signatures grow, to 8 arguments in three handlers |

The agreement thus knows neither the watchdog nor the mempool. Notices are delivered after each input, and after
each instance's step, because a backup must see the lanes as the master's commit has left them.

## Checking the move

The code was first moved with its timing unchanged, and replayed against the commit before. 58 of the first 60
seeds had the same fingerprint, which hashes the time of every step. Seeds 32 and 58 passed with other timing, and were
not traced. Two differences were known: a vote vector may be repeated in the first 200 ms after a start, and the
cooldown record precedes the instances' records in a group commit.

Only then did announcements, forwarding and the log check get timers of their own, and view changes the common
repeat interval of 200 ms instead of 250.

## Durations

Timeouts that meant the same now share one of six names in `timers.rs`, and keep their values. Conditions such as
"this lane has been blocked for 2 s" are still sampled at the tick: no single input starts or ends them.

The count is of `const NAME: Duration` outside tests, and the durations in `Config`. It had come back to 25, and is 20: 13 constants and 7 intervals.

| duration | now |
|---|---|
| `master_commit_interval` | removed. It was 0, and neither a node file nor a test could set it. `group-commit.md` has its figures |
| the execution share's `TARGET_DELAY` | four times the lane rate's, which moved to `timers.rs` |
| `STALL_TIMEOUT` | two rebroadcast intervals |
| `VERIFIER_TIMEOUT`, and the pace's `MEASUREMENT_PERIOD` | three quarters of a round trip, and two |

Only the first removes behaviour. The other four keep their values, and now follow a shared duration.

## Heights

`LaneHeight`, `ProposalHeight` and the block's `Height` are newtypes, and `Tip` and `Link` are generic over the first two. Their conversion
found no mix-up in the product. The simulator had three: a map and a list that held tips of both kinds, and a fuzz seed with a proposal's link in a lane's proof.

The block height was converted later, from the compiler's errors. It changed no behaviour, but about twenty counts, distances and span indices had
been declared as heights. Wrapping each mismatch in `Height(..)` by script was tried and dropped for product code: it hides a wrongly typed variable
behind conversions at every use. Only literals and tests were converted that way.

## Seeds that once failed

A seed stops testing its fault when the code shifts, so the list of such seeds is gone. These tests hold the causes.

| seeds | test |
|---|---|
| 10, 23, 89 | `recovered_node_acks_a_lane_whose_owner_returns_late` |
| 90, 5627, 257213 | `later_start_passes_the_lost_vote_vectors_of_an_earlier_one` |
| 109, 287, 436 | `recovery_ends_although_one_peer_has_voted_for_the_next_view` |
| 170 | `empty_disk_is_noticed_after_a_power_loss_on_all_nodes` |
| 171, 38622, 39817, 56621, 126261 | `lane_resumes_although_a_lost_batch_arrives_after_the_recovery`, and the planted bug `old_epoch_continued` |
| 1162 | `catch_up_is_fast_when_the_missed_blocks_exceed_the_memory_limit` |
| 1556 | `votes_count_after_a_node_has_signed_the_greatest_sequence_number` |
| 1589, 369541 | `restart_after_catching_up_does_not_hide_an_old_disk` |
| 2205 | `vote_vector_is_not_repeated_while_a_newer_one_is_due` |
| 3221 | `catch_up_passes_blocks_whose_certificates_no_peer_has` |
| 3937 | `packet_loss_on_delayed_links_ends_with_its_faults` |
| 13749 | `primary_proposes_an_unchanged_cut_only_while_heartbeats_are_requested` |
| 14844 | `greatest_sequence_number_does_not_overflow` |
| 66197 | `node_that_has_acked_a_longer_fork_acks_the_certified_branch_at_once` |
| 83953 | `newer_vote_vector_in_a_second_response_of_one_peer_shows_the_loss` |
| 99284 | `node_that_is_no_verifier_checks_a_batch_that_stays_uncertified_for_a_second` |
| 100530 | none: it was a false alarm of the simulator's checker |
| 103662 | `handover_completes_although_every_node_has_kept_the_proof_and_lost_its_vote` |
| 104209 | `child_that_arrives_first_and_fills_the_lane_does_not_exclude_its_parent` |
| 107764 | `no_altered_snapshot_of_height_0_...` |
| 116465 | `certificates_of_delivered_batches_are_bounded_without_a_commit` |
| 211731, 231653, 269361 | the three tests in `revoked_locks/relayed_messages.rs` |
| 778251 | `start_waits_for_the_last_peer_and_skips_the_sequences_that_peers_may_have_forgotten` |
| 793769 | `resignation_is_repeated_after_a_restart` |
| 3091925 | `resignation_takes_effect_although_its_first_message_is_lost` |

## Size

The crate was meant to shrink below 6,800 lines without tests, and it grew.

| commit | lines | what came before it |
|---|---|---|
| 96ac404 | 6,766 | |
| the parent of bcf8e75 | 9,276 | the protocol work since the release |
| bcf8e75 | 10,646 | components |
| 0d2bcdc | 11,500 | one fetcher |
| 68299be | 12,280 | pace, path delays, endorsements, the segment repair's need |
| f3307b5 | 12,408 | shorter spans, the bounded ping |
| 2fcbeb4 | 12,247 | the two cleanups below |

So neither refactoring saved lines. The 6,766 are the lines of `src/` without test files and inline test modules (6,985 with them), and so are all these figures.

| part | 96ac404 | 68299be | what was added |
|---|---|---|---|
| fetching and serving | 985 | 2,150 | ids, measured timeouts and windows, ranked sources, spans of blocks from several peers, the segment repair |
| instances and view changes | 1,313 | 2,170 | limits on depth and rate, comparison of chains, relayed view changes, the split first cut |
| routing, group commit, journal, API | 1,350 | 2,191 | the context and notices, timer tables, calls that name each component |
| admission and pacing | 396 | 1,016 | execution share, lane rate, pace, path delays, news for the bank service |
| what a node signs on | 0 | 512 | commit proofs, key lease, revoked locks, the log check, restored acks |
| replacement | 451 | 860 | endorsements, resignations, bars |
| recovery | 371 | 703 | damage without loss, sequence numbers from the clock, eras |
| lanes | 1,265 | 1,529 | certificates kept per tip, forwarding in turns |
| ledger time | 0 | 190 | |
| status and diagnosis | 164 | 345 | |
| delivery and replies | 471 | 614 | |

Across those parts, multi-line signatures grew from 146 lines to 653, imports from 301 to 665 and comments from 646 to 1,219: 1,440 of the 5,510 new lines.
The first two are the price of components that name what they use.

A search for dead code (each function, constant, type and public field that is named once in the workspace) and for repeats (five equal lines in a row)
found nothing. It would miss logic that is repeated in other words. The target is thus out of reach without dropping features: the growth of the
fetcher and of the routing is 2,000 lines, and without it the crate would still have 10,270.

### Attempts to shrink it

The whole crate was then read for logic that is repeated in other words. Without comments and blank lines it had 10,024 lines, against 5,495 at 96ac404.

| attempt | lines saved | verdict |
|---|---|---|
| one check of signatures under revoked keys instead of four; one list of a block's holders; one count of f+1 claims in the diagnosis; no second counter of unexecuted blocks; eight methods of `Delivery` and `Synchronizer` that only passed a call on; derived defaults | 108 | kept |
| `ConditionTimer` for four hand-written "pending since" fields; one struct for what a view change resets; the replacement restores its own records; shorter ways to name the master's view and to read the clocks | 53 | kept |
| `Peers` inside the context | at most 115 | rejected: every component could then change it |
| no component or context as an argument, which is the old `Replica` | at most 644 | rejected: it is the problem that this entry began with |
| dead code | 0 | the modules are private, so the compiler already reports it |

The two rejected rows were measured by deleting those parameters, arguments and imports in a copy and formatting it. The copy was not compiled.
A search for runs of four equal or similar lines found 36 pairs. Those outside tests were parameter lists and other boilerplate.

After the two kept rows, seeds 0 to 99 had the same fingerprints as before them. Even the old structure would leave 11,656 lines, so 4,900 of the
5,500 added lines are not the price of passing components.

## Words and import cycles

| word | its one meaning | renamed |
|---|---|---|
| probe | a message that only tests a link or a lane. Linear probing keeps its standard name | the simulator's direct read, storage's filter lookup, the recovery request in a scenario's name |
| statement | an account's entries. The signing domain `dimora/statement/1` is frozen | `metadata_scale`, `primary_confession` |
| checkpoint | the ledger's state at one block | the journal's compaction record |

`dimora-node` had three cycles of two files left. A search that follows re-exports also found one of 11 files in the core, because `api.rs` imported two types from `sync`.
They are part of the API, and moved there. Other crates still have cycles: the largest are 60 files in `dimora-storage`, where `error.rs` imports `verify`, and 22 in `dimora-types`.

## Planted bugs

Each bug needed its own optimized build and up to 5,000 seeds, so no run of all 42 had finished. Now each edit sits behind a switch that is read at run time,
and one build holds them all. 36 bugs name a directed test, and five of the others fail on seed 0. `unchecked_repair` took 90 and 193 seeds in two runs, and costs the most.

Of the first 36 tests that were chosen by their names, seven passed with their bug active. Among them were `new_primary_cannot_drop_prepared_cuts`,
`view_change_that_races_a_commit_keeps_the_block` and `twins_do_not_split_the_ledger`: a scripted run need not reach the rule that its name suggests.
Five of those rules now have unit tests in `agreement` and `instance`.

`vote_vector_not_repeated` escapes the seeds, by reading, because any later batch, heartbeat or substitute verifier causes a new vote vector. Its test
passed with the bug until it excluded all three and dropped the votes for longer.

All 42 were caught in two runs, in 3.2 and 7.0 minutes of processor time with an incremental build. The first run, with the whole build, took 15.7.
