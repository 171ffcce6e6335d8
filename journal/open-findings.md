# Open findings

Models tested each area anew, and then each group of fixes. **Nearly every tester found something, and most found a fault in a fix**, so expect more. Each fixed
bug has an entry in `bugs/`. This entry lists what is open; `docs/known-issues.md` and the threat model describe it for users. Every test in the table runs, and is expected to fail; `git grep -A1 should_panic crates` lists them.

| finding | what was tried | test |
|---|---|---|
| A new id resembles a rewrite | It has the bytes of one (`id-guards.md`) | `new_id_that_is_another_spelling_of_a_paid_one_is_paid` |
| An id is reused within the window | Fixed if the settlement day differs. Otherwise it has the bytes of a retry (`reused-id-on-another-day.md`) | `text_id_with_only_another_creation_time_is_no_duplicate` |
| A route that grows by over 1 s; a key change after a slowdown | A lane keeps its steady rate up to 1 s (`send-window.md`). Hostile nodes can sway any rule that asks peers to confirm a delay. The slowed node takes its processor for congested links (`view-opening.md`) | `longer_route_or_pause_refuses_nothing`, `key_change_of_a_hostile_primary_after_a_slowdown_delays_no_bank_by_5_s` |
| An era starts again from an old cluster file | No fix exists (`resumption.md`) | `era_does_not_start_again_if_the_operators_have_lost_their_cluster_file_too` |
| A false claim of block 1; one snapshot after the other | `resumption.md`, `history-from-peers.md`, `snapshot-join.md` | `false_claim_of_block_1_does_not_keep_a_node_waiting_for_it`, `second_snapshot_keeps_the_index_of_the_first` |
| A disk turns slow before a late proposal (P4); a silent successor withholds its view change beside a round trip of 9 s (P3) | Holding the backups for unproposed batches too fixed the first, and broke P3 on slow disks (`watchdog-cooldown-gaps.md`) | `voter_whose_disk_turns_slow_before_a_late_proposal_replaces_no_primary`, `silent_successor_that_withholds_its_view_change_beside_a_round_trip_of_9_s_is_replaced_in_time` |
| The onset of an overload | Small banks wait 1.2 s at twice the capacity, as before the work on speed (`busy-connections.md`, `overload-onset.md`). `overload/threefold-single` fails with 2.7 to 3.0 s, and its median rose from about 480 to 720 ms (`bugs/backlog-held-after-an-outage.md`) | `banks_hear_of_an_overload_within_1_s`, `three_times_the_capacity_spares_small_banks`, `overload_of_batched_transfers_spares_small_banks` |
| A flapping quorum; banks that return with a backlog | 13 machines at 250,000/s wait 8.4 to 10.2 s, since a period settles only just what it is offered (`bugs/backlog-held-after-an-outage.md`, `quorum-baseline.md`). The simulated return needs 2.7 s of execution beside new load | `flapping_partition_delays_no_bank_by_6_s`, `flapping_partition_orders_few_duplicates`, `banks_that_return_with_their_backlog_wait_under_3_s` |
| A killed import leaves its report's temporary file | An unnamed file that is copied at the commit needed twice the space, and was taken back (`bugs/report-temporary-file.md`) | `killed_import_leaves_no_temporary_file` |
| A hash resembles a version 7 id | No rule tells it from a real id, and the side that never pays twice wins (`bugs/hash-as-dated-id.md`) | `hash_with_the_bits_of_a_recent_version_7_id_dates_nothing` |
| A conflict is `PDNG` | `BLCK` means frozen funds, and was undone (`bugs/conflict-status.md`) | `transaction_status_alone_shows_that_a_conflict_is_final` |
| Records of 96ac404 | No replay executes such a command; the state lacks the rest (`bugs/unchecked-commands.md`) | `a_command_that_version_1_rejected_for_its_number_never_executes`, `a_colliding_reference_conflicts_with_a_version_1_record` |
| A gradual clock error | Following it let an expired attempt settle under slow clocks (`bugs/slow-clocks-expire-reservations.md`) | `ledger_time_follows_the_correction_of_a_gradual_error` |
| Wrong clocks at the upgrade | An outage under slow clocks and corrected fast clocks give the same stamps. An exemption for the second paid twice, and was undone (`bugs/not-found-before-the-upgrade.md`) | `an_expiring_attempt_settles_after_an_upgrade_under_fast_clocks`, `a_not_found_stays_final_if_the_clocks_are_slow_at_the_upgrade` |
| A clock error beside an outage; a reservation under fast clocks | Two histories with different true times give one state | `an_entry_keeps_its_period_if_the_error_outlasts_it`, `a_reservation_of_fast_clocks_lasts_until_the_expiry_that_a_right_clock_signed` |
| f nodes have missed a key change | A lease covers fewer than f, and `admin submit` checks the rest for one change (`bugs/early-revocation.md`) | `f_nodes_that_have_missed_the_key_replacement_sign_no_abandoned_proposal`, `node_that_is_cut_off_signs_no_abandoned_proposal_within_its_lease` |
| Copied files are trusted | A start compares the checkpoint with the log. A height without a certificate, the id index and the journal need a keyed tag (`bugs/copied-checkpoint.md`) | `a_forged_state_after_the_last_certificate_is_refused` |
| A snapshot is forged under a stolen key | Its certificate is valid, and the nodes' answers can be forged alike (`bugs/unexecuted-header.md`) | `a_snapshot_that_is_forged_under_a_stolen_key_gives_no_header` |
| A moved archive before a lost block | Only the hash chain proves its segments (`bugs/archive-read-errors.md`) | `a_moved_archive_is_adopted_before_a_segment_that_no_node_can_read` |
| A hostile peer restarts or slows a pruning node's rebuild | Proving the chain first fixed both, but took 24 round trips instead of 3 with no hostile peer, and was taken back (`bugs/pruning-node-never-heals.md`) | `a_forged_block_costs_the_rebuild_none_of_its_earlier_blocks`, `a_rebuild_outruns_100_blocks_per_second_at_a_round_trip_of_one_second` |
| A restore of a pruned log lacks its oldest entries | Keeping entries whose transfers and balances fit served a forged time, and was undone. A proof needs a new file (`bugs/restore-of-a-pruned-log.md`) | `a_restore_of_a_pruned_log_keeps_the_entries_of_its_oldest_blocks` |
| A restart loop slows a recovery | Floors that outlast a restart fixed it, but were unsafe for a copy of the directory, and were undone (`bugs/recovery-after-a-restart-loop.md`) | `restarts_do_not_use_up_the_empty_batches_of_a_recovery` |
| A wrong start binds a directory of 96ac404 | Two other signs of the writer were measured, and fail (`bugs/refused-start-recovers.md`) | `a_start_on_another_nodes_directory_of_format_1_can_be_undone` |
| A stale cluster file | Fixed for a client that gets a current correct node's list (`bugs/stale-file-forks.md`, `bugs/fork-beside-lagging-node.md`). No fix exists for an ended suspension (`bugs/ended-suspension.md`) | `former_keys_cannot_fork_a_file_that_reaches_no_correct_node`, `a_file_continues_from_a_list_that_skips_a_pair_around_a_registration` |
| A stale file times out beside a stalled node and a dead address | Ending the comparison at f+1 lists fixed it, but let a fork be stored in both variants, and was undone (`bugs/fork-beside-lagging-node.md`) | `stale_file_is_updated_in_time_beside_a_stalled_list_and_a_dead_address` |
| A false ledger that sends no update | Fixed while f+1 nodes accept connections and a correct one completes its handshake (`bugs/false-ledger-without-updates.md`). Former addresses: read, not run | `false_ledger_without_updates_is_refused_if_no_correct_node_answers` |
| Each node sends a stale client its own copy of the updates | `cluster update` asks again, and succeeds at 0.5 Mbit/s. Fewer copies were not attempted (`bugs/updates-on-a-slow-downlink.md`) | `stale_client_receives_at_most_two_copies_of_its_updates` |
| A bank's round trip of 2 s | Silence cannot be told from an outage within 3 s (`bugs/distant-bank-gets-no-quorum.md`) | `round_trip_beyond_the_connect_timeout_is_no_lost_quorum` |
| A dead leader beside a round trip of 6 s | Half the wait of `unreachable` gave 30 s. Without it the limit is met, but each brief absence on slow links ends a view (`bugs/dead-primary-on-slow-disks.md`) | `receipts_resume_within_25_s_of_a_kill_beside_a_round_trip_of_six_seconds` |
| A slow primary beside late backups | Two other measures of the lag replaced it, and correct primaries too (`bugs/slow-voter-replaces-masters.md`). The case of slow disks does not show in the simulator | `slow_primary_that_delays_the_backups_by_sixteen_seconds_is_replaced` |
| Hostile nodes beside a very late voter or a dead link | Fixed up to 10 s, where the key lease ends (`bugs/slow-voter-replaces-masters.md`, `bugs/primary-without-a-median.md`) | `hidden_votes_and_a_voter_twelve_seconds_late_replace_at_most_one_primary`, `silent_accusers_and_a_link_that_stays_dead_replace_no_primary` |
| Waits in the cooldown | Four hostile primaries cost 6.2 s, and the promises to correct nodes add up to 6.05 s (`view-opening.md`, `bugs/waits-in-the-cooldown.md`) | `dropped_request_and_a_stall_in_the_cooldown_stay_within_the_bound` |
| A slow reader with three colluding entry nodes | 1.85 s (`bugs/second-round-of-samples.md`) | `slow_reader_and_its_colluders_delay_a_burst_at_most_1500_ms` |
| Only a hostile node is reachable in an outage | Not attempted. The client cannot tell that from a failure of its own links | `lost_quorum_is_reported_although_only_a_hostile_node_is_reachable` |
| A slow uplink | The client cannot tell a slow reader from it. Pings for bursts of small requests let one node hold a busy bank for 3.9 s (`bugs/large-request-not-resent.md`). More time for slower links let one hold a request for 17 s (`bugs/slow-uplink.md`). Both were undone | `large_request_leaves_a_stalling_node_by_500_ms_on_a_slow_uplink`, `burst_of_small_requests_does_not_fill_a_half_used_uplink`, `request_crosses_an_uplink_of_200_kbit_s` |
| Messages over 5 s late | Fixed up to 4.5 s. Repeated replacements on starved real nodes did not reproduce (`bugs/starved-processors.md`) | `processors_that_fall_six_seconds_behind_settle_requests` |
| A slow primary on busy processors | Without the allowance of `lag`, detection still takes 4.2 s (`bugs/late-detection-on-busy-processors.md`) | `primary_at_three_quarters_is_replaced_within_three_seconds_on_busy_processors` |
| More than f cold nodes | A cold primary now hands over. Every quorum still waits for a cold node (`bugs/cold-primary.md`) | `more_than_f_cold_nodes_keep_no_bank_waiting` |
| A flood from many addresses | Evicting used connections last kept an open one, but let the flood lock out every new observer (`bugs/flood-evicts-observers.md`) | `flood_from_more_addresses_than_slots_evicts_no_other_source` |
| A proposal per view is kept | A bound was run, and ended liveness (`bugs/proposals-after-a-restart.md`) | `views_without_a_commit_stay_within_five_windows_of_proposals` |

## Left open by the fixes of 0.4.0

| finding | what was tried | test |
|---|---|---|
| A paid id is rewritten; a payment without a UETR comes under a new `MsgId` after the window | New ids of that kind are refused, and a guard covers the window (`bugs/convertible-id.md`, `bugs/uetr-gained-or-lost.md`) | `paid_id_that_becomes_a_serial_number_is_not_paid_again`, `transaction_without_a_uetr_keeps_its_id_in_another_message` |
| The conflict of a copy with a closed time is not recorded, so it pays if its bank redates it | The ledger can record nothing for a closed time (`bugs/deferred-copy-pays-twice.md`) | **none** |
| A decision names only a reused `MsgId` | It has the bytes of one for the later payment (`bugs/reused-id-confirms-expired.md`, with three designs that fail) | `decision_with_only_a_reused_message_id_confirms_nothing_at_another_gateway` |
| A return states another payment's identifiers where nothing can be compared | It must state the amount. Refusing all such returns would refuse every return of a pruned payment (`bugs/return-names-two-payments.md`) | `return_that_names_two_pruned_payments_of_one_amount_is_refused` |
| A conflict stays `pending` if its guard was written and released in one block, and later settles | `bugs/conflict-stays-pending.md`. A tester showed it on real processes in 1, 10 and 0 of 20 attempts | `a_conflict_settles_if_its_guard_was_released_and_written_again_in_one_block` |
| A row that is redated after `created_in_future` is overtaken | Not attempted (`bugs/bulk-order-after-closed-time.md`). By reading | **none** |
| Readers of 0.3.0 stop at a new query or guard | Only an upgrade step (`bugs/released-readers-stop.md`) | **none** |
| Headers, outcomes and entries of a pruned ledger after a resumption or a join | Nothing that one node holds proves them (`coverage.md`, `bugs/receipts-after-a-pruned-resumption.md`) | `disasters::pruned_sources`, `node_regains_the_headers_of_its_older_blocks_after_all_peers_have_pruned_block_1`, `lost_entries_of_retained_blocks_are_not_refused_as_pruned` |
| The peers' oldest block is a node's only missing one; a refill waits for a silent peer | `coverage.md` | `the_only_missing_block_is_awaited_if_it_is_the_oldest_of_the_peers`; **none** |
| A node that catches up takes 700 to 940 MiB; a million reservations take 604 to 625 MiB in all, and lengthen a start by seconds | `catch-up-rate.md`, `execution-cost.md` | **none** |
| Banks wait during a catch-up on a busy host | 5 and 22 s in two runs. Serving does not yield to a node's own lane, but the host's load may explain both (`catch-up-rate.md`). The simulator has no uplinks | **none** |
| Rare blocks of rule version 4 have no variant | `bugs/block-with-two-results.md`, `bugs/many-superseded-guards.md` | `a_store_that_has_dropped_successors_in_another_order_has_its_variant` |
| A feed waits for the rebuild after a resumption | The entry at its cursor is what detects a rollback | `feed_delivers_a_new_credit_while_the_entry_at_its_cursor_is_not_ready` |
| Old copies count as current disks | Without a later input they have the same bytes (`bugs/old-copies-count-as-complete.md`) | `old_copies_of_disks_do_not_prove_a_plan_complete` |
| A lag beyond seven budgets per lane (P3) | A rule against it replaced correct primaries (`lag-and-throughput.md`). Twice the allowance would take 2.3 GiB (`quorum-baseline.md`) | `lag_in_the_cooldown_does_not_limit_100_mb_per_s_in_each_lane` |
| A starved primary; uncounted handovers; a slow primary on very slow disks | Not attempted | `primaries_that_are_starved_in_turn_are_replaced_at_most_once`, `handover_and_a_pause_of_the_successor_end_at_most_one_view`, `slow_primary_is_replaced_in_time_although_every_sync_takes_six_seconds` |
| A pause beside a restart after slow syncs (P4) | Not attempted (`bugs/pause-beside-a-restart.md`) | `voter_that_pauses_beside_a_restart_after_slow_syncs_replaces_no_primary` |
| A frozen primary in the cooldown costs 5.7 s | The price of P4 (`bugs/pause-and-catch-up-in-the-cooldown.md`) | `primary_that_stays_paused_in_the_cooldown_delays_no_bank_by_5_s` |
| A slow executor in a minimal quorum sets the drain's rate | **Worse than 2780207e**: 7.5 s against 5.0, in one run each (`quorum-baseline.md`) | **none** |
| A lost site on 13 machines | 2.3, 2.4 and 3.3 s against a target of 3 s (`where-the-time-goes.md`) | **none** |
| Requests near 2 MB: small banks wait 0.9 to 1.3 s, and 8 to 17% are copies | A longer wait for their relay let censors hold them for up to 6.7 s (`bugs/large-requests-resent-while-relayed.md`). The simulator has exactly the limit of 5.0%, so any change can flip the test | `large_requests_on_links_with_spare_capacity_are_ordered_once` |
| An overload on links of 16 Mbit/s | The initial admission window is 0.9 s of the lane, and stays while certificates are late. Not traced. `overload/one-payee` exceeds its 5 s in one run of six (`quorum-baseline.md`) | **none** |
| 3% of loss without BBR on the nodes | More stripes and more entry nodes left a p99 of 4.6 s or more (`lossy-links.md`). `loss/three-percent-without-bbr` fails | **none** |
| Dozens of banks fill the pending table in a stall; old ids in a hostile lane or only in the permanent log | `bugs/few-banks-fill-the-pending-table.md`, `bugs/uncharged-old-ids.md`, `bugs/key-lists-bypass-old-id-limit.md` | **none** |
| The targets for processor time without AVX-512 | `capacity-cost.md`, `execution-cost.md`. `performance/cost-*` and `capacity-*-nodes` fail there | **none** |
| Reads make payments fail | A refusal of their own kind lowered it from 17 to 40% to 1 to 13% (`bugs/limit-on-one-kind-blocks-all-requests.md`) | `reads_that_overload_the_nodes_before_their_limit_applies_fail_no_payment` |
| Slower than 0.3.0: returns, decisions, XML imports, and a block of many expiries | `stated-originals.md`, `execution-cost.md` | **none** |
| A slow reader's export is reset; a hostile flood delays banks | The first needs the kernel's timeout of 60 s. `hostile-flood` waited 1.25 s at 5% of its load (0.3.0: 1.09 s), 2.2 s at 60% and 4.1 s at all of it, which saturated 16 cores. One run each, and all missed its p99 | **none** |
| Further tests of the known issues | | `row_with_a_withholding_note_is_not_paid`, `count_without_a_colon_after_an_unknown_label_is_compared`, `repeat_with_another_date_pays_nothing_after_the_id_window`, `report_of_a_directory_lists_the_transfers_of_blocks_without_a_certificate`, `pruning_error_skips_no_single_entry_between_two_losses_with_one_bound`, `one_damaged_run_leaves_the_other_runs_in_use`, `times_that_a_bank_has_sent_days_ahead_do_not_block_it_when_they_arrive`, `the_largest_reservations_fit_the_sizing_of_a_node`, `primary_that_starts_5_s_late_after_a_restart_stays`, `quorum_that_has_just_returned_is_no_stall` |

### Found by the testers of the work on speed

All were shown on real processes. The testers' other finds are fixed. Two further testers tried 1fb3280a, and found nine faults, one of which damaged log segments under plain load. **No tester has tried a later change.**

| finding | cause | test |
|---|---|---|
| Two full hostile lanes of 7 on one link of 600 Mbit/s made banks wait 12.6 to 15.0 s in five runs of 4fc48404, and 26 s in a longer one. 2780207e waited 3.0 to 3.4 s | **Not explained.** Another model ran the same binary and script, and got 4.3 to 4.7 s in four runs. With `bugs/jitter-hides-hostile-lanes.md` fixed it got 3.0 to 3.3 s in five. At 1,000 Mbit/s banks still wait 6.7 and 6.8 s, and 5.1 to 8.1 s on 2780207e. At 64 Mbit/s the simulator waits 4.9 s; that test and its sibling lie near their bound | `hostile_lanes_on_downlinks_of_64_mbit_delay_no_real_client_beyond_the_bound` |
| In an overload on links of 12 Mbit/s, one bank's requests of 4,000 invented resolutions halve the others' shares: 950 to 1,310 settle, against 2,320 to 2,970 without it and 1,900 to 2,790 on 2780207e | A request of any size passes whenever the queue is empty (`prepaid-resolutions.md`). With the old weight beyond 128 resolutions, 66 such requests are ordered instead of 76 to 89. That is **still worse than the 48 of 2780207e**, in one run each, and not traced | `large_requests_of_one_bank_take_at_most_two_shares_of_an_overload` |
| Instant payments in bulk calls expire in an overload on 16 Mbit/s: 509 and 480 of 48,000, with a generator up to 3.5 s late, and 20 and 0 of 24,000 at half of that rate, where 2780207e lost 10,649 | By reading, the gateway retries `Overloaded` for 10 s, which is their lifetime. An earlier end of those retries was not tried | **none** |
| A full bulk to a branch gets 413, which 0.3.0 accepts; 7,427 to 7,677 fit | The extra guards exceed `MAX_REQUEST_BYTES` | `the_most_transfers_with_four_guards_fit_a_request` |
| A censor that orders the first of several large requests holds the others for 1.65 s in the model, against a bound of 1.5 s; more than four concurrent ones can exceed it too | Closing the first gave 26% of copies in the simulator (`bugs/large-requests-resent-while-relayed.md`) | `censor_that_orders_one_large_request_holds_the_others_at_most_1500_ms`; **none** |
| The testbed's closing read got "starting or catching up" from all nodes, in two runs | Not traced. Both builds had the fault of `bugs/copied-batches-get-wrong-request-tables.md`, which fails reads of history | **none** |
| Beside withholding nodes and a slow region, one request of 2 MB every 7 s makes banks wait 1.75 to 2.46 s in three runs, against 1.2 s on 2780207e | By reading, one estimate of the upload time delays the fetches of all lanes | **none** |
| Twelve requests of 1 MB on 200 Mbit/s take 6.4 and 7.8 s with 27 and 37% of copies, against 5.2 and 4.9 s with 19 and 22% on 2780207e | Probably the bound of 250 ms on the time for a relay | **none** |
| 40 returns with an unknown `EndToEndId` take 13.3 s, against 1.4 s on 4fc48404, in one run each | The search for a recall no longer stops at the payment (`bugs/recall-search-too-narrow.md`) | **none** |

### Leads that nobody has run

- With 24,000 banks at 12,000/s, throughput collapsed after a restart of all nodes, beside a starved generator. The pool of handshakes evicts those in progress.
- From 16 nodes on, a block can exceed a repair's limit of 192 MiB. Blocks can now be several times larger under a late primary.
- If a resumption omits a bank's registration and a later bank had been renumbered, the first bank's funding may go to the second.
- A plan does not merge entries from sources that are damaged in different accounts. A failed rebuild leaks its runs until the next start.
- The audit waits for `reserved` to be 0 before it reads the statements, which can now precede the last `release` entries.
- A second timeout makes a peer read 32 whole blocks for a search of certificates, and a walk 256.
- Bursts may lift a hostile lane to 25,000 to 40,000 operations/s while its limit is 16,384.
- The limit on the f busiest lanes binds if the banks make one lane twice the mean at 900,000/s.

## Promises that fixes have narrowed

- A lane's rate has a ceiling of 131,072 operations/s even while no work queues (C30).
- While syncs take over 1 s, the rules of P3 count an accepted proposal as ordered, and `deadline` bounds its commit. In a slow cluster a block's 5 s count from when a voter held its digest (C23).
- After an upgrade under a ledger time that is ahead, transfers with an expiry fail although the clocks are right again (C24).
- A request of over 16 KiB that a node has read is resent by 1.25 s, not 500 ms (K6). Any request is resent by 1 s while all receipts are slow. Entry nodes that feigned that and then censored cost 1.26 to 1.44 s, against 0.8 s before and a bound of 1.5 s.
- Decisions on admitted reservations go ahead of a bank below its fair share, with up to three quarters of a lane. A connection with over 200 messages/s can wait 250 ms per read on a late thread.
- For 2 s after an outage, late certificates lower no lane's limit.

The work on speed, joining and resumption changed these. A model that wrote none of it listed them.

| page | before | now |
|---|---|---|
| node.md | "A longer route or a pause limits nothing" | only up to 1 s |
| node.md | a bank with nothing pending is exempt from the share; overload "spares small ones" | the least served bank goes first, and none is exempt |
| node.md | a node refuses only at its limits | it also refuses every request while it executes 500 ms behind a quorum, and after 3 s without a certificate |
| bank-guide.md | the client reports `overloaded` only at its timeout | it fails a request after 250 ms while its backlog grows or f+2 nodes refuse it, so callers must retry or use `with_overload_retries` |
| bank-guide.md | idle feeds poll one node, at most 40 times a second in all | they hold a query at 9 nodes, and ask each up to 40 times a second after a reservation |
| guarantees.md | the loss of more than f disks stalls the ledger for good | the operators can resume it, which can roll back saved transfers |
| guarantees.md | hostile nodes delay correct lanes only with 512 checks outstanding | and a backlog of 50 ms; they add up to 1.2 s, not 1 s |
| threat-model.md | a stolen key can forge a checkpoint only for a node whose owner restores a hostile snapshot | also for a node that fetches one by itself |
| protocol.md | a proposal every 10 ms; a group commit within 5 ms | 20 ms; 10 ms |
| ledger.md | never more than 2,097,152 pending transfers | 3,145,728 |
| storage.md | a checkpoint every 400,000 operations; pages are served at up to 20 MiB/s, with at most one extra checkpoint a minute | the interval grows with the pending transfers, and so does a restart; the two limits on pages are no longer stated |
| operator-guide.md | 600 MiB in an overload | 1.2 GiB |
| guarantees.md | a hostile lane adds at most 131,072 operations or 32 MiB per second | or 1.5 times the busiest correct lane |
| bank-guide.md | statements page by `next_after` | not past the base of a resumption that is not proved complete |
| watchdog.md | backups wait for the master beside a slow voter | only in the cooldown, so hidden votes can end one view outside it |
| watchdog.md | a leader at 0.75x lasts 6.8 s in the cooldown | 8.3 s; and one that stays down after a restart of all nodes costs 4.9 s, not 3.4 |
| watchdog.md | a successor gets 500 ms + 4x | beside a slow voter at most 12 s and six syncs after 2f+1 view changes |
| guarantees.md | P4 does not count the handover of a primary that is 1,024 blocks behind | nor that of one that is 12 blocks behind, or whose writes are slow |
| guarantees.md | withheld checks delay lanes by 1 s; coalitions reach 4.8 and 6.5 s; colluding entry nodes hold a burst for 1.9 s | 1.2 s; 5.0 and 6.6 s; 3.9 s for a burst of 5,000, which was so before and not stated |
| guarantees.md | a node that votes has every block | it votes first, so an operator must wait for `status --wait` before emptying a further disk |
| node.md | one bank holds at most half of the pending table | four fifths |
| node.md | a replacement of a few seconds refuses nobody | unless a second of execution piles up during it |
| watchdog.md | a silent successor is timed out within 20 s, while round trips stay under 3 s | 25 s |
| storage.md | account history is derived from certified blocks (T1) | or f+1 peers send it identically, once all have pruned block 1. A review found and closed three ways to a wrong or short history (`history-from-peers.md`) |

## Seen once by a tester, and not traced

- One bank that repeats shuffled old ids in bulk, on a ledger of 109 million, made another's reads wait 12.7 s on a starved host; the control waited 4.1 s.
- With syncs of 200 ms, one bank at 25,000/s fell to about 6,000/s for 10 s, which is below the least limit of a lane. A later run reached its rate after 5 s, without a refusal.
- 801 banks that start to send invalid signatures at once, on 4 nodes at 280,000/s, give a p99 of 4 to 5 s over all banks, and 5 to 6 s on 2780207e. No control ran at that rate.
- A hostile peer lengthens a catch-up on a half-full link from 8.3 s to 11.9 s if it withholds, 16.7 s if it forges, and 14.2 and 20.7 s with both. These are single runs, and banks waited under 0.8 s.
- `load_beyond_the_links_is_shed` runs seed 1 against a limit of 150 requests/s. Seeds 3, 4 and 7 settle 136, 136 and 30 (`catch-up-rate.md`).
- A test of reused ids once got `no_details_key` on an overloaded host. `local start` only warns if a bank's key is not set up in 10 s, which the fixture probably ignored.
- Two waits for `voting` timed out after 7 and 9 recoveries in 4 minutes, probably on the budget of empty batches. One view lacked evidence just after an upgrade, and had it in a rerun. About 800 attempts did not repeat that (`bugs/idle-ledger-lacks-evidence.md`).
- With lasting syncs of 2.1 s a restarted node needed 26 s to vote, and two restarts 30 s apart stalled payments for 59 s.
- After a restore beside a full archive a node warns `cannot open segment-N.log`, although `verify ledger` passes.
- `cluster update` refuses a file whose ACL gives its group nothing if the caller cannot keep that group. The file stays unchanged.
- One of five overload runs replaced a correct primary under `lag`. Four nodes, each with the threads of a machine of 16 cores, shared three or four cores. One run with the default threads and one of 2d7b256 had none.
- One import took 21 s instead of 3 s on an overloaded host.
- In `keep-full-lanes`, all lanes slow down 9 to 13 s into the attack. Its margin is 0.2 s.
- `join/away-one-minute` waited 6.0 s once, and 0.5 s in a later run without a fix.
- Time-ordered ids had the higher p99 in both pairs of runs on separate machines. The profiles show no difference.
- One nextest run with 12 threads ended with 7 tests not run, and no failure.
- A script that wipes a node beside archived segments timed out waiting for it to vote, four times on starved cores, and passed once. Its log shows steady catch-up.
- 3 of 12,296 fuzzed gateway requests had no answer within 3 s, on a saturated host.
- Seed 231423 without real banks starved one request beside a hostile lane, under a discarded variant of the backups' suspension. It passes on the kept one, so that starvation may still be reachable (`repeat-checks.md`).

## Leads, by reading

These have no test.

- 2f+1 lists from only hostile and lagging nodes end the comparison of updates.
- If a sealing key did not open a record, `start_era` would run only its public commands. The check at the installation prevents that.
- A peer that delays its handshake gets up to 20 s for each response in a repair. A peer link below about 1.7 kB/s closes as silent, since a TLS record has 16 KiB.
- `--previous` is refused if the segment before the archived ones is damaged. With a snapshot it leaves older segments in the previous directory.

## Checks that are weaker than they were

Each was judged by a model that did not write the change. The other checks that earlier commits had loosened are restored, or confirmed to have been wrong.

| check | what escapes |
|---|---|
| the node tests' raw client repeats a `NoQuorum` that the node's core has reported | one that follows from peer messages that the node has delayed, which looks like a pause of the host |
| the node tests' `wait_until_ready` allows 60 s per 128 blocks | a slow recovery that the node's own code causes. The simulator limits that of the core |
| the testbed resets the links of a node that has sent invalid messages (59ed609) | that node's long `catching_up` |
| `limit_that_does_not_shorten_the_delay_ends` allows 60 and 120 s | it is a new case, a gradual route. The old one keeps its limits in a test of its own |
| the testbed's check of P3 leaves out up to 12 injected syncs after the next view began | a successor that is slow while the disks are. The old check charged that time to the replaced primary |
| `audit/check_testbed.py` accepts a read that is refused as overloaded while a transfer waits 1 s | a false refusal during another fault. The old check took every refusal for a violation, against S9 |
| `count_pruned_entries` allows an entry in its bounding block | an entry of the first block that counts as pruned. The client needs that block to be before the period, so no statement is short. The strict form fails on such an entry that format 2 has lost |
| `a_not_found_from_before_the_upgrade_stays_final` no longer requires that a later attempt settles | that case, which is the expected failure `an_expiring_attempt_settles_after_an_upgrade_under_fast_clocks` |
| `statement_names_a_usable_start_after_all_nodes_have_lost_their_history` retries its later period with new bounds | a period after the loss that is refused at first. The old test required one fixed bound to work at once, but the error no longer names such a bound |
| the expected failures for a withholding note and for a count after an unknown label now require the payment (be030f2) | a row that is paid under `already paid by cheque`, or against `Aantal: 2`. Neither was fixed: `docs/files.md` now states both as the rule |
| `longer_route_limits_the_load_for_a_few_round_trips_only` replaces three tests; `longer_route_or_pause_refuses_nothing` is an expected failure | any refusals in the first 12 round trips after a route grows; a route that grows in two steps |
| `cold_primary_hands_over_before_it_is_replaced` is cold for 60 s, not 30 s | a handover that takes twice as long. No bank may wait 1 s meanwhile, as before |
| `limit_that_does_not_shorten_the_delay_ends` | a route that grows more than 21 times (it was 52), and the last 1% of the load |
| the service's model of an overload is gone; `load/real_clients/overload.rs` remains | a median queue over 150 ms, a longest one over 700 ms, and four times the capacity. Small banks may wait 1 s, and wait 0.96 s at twice the capacity |
| the imitated banks meet the admission window only after it has shrunk, by a rule that no node runs | faults of the window and of its queue, in every simulator test without real banks |
| `one_entry_node_cannot_relay_the_busy_bank` requires a wait of 0.5 s and a refusal, not 1 s | the bank exceeds one link by only an eighth, so the tests that this one controls would pass with two entry nodes |
| `node_that_has_accepted_proposals_under_a_replaced_key_is_no_veto` slows its nodes from the start | the wait after a later slowdown, which is an expected failure |
| `deleted_files.rs` leaves out `outcomes-*` | the deletion of such a file under a running node |
| `index_model` takes no backup after its last block | a backup whose last block has no certificate |
| `a_merge_in_an_outage_that_passes_every_probe_loses_no_history` counts only the history's runs | merges of the id index that end after that outage |
| `a_pruned_ledger_gives_its_positions_and_its_later_transfers` lists all banks' transfers only from the nodes | rows that the same search omits, with a warning, on a pruned directory |
| the procedure that moves a node fetches its snapshot | the restore of a snapshot as the operator's guide runs it |
| the admission queue's test keeps two periods, not one | a queue that is twice as long in time |
| the test of the window's reaction to a slow thread went with that mechanism | a slow `banks` thread that the send window does not notice |
| the resend index's test allows a whole shard | a resend that indexes other banks' requests too |
| the control of `hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound` requires 16,384 transfers/s per hostile lane | an attack a fifth weaker than before |
| the cold primary's wait is checked from 2 to 8 s only | a wait outside that period |
| `large/capacity-*` pause for 45 s after their preload, and then drop the page cache | a disk that is slow after heavy writing |
| `benchmarks/watch.sh` alternates within one load | a following reader, and one on the nodes' processors |
| the audit's `late_refusal` counts from 1 s before a bank's first submission, if it sent nothing in an outage's first second | a late refusal of such a bank. No other model has checked this change |

### Tests that the work on speed changed

| test | change | another model's verdict |
|---|---|---|
| `large_request_that_a_node_has_read_is_resent_by_1_s` | **weaker** by design: it was 500 ms, which still holds for an unread request | weaker |
| `the_largest_request_fits_*` | its transfer has no extra guards | **weaker**: that is no longer the largest transfer |
| `slow_cluster_gets_no_copies_once_f_plus_2_nodes_report_congestion` | the nodes report in every pong, and the latency is 1.3 s instead of 900 ms | not checked |
| `large_requests.rs`; the test of the open window of verification | the first scales `entry_node_bytes_per_s` like its links, and the second sets a wait for the verifiers | not checked |
| `closed_time_fails_no_chain` | it replaces a test of that chain's rejection | not checked |
| `original_whose_identifiers_cannot_be_read_has_a_status_and_can_be_returned` | the return must state the amount | not checked |
| all seeds of the simulator | their workload draws extra guards, so the regression seeds run other histories than those that failed | not checked |
| `held_lanes.rs`; `collusion.rs` | stricter: the first counts 5 s later, and three limits fell from 2 s | not checked |
| the test of the acks' rate in a stall; `only_the_own_lane_counts_against_the_budget` | they follow the new share of a half, and the doubled table | not checked |
| `overload/one-payee`, which is new | its banks retry, since its first form passed on 2780207e. **Its limit rose** from a guessed 3 s to 5 s after runs of 3.5 and 2.6 s; 2780207e waits 12.8 s | not checked |
| `each_resolution_counts_against_the_share_of_execution` | one operation instead of eight for each of a request's first 128 resolutions | not checked |
| `payer_is_charged_for_the_resolution_*`, which is new | it expects 10 to 14 served requests in place of a formula; 50 would show no charge | not checked |
| `rejoining_node_votes_if_its_missing_blocks_have_no_proof` | it waits 1 s before the restart | accepted; it fails without the fix |
| `join/site-away-three-seconds` | half of the links, the load and the log | valid, since 2780207e fails it, but **not as strict**: the byte budgets are not halved |

## Seeds, planted bugs and scenarios

The work on speed followed the runs in this table. It passed 1,200 seeds with the opening of a view, 3,000 from 4100000 on with the fix of a rejoining node, and 400 before the last two changes of the baseline. These were **not run** on it:

- the coalition search, whose moves also lack a partial opening, and the planted bugs beyond a check that their patches apply;
- `scenarios/watchdog/` at its own load. A tester ran 34 of its files at a twentieth or a quarter of it, before the last changes of the pacing: one failed from that scaling, and one missed its stall limit beside a late generator;
- the systemd unit under systemd;
- direct writes of the log on XFS or NFS, or beside a backup;
- a node with 90 million ids, and more than three of 13 nodes that return together;
- the fixes for colluding entry nodes on real processes, `join/*away-three-seconds` after the last changes of the catch-up, and the cost of charging old guards.

Three changes have no test of their own: a bank's share of the prefetch slots, the resolutions' bytes in a node's time to answer, and the resend to f+1 nodes after the longest delay.

| check | commit | result |
|---|---|---|
| seeds from 812000 on | 7628a2a4, whose simulated code is final | the first 60,000 pass. Five earlier failures are regression seeds: two flaws of the harness, and three of `bugs/origin-ack-before-its-sync.md` |
| 48 planted bugs | 35770450, before the last changes of the pacing | all are caught |
| the coalition search with 4, 7 and 13 nodes | e7ebcb56 | no violation; waits of 4.6, 4.7 and 6.3 s |
| 22 fuzz targets, 60 s each | e0c5fa43 | no crash. None covers TLS, a connection's first frame or the import of history |
| upgrades under load from each release, after SIGKILL; from 2d7b256 also one node at a time | e0c5fa43 | all data opens whole |
| the independent check, and the short files of `audit/`, `faults/` and the top level | 4a3cc3ab; 1263f418 | `independent-check.md` |
| 7 long files, each on a machine of 8 cores | e0c5fa43 | all pass but `cooldown-pause-3s`, `keep-one-hour` among them |

The exemption of look-ups was only read by a tester, and `Prefetch` was not attacked through a node's sockets.

### Release 0.2.0

Except for the coalition search, these commits have the final consensus, watchdog and ledger. Storage and the client changed between them. Each scenario ran once.

| check | commit | result |
|---|---|---|
| seeds 200000 to 289999 | 7cddef9 | pass. All to 299999 passed on d6efcda, before the last two changes of the core |
| 43 planted bugs, as a set | 9ec81fb | all are caught |
| 8 records of clients' requests at 4, 7 and 13 nodes, with 75,970 calls and 364 faults | 1659779 | a model's two checkers raised no alarm, and caught all 13 planted errors. They do not judge P3, P4 or errors of all clocks |
| 51 short files of `scenarios/` and `scenarios/watchdog/` at their own load, on 22 cores | 1659779 | 48 pass. `replace-censor-busiest-payee-peak` and `replace-four-silent` stall for 519 and 672 ms against 500, and `keep-full-lanes` waits 4.46 s against 4.2. Their generators were 102, 126 and 302 ms late |
| the 28 files of `audit/`, on 4 shared cores each | e63fc2b | 27 pass. `censoring-region` waited 3.4 s against 1.5, and passed on 22 cores |
| `full-ledger`, two `*-night` files, on 4 shared cores each | e63fc2b | the first left 30 requests unanswered with a generator 3.5 s late, and the others stalled for 519 and 644 ms. All three passed on 22 cores |
| 8 files of 2 to 60 minutes, on a saturated host | e63fc2b | only `five-down-for-minutes` passes. `keep-mixed-trouble` and `cooldown-pause-3s` **break P4** with two replacements. `keep-one-hour`, `one-hour` at a twentieth of its load, `keep-pause-1s` and `away-five-minutes` each replace one correct primary under `lag`, against none, and two of them wait too long. `partition-for-minutes` resumes after 5.4 s against 5. The generators were 41 ms to 4.7 s late. Only the first was traced |
| the coalition search with 4, 7 and 13 nodes | 048696f | no veto and no complaint about a correct primary; waits of 4.48, 5.12 and 5.66 s miss their bounds |

No run lost, doubled or reordered a transfer. The long files still need a run on a quiet host. On 63c25a0 `keep-mixed-trouble`, with packet loss, broke P4 on three cores and passed on eight.
In three alternating runs of `partition-for-minutes` beside other load, ccf2179 resumed after 0.6 to 1.1 s and b6509b0 after 0.5 to 0.7 s, and all passed.
`scenarios-on-eight-cores.md` has a comparison with b6509b0 on a busy host.
