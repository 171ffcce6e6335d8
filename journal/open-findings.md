# Open findings after rule version 3

Models tested each area anew, and then each group of fixes. **Nearly every tester found something, and most found a fault in a fix**, so expect more. Each fixed
bug has a `bug-*.md` entry. This entry lists what is open; the README describes it for users. Every test named here runs, and is expected to fail.

| finding | what was tried | test |
|---|---|---|
| An undated repeat after the id window pays again | Fixed if the copy or retry is dated inside the window. A later one cannot be told from the reuse of an id (`bug-held-retry.md`) | `copy_of_an_undated_file_is_not_paid_after_the_id_window` |
| An id that changed unseen pays again | Up to four ids of a CSV file are looked up in their other spellings (`bug-id-variants.md`) | `row_that_has_lost_its_leading_zeros_is_not_paid_again_among_new_rows`, `transaction_without_a_uetr_keeps_its_id_in_another_message` |
| Prose does not stop a row | Refusing every title and note would refuse 58 of 144 ordinary variants (`bug-contradicting-text.md`). Comparing amounts under unknown labels refused ordinary titles, and was taken back (`bug-control-total.md`) | `row_is_refused_for_any_note_that_withholds_it`, `total_after_an_unknown_label_is_compared`, `count_after_an_unknown_label_is_compared`, `lower_total_after_a_phrase_is_compared` |
| A shifted row has as many cells as the header | It is also an ordinary row (`bug-shifted-cells.md`) | `whole_amount_between_text_and_a_number_column_is_refused` |
| A UETR that was first sent without customers is reused | A conflict for every such repeat also refuses the true ones (`bug-reused-uetr.md`) | `uetr_that_was_first_sent_without_customers_is_a_conflict` |
| A hash resembles a version 7 id | No rule tells it from a real id, and the side that never pays twice wins (`bug-hash-as-dated-id.md`) | `hash_with_the_bits_of_a_recent_version_7_id_dates_nothing` |
| A conflict is `PDNG` | `BLCK` means frozen funds, and was undone (`bug-conflict-status.md`) | `transaction_status_alone_shows_that_a_conflict_is_final` |
| A call's own resend reads as a duplicate | Fixed while f+1 nodes answer a query | `second_execution_is_no_duplicate_while_the_nodes_answer_no_query` |
| Records of 96ac404 | No replay executes such a command; the state lacks the rest (`bug-unchecked-commands.md`) | `a_command_that_version_1_rejected_for_its_number_never_executes`, `a_colliding_reference_conflicts_with_a_version_1_record` |
| A gradual clock error | Following it let an expired attempt settle under slow clocks (`bug-slow-clocks-expire-reservations.md`) | `ledger_time_follows_the_correction_of_a_gradual_error` |
| A clock error beside an outage; a reservation under fast clocks | Two histories with different true times give one state | `an_entry_keeps_its_period_if_the_error_outlasts_it`, `a_reservation_of_fast_clocks_lasts_until_the_expiry_that_a_right_clock_signed` |
| More than f journals are lost | The stall is required; resuming from it is a feature | `ledger_resumes_after_the_loss_of_more_than_f_journals` |
| A reinstalled quorum starts a second ledger | A marker covers lost directories, and a date in the nonce files over 30 days old (`bug-second-ledger.md`) | `quorum_of_reinstalled_nodes_starts_no_second_ledger` |
| f nodes have missed a key change | A lease covers fewer than f, and `admin submit` checks the rest for one change (`bug-early-revocation.md`) | `f_nodes_that_have_missed_the_key_replacement_sign_no_abandoned_proposal`, `node_that_is_cut_off_signs_no_abandoned_proposal_within_its_lease` |
| Copied files are trusted | A start compares the checkpoint with the log. A height without a certificate, the id index and the journal need a keyed tag (`bug-copied-checkpoint.md`) | `a_forged_state_after_the_last_certificate_is_refused` |
| A snapshot is forged under a stolen key | Its certificate is valid, and the nodes' answers can be forged alike (`bug-unexecuted-header.md`) | `a_snapshot_that_is_forged_under_a_stolen_key_gives_no_header` |
| A moved archive before a lost block | Only the hash chain proves its segments (`bug-archive-read-errors.md`) | `a_moved_archive_is_adopted_before_a_segment_that_no_node_can_read` |
| A pruning node's rebuild is slow with a distant peer | Not attempted (`bug-pruning-node-never-heals.md`) | **none** |
| A restart loop slows a recovery | Not attempted (`bug-recovery-after-a-restart-loop.md`) | `restarts_do_not_use_up_the_empty_batches_of_a_recovery` |
| A wrong start binds a directory of 96ac404 | Two other signs of the writer were measured, and fail (`bug-refused-start-recovers.md`) | `a_start_on_another_nodes_directory_of_format_1_can_be_undone` |
| A stale cluster file | Fixed for a client that reaches a correct node (`bug-stale-file-forks.md`). No fix exists for an ended suspension (`bug-ended-suspension.md`) | `former_keys_cannot_fork_a_file_that_reaches_no_correct_node`, `a_file_continues_from_a_list_that_skips_a_pair_around_a_registration` |
| Syncs that suddenly take seconds | Two attempts changed nothing (`bug-slow-disks-replace-masters.md`) | `syncs_that_suddenly_take_six_seconds_end_at_most_one_view` |
| A slow primary beside late backups | One fix was rejected on paper (`bug-slow-voter-replaces-masters.md`). The case of slow disks does not show in the simulator | `slow_primary_that_delays_the_backups_by_sixteen_seconds_is_replaced` |
| Hostile nodes beside a very late voter or a dead link | Fixed up to 10 s, where the key lease ends (`bug-slow-voter-replaces-masters.md`, `bug-primary-without-a-median.md`) | `hidden_votes_and_a_voter_twelve_seconds_late_replace_at_most_one_primary`, `silent_accusers_and_a_link_that_stays_dead_replace_no_primary` |
| Waits in the cooldown; colluding entry nodes | Shorter limits gave 4.74 s and 5.42 s, and leave a correct primary no slack. Earlier resends timed out on a slow uplink (`bug-waits-in-the-cooldown.md`) | `dropped_request_and_a_stall_in_the_cooldown_stay_within_the_bound`, `colluding_entry_nodes_delay_a_bank_at_most_1500_ms` |
| A slow uplink | The client cannot tell a slow reader from it. Bursts of small requests: not attempted (`bug-large-request-not-resent.md`) | `large_request_leaves_a_stalling_node_by_500_ms_on_a_slow_uplink`, `burst_of_small_requests_does_not_fill_a_half_used_uplink` |
| Old requests near the capacity, seed 231423 | Traced, not attempted (`bug-backlog-near-the-capacity.md`) | `backlog_near_the_capacity_drains_in_time` |
| Overload while the banks' machine is late too | A thread for receipts and a lower priority for sessions made it worse (`bug-overload-in-the-sockets.md`) | **none** |
| Nodes with about 2% of a core | Not attempted (`bug-starved-processors.md`) | `processors_that_fall_seconds_behind_end_at_most_one_view` |
| Full lanes, **probably worse with the fixes for overload** | A floor for light lanes and longer holds of resends did not help (`bug-starved-processors.md`) | `hostile_lanes_that_fill_the_disks_delay_no_resending_bank_beyond_the_bound`, `hostile_lanes_store_no_more_than_the_window_of_their_bank` |
| Scenario limits on busy hosts | Not attempted (`scenarios-on-eight-cores.md`) | **none** |
| A pause of 31 nodes | They starve on the host before any pause, and the simulator does not show it | **none** |
| More than f cold nodes | A cold primary now hands over. Every quorum still waits for a cold node (`bug-cold-primary.md`) | `more_than_f_cold_nodes_keep_no_bank_waiting` |
| A flood from many addresses | Not attempted | `flood_from_more_addresses_than_slots_evicts_no_other_source` |
| A proposal per view is kept | A bound was run, and ended liveness (`bug-proposals-after-a-restart.md`) | `views_without_a_commit_stay_within_five_windows_of_proposals` |

## Seen by a tester, and not traced

- With syncs of 2 s and a killed master, the next view starts after 11 s, but its first receipt comes after 36 s. The testbed reports a violation of P3.
- A step of 4 s on one node's links closes its connections until the delay ends. A node that was down during a replacement seems to have no cooldown.
- The correct title `Grand total,EUR,30.00` is refused. An import with a blocked standard error ends only 10 s after a signal.
- Once a node has pruned past a loss, missing evidence is no problem in `status`, so `--history` succeeds without it. A start after `--previous` logs that the log is damaged.
- A full archive disk raises no alert. `audit/check_testbed.py` counts reads that were refused as overloaded as unanswered.

## Leads, by reading

- An outage that passes all three probes can still cost a pruning node its history. A merge of b6509b0 that lost only its oldest chunks passes for pruning. Lost history is never called pruned while one peer has not reported since the start.
- A start with a replaced key still recovers first if its state is damaged and its log starts after block 1. A node with an empty data disk does not read its own archive. An unreadable `journal.spare` holds the commit thread for 5 s. A hostile peer can restart or slow a pruning node's rebuild. A damaged file of headers is flagged only in memory.
- A redated chain can end with only `linked_transfer_failed`. A gateway whose clock is minutes ahead can block its bank for that long after `resume-bank`. head.002's `TtlNbOfDocs` is not compared. Slow clocks just after the upgrade leave a `not_found` of its last minutes uncovered.
- `verify evidence` does not wait for the comparison of updates. A connection from before its key was registered keeps the limits of unregistered keys. Recent outcomes are bounded by count and not bytes. Over 8 silent newer addresses of a node exceed a client's connect timeout.
- Two sudden onsets of slow syncs in 10 minutes may each fire `request_age`. With one node's syncs at 4.5 s beside hidden votes, the simulator's `Memory` check failed by 3 of 8,193 digests; its limit seems to omit the next block's span.

## Checks that are weaker than they were

Each was judged by a model that did not write the change. The other checks that earlier commits had loosened are restored, or confirmed to have been wrong.

| check | what escapes |
|---|---|
| the node tests' raw client repeats a `NoQuorum` | a brief false one from the node's own code. The simulator's `availability` covers the core |
| the node tests' `wait_until_ready` allows 60 s per 128 blocks | a slow recovery that the node's own code causes. The simulator limits that of the core |
| the testbed resets the links of a node that has sent invalid messages (59ed609) | that node's long `catching_up` |
| `limit_that_does_not_shorten_the_delay_ends` allows 60 and 120 s | it is a new case, a gradual route. The old one keeps its limits in a test of its own |
| `hostile_lanes_that_fill_the_disks_delay_no_bank_beyond_the_bound` drops some resends | it passes on its own seed only, so it shows no fix |

## Seeds, planted bugs and scenarios

| check | commit | result |
|---|---|---|
| seeds 264000 to 299999 | 799e334 | pass |
| seeds 200000 to 263999 | aa07081 to b36ddc6, in parts | pass, but for 231423 |
| 42 planted bugs | d1e6b7c | 41 were caught. The other, and one that later fixes hid, now need a named attack and a scripted test. They have not run as a set since |
| the coalition search with 4, 7 and 13 nodes | 597b334 | no veto and no complaint about a correct primary; waits of 4.48, 5.12 and 5.70 s miss their bounds |
| `scenarios/watchdog/`, at a twentieth of the load on a busy host | see `scenarios-on-eight-cores.md` | 8 of 46 miss a limit, and b6509b0 misses 5 of them |
| 49 files of `audit/`, `faults/` and the outages, at reduced load on a busy host | 4f064f2 | no safety violation and no lasting stall. 12 miss a time limit, and b6509b0 misses 11 of them. The other is `partition-for-minutes`, at 5.9 s against 4.6 |
| `keep-mixed-trouble`, with packet loss | 63c25a0 | breaks P4 on three cores, and passes on eight |

Only the four files of [the cost of the fixes](../docs/performance.md#cost-of-the-fixes-since-b6509b0) have run at full load on a quiet host. To be repeated there first: `hostile-master-equivocates` and
`flooding-bank`, whose waits of 30 s came with a late generator, and `replace-throttle-75-colluding`.
