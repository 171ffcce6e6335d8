# Second review of payments, and of customer payments on a running cluster

A reader who wrote none of the code tried about 150 new files and requests on 4 local nodes, with the balances of three banks read after each.
Each file without options was then sent again through `/v1/files`, and none of those repeats paid. The expected results are model-labelled, and were written after reading the importer.

**Wrong payments were found.** The fixes were written for these inputs, so their passing is no independent result.

## Confirmed

| input | result | control | now |
|---|---|---|---|
| a pacs.004 with two returns without `RtrId`, sent again without the first | the second was **returned twice**, since its id had its position | with `RtrId`, once | the position takes no part. Two such returns of one original are refused |
| a paid row again, with its UUID cut to 35 characters, in parentheses, or compact in braces | **paid twice** | upper case, `urn:uuid:` and compact forms paid once; `transfer send` refused the cut | refused on every interface. `20270109-1030-0001-01` still passes |
| unquoted `4,310.75 Euro`, `1,250 euros`, `1,200.--`, `1,200/-`, `2,5 Mio`, `1,25E+03`, `12,5000` and five more, in a row that omits its reference | **paid the part before the comma** | `4,310.75` was refused | refused. `100,123 Main Street` still passes |
| administration batch: `4,310.75`; `500,000`; a file cut inside `12500.00`; `Amounts in thousands`; `Currency: USD`; a row above the header | **a command to fund 4.00, 500.00 or 125.00 EUR**, or without the row. The signers would have seen those amounts | a payment file refuses each | the table reader uses the same detectors |
| `DbtrAgt` with another member's BIC and `NOTPROVIDED`; a pacs.009 of another `Dbtr` with such an agent | paid from the key's bank | without `NOTPROVIDED`, refused | refused |
| an envelope's receiver above two messages; another member as its sender, after the message | the second message paid another bank; paid | in the first position, refused | a party holds until the next of its kind, and one that no message follows is refused |
| `Name of beneficiary`, `Payee Name 2`, `Creditor company` and three more, naming another member | paid the `payee` column | `Beneficiary name` was refused | refused |
| `details` with `CdtrAcct` twice | settled; the JSON parser keeps only the last account | `amount` twice was refused | a repeated name is a further occurrence, which the schema allows or refuses |
| an import whose instant payment is pending | exit code 0, documented as "every transfer has settled" | | the page says so. `transfer send` has the same code |

[`gateway-access.md`](gateway-access.md) and [`pkcs11-signer.md`](pkcs11-signer.md) have the findings on tokens, pages and the PIN.

## Refuted

- 28 spellings of an amount in its own cell, and 13 in XML, paid the right amount or nothing. None of 114 generated variants of a CSV file, a pacs.004 and an instant payment was misread.
- Of 20 concurrent returns of 3.00 against 10.00, three settled. A return to or by a third bank, by the payer, or of a pending original was rejected.
- Neither the payer nor a third bank can accept an instant payment. A third bank cannot read its status. The nodes' directories had neither the customer's name nor the reference.
- A resend with other details, without them, or as an instant payment is a conflict.

## Left open

[`review-payments-3.md`](review-payments-3.md) closes these, and adds the two missing tests.

- `1234,567` in EUR pays 1234.00 with the reference `567`, since the joined text is no valid amount. Text in an allowlisted column is still not understood.
- A pacs.004 whose `OrgnlUETR` and `OrgnlClrSysRef` name two transfers follows the UETR, as documented. A payee's camt.053 has a hash as `ClrSysRef`, so a difference is normal.
- `--ignore-column currency --currency EUR` pays a USD row in euros, as told. The option must accept such a name, because `Valuta` is a date in German.

## Tests of the known faults

Each test was matched with its fault by its name, and few were read. They were not run against 96ac404, whose interfaces most of them do not compile with.

| fault | tests |
|---|---|
| dropped CSV instructions | `currency_column_is_obeyed_under_its_other_names`, `two_phase_and_linked_flags_must_be_false`, `unknown_column_is_refused_unless_it_is_empty_or_ignored_by_name` |
| cover, date, copy, clearing system, intermediary, sender, instant | `element_that_changes_the_settlement_is_refused`, `header_can_say_that_a_message_is_no_order`, `identifier_of_another_system_names_no_member`, `intermediary_agent_is_paid_unless_an_agent_is_instructed`, `identifiers_that_disagree_pay_nothing`, `instant_payment_has_its_deadline_and_ends_with_the_payees_decision` |
| damaged rows | `unquoted_delimiter_does_not_change_an_amount_or_an_id`, `truncated_file_is_refused_or_pays_the_same`, `id_that_a_spreadsheet_has_altered_is_refused` |
| advice that pays twice | `conflict_has_the_first_outcome_and_advises_no_new_payment`, `every_interface_reads_an_id_and_a_reference_alike`, `reused_uetr_with_another_creditor_is_a_conflict`, `transfer_dated_before_the_id_window_is_paid_by_no_interface`, `advice_after_an_outage_or_a_signal_pays_once`, `refusal_of_a_former_key_is_unknown_and_not_retryable` |
| a second funding; an old receipt | `a_command_that_was_rejected_for_a_high_number_never_executes`, `a_former_key_is_never_registered_again`; `old_receipt_does_not_answer_a_repeated_call` |
| the payee by name or cluster file | `a_name_that_reads_like_another_is_refused_in_either_order`, `removed_operators_cannot_continue_a_file_from_before_their_removal`, `a_stale_file_that_is_read_only_still_pays_the_registered_branch`, `a_cancelled_registration_does_not_name_the_payee`, `init_reads_a_spreadsheet_and_never_repeats_an_id` |
| ledger time | `request_that_waits_through_a_pause_of_two_nodes_gets_the_time_after_it`, `id_is_paid_once_and_payments_resume_after_all_clocks_skip_its_window`, `a_first_start_with_wrong_clocks_is_undone`, `one_wrong_clock_is_reported_and_does_not_move_ledger_time` |
| the 64-bit hash | `a_resend_is_compared_by_the_fingerprint_of_its_record`, which checks the length of 160 bits and has no colliding pair |
| false evidence | `a_primary_cannot_bury_complaints_under_its_own_resignation`, `one_node_records_nothing`, `stored_complaints_do_not_turn_a_handover_into_a_replacement`, `f_complaints_do_not_choose_the_rule`, `key_change_is_shown_as_unfinished_and_evidence_under_the_new_key_is_listed`, `each_outcome_has_its_own_text_and_json` |
| dead lanes; flipped bits | `every_lane_orders_after_repairs_in_turn`, `lane_of_an_absent_owner_resumes_after_f_plus_1_repairs`; `flipped_bits_in_the_log_of_every_node_heal`, `the_scrub_repairs_the_active_segment` |
| other stalls | `address_after_a_silent_and_a_closed_one_is_reached`, `every_local_address_accepts_and_a_foreign_one_is_skipped`, `connections_leave_a_node_the_files_that_its_storage_needs`, `uploads_that_stop_midway_free_their_permits`, `systemd_unit_restarts_without_limit_unless_the_node_has_halted`, `second_process_is_named_while_it_runs_and_restarts_are_not` |
| leaks and lost files | `a_secret_file_in_the_wrong_option_is_not_printed`, `receipts_and_reports_are_private_and_overwrite_nothing`, `an_exported_statement_is_private_and_replaces_no_file`, `a_running_nodes_backup_verifies_and_restores`, `the_example_client_ignores_the_proxy_variables`, `no_separator_exposes_a_formula`, `a_response_over_http_1_0_states_its_length` |
| the testbed's figures | `refused_request_counts_with_the_time_until_its_refusal`, `overloaded_request_is_unanswered_if_it_is_resent_and_refused_if_not`, `accuser_sends_nothing_invalid_once_its_event_has_ended`, `second_without_a_sample_has_no_rate` |
| the page and `status` | `outage_shows_refusals_and_neither_a_rate_nor_the_height_of_a_stopped_peer`, `catching_up_reports_the_rate_of_the_ledger`, `quorum_that_executes_nothing_is_shown_as_stalled_with_the_wait_of_its_banks`, `node_without_a_ledger_time_is_behind_by_blocks_only`, `lack_of_connectivity_is_not_reported_as_a_stall`, `refusals_or_a_long_wait_at_one_node_are_a_delay`, `handover_keeps_its_kind_and_time_across_a_restart`, `test_every_ended_view_is_listed_with_its_kind_and_no_text_overlaps` |
| statements, balances, alerts | `camt053_ids_and_references_are_distinct`, `a_contradictory_selection_is_refused`, `a_suspended_bank_has_no_money_available`, `deploy/alerts-test.yml` |
| ordinary files | `quoted_reference_may_have_lines_with_delimiters`, `remittance_line_holds_140_characters_of_any_script` (new), `xml_is_read_in_its_declared_encoding`, `currency_symbol_must_fit_the_currency`, `every_unknown_payee_is_named`, `init_reads_a_spreadsheet_and_never_repeats_an_id`, `every_interface_reads_an_id_and_a_reference_alike` |

No test covers the `curl` line's token in the process list; the documented line reads it from a pipe.
