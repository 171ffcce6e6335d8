# Open findings after rule version 3

Models tested each area anew, and then each group of fixes. **Every tester found something, and most found a fault in a fix**, so expect more. Each fixed
bug has a `bug-*.md` entry. This entry lists what is open; the README describes it for users. Every test named here runs, and is expected to fail.

| finding | what was tried | test |
|---|---|---|
| An undated copy pays again after the id window | Neither input nor ledger links the attempts; the import now prints the date to repeat with. A re-dated retry that a node keeps: not attempted | `copy_of_an_undated_file_is_not_paid_after_the_id_window` |
| An id that changed unseen pays again | The forms that can be seen are refused. The rest are well-formed new ids, and derived ids may not change | `id_that_has_lost_its_leading_zeros_is_not_a_new_id`, `transaction_without_a_uetr_keeps_its_id_in_another_message` |
| Prose does not stop a row | Refusing every title and note would refuse 58 of 144 ordinary variants (`bug-contradicting-text.md`). Totals in unknown forms: seen in dry runs, not attempted, no test | `row_is_refused_for_any_note_that_withholds_it` |
| A UETR that was first sent without customers is reused | Fixed where both attempts are XML; the first record has nothing to compare otherwise | `uetr_that_was_first_sent_without_customers_is_a_conflict` |
| A hash resembles a version 7 id | The range of dates was narrowed, from 1 in 10,000 | `hash_with_the_bits_of_a_recent_version_7_id_dates_nothing` |
| A call's own resend reads as a duplicate | Fixed while f+1 nodes answer a query. The case of a decided two-phase transfer has no test | `second_execution_is_no_duplicate_while_the_nodes_answer_no_query` |
| Records of 96ac404 | The state lacks the information (`bug-unchecked-commands.md`) | `a_command_that_version_1_rejected_for_its_number_never_executes`, `a_colliding_reference_conflicts_with_a_version_1_record` |
| A gradual clock error | Two designs were argued and rejected (`bug-slow-clocks-expire-reservations.md`) | `ledger_time_follows_the_correction_of_a_gradual_error` |
| A clock error beside an outage | Two histories give the same times; 1 of 3,000 random ones is misread. A reservation under fast clocks keeps its lifetime by design, and has no such test | `an_entry_keeps_its_period_if_the_error_outlasts_it` |
| More than f journals are lost | The stall is required; resuming from it is a feature | `ledger_resumes_after_the_loss_of_more_than_f_journals` |
| A reinstalled quorum starts a second ledger | A marker covers lost data directories only (`bug-second-ledger.md`) | `quorum_of_reinstalled_nodes_starts_no_second_ledger` |
| f nodes have missed a key change | A lease on keys covers fewer than f (`bug-reply-under-a-missed-key.md`). Its 10 s have no test | `f_nodes_that_have_missed_the_key_replacement_sign_no_abandoned_proposal` |
| Copied files are trusted | By reasoning only: it takes a keyed tag on every record, which a backup without a key cannot check | `files_that_are_copied_over_a_data_directory_are_checked` |
| A header from an earlier repair is signed | Format 2 does not record which blocks were executed. A forged snapshot under a stolen key has no test | `a_header_from_a_repair_in_format_2_does_not_count` |
| A backup is taken for a data directory | Fixed where the file system has birth times | `a_start_refuses_a_backup_on_a_file_system_without_birth_times` |
| A bad first page of a segment | Not attempted. The device probe takes a full archive disk for an outage, and the scrub reports the range behind a local segment without adopting it | `a_bad_sector_in_an_archive_that_takes_no_write_refuses_no_start`, `a_moved_archive_is_adopted_behind_an_unreadable_local_segment` |
| A pruning node does not heal | By reasoning only: it needs peer messages for history and evidence | `a_pruning_node_regains_damaged_evidence`, `a_pruning_node_renews_the_receipts_of_a_repaired_block` |
| A wrong start changes a directory | By reasoning only: a journal of format 1 names no writer | `a_start_on_another_nodes_directory_of_format_1_can_be_undone`, `a_start_with_a_key_that_is_replaced_after_the_checkpoint_changes_nothing` |
| The ledger checks no margin | A block shows no votes | `a_node_key_change_without_a_margin_is_refused` |
| A stale cluster file | `bug-stale-file-forks.md` | `former_keys_cannot_continue_a_file_from_their_time`, `a_file_continues_from_a_list_that_skips_a_pair_around_a_registration` |
| **New with these fixes:** waits of up to 13 s in `keep-framing-bad-link` | Cause not found (`bug-waits-beside-a-bad-link.md`) | **none** |
| Syncs of over 2 s | Fixed up to 1.8 s; a proposal's time is valid for 5 s | `disks_with_syncs_of_six_seconds_end_at_most_one_view` |
| Load beyond the links | A send window shed it, but throttled clusters with slow syncs and long links, and was removed (`bug-full-links.md`) | `load_beyond_the_links_is_shed` |
| Waits in the cooldown | No new attempt: it is the sum of the cooldown's limit and the client's | `dropped_request_and_a_stall_in_the_cooldown_stay_within_the_bound` |
| A proposal per view is kept | A bound would end liveness (`bug-proposals-after-a-restart.md`) | `views_without_a_commit_stay_within_five_windows_of_proposals` |
| Overload and starved processors at full scale, packet loss, a large cold ledger, full lanes, a pause of 31 nodes, three levers for hostile nodes | Not reached. The simulator has no processor contention and no TCP | **none** |

## Leads, by reading

- After a flipped bit in a backup's only `checkpoint` or `history`, the next `backup create` may remove intact history runs and exit with 0. A lasting bad sector in a backup fails every later run.
- btrfs behind a write-back cache may pass both probes in an outage (`bug-passing-read-errors.md`). An outage of the archive during adoption rejects the segment.
- A failed second request in redating or in a bulk request may turn settled results into `unknown`.
- A master that always keeps a proposal in flight may escape both rules of P3. A `not_found` from before rule version 3 is not protected.
- A node that resumes after a pause counts as current for up to 3 s. `node handover` ignores `listen_address`.
- Commit 28f8c56 found four owners that split the holders of their batches (7 s without payments), and two single false replacements. They were not reproduced on this code.

## Checks that are weaker than they were

| check | finding of a model that did not write the change |
|---|---|
| the node tests' raw client | it repeats a `NoQuorum` without checking that the process has paused, so it would hide a false one |
| the node tests' `wait_until_ready` | it allows 60 s per 128 blocks, so a slow recovery would pass; the simulator tests that |
| the ledger's model under rule version 3 | it copies a reservation's times after a fall, and leaves them to `true_time.rs` |
| `flooding_peer_is_throttled_by_its_cpu_budget` | it tests the budget of 31 nodes, and no longer that of 4 |

The checks that commits 9446c16, 9cb9883, 381db16 and 59ed609 loosened, and the simulator's two excuses for nodes with old keys, are neither restored nor confirmed by a second reader.

## Seeds, planted bugs and scenarios

Seeds 200000 to 223999 pass on aa07081, and 224000 to 230999 on the code of 69eb82f, both before the last changes to flow control. The rest up to 299999 have not run. Ten of the 42 planted bugs ran, and each is caught.
The scenario files have not run as a set on a quiet host. At 5% of their load on 7 busy cores, seven of twelve `replace-*` files missed a limit, mostly without a control. Two of those
then ran at full load on a quiet host, and passed three times each. The coalition search and an 11-minute mixed run, with one replacement, predate the removal of the send window.
