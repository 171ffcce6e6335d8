"""Plants one error at a time in a recorded history, to show that each rule can fail."""

from collections.abc import Iterator
from typing import Any

from .alterations import (
    Plant,
    add_late_call,
    alter_report,
    alter_row,
    copy_history,
    execute_unsent_transfer,
    find_row,
    has_kind,
    has_reason,
    is_any,
    is_debit,
    is_settled,
    raise_rollback_base,
    remove_acceptances,
    remove_answers,
    remove_calls,
    remove_chain_member,
    remove_row,
    repeat_row,
    shift_close,
    splice_rows,
    swap_entries,
)
from .check_observations import ALLOWED_ANSWERS
from .checker import check_history
from .history import History, Observation, Violation

PlantedError = tuple[str, str, Plant]
"""The rule that must fail, a description, and the alteration."""


def list_bank_errors() -> list[PlantedError]:
    uncovered = has_reason("insufficient_funds")
    settlement = {"status": "settled", "reason": None}
    return [
        (
            "lost_transfer",
            "a rejection reads settled",
            alter_row("calls", uncovered, **settlement),
        ),
        (
            "lost_transfer",
            "a pacs.002 reads ACSC for a rejected return",
            alter_row(
                "calls",
                lambda it: it.transfer.message_type and it.reason == "return_too_large",
                **settlement,
            ),
        ),
        (
            "lost_transfer",
            "a recall has no entry",
            remove_row(
                "statements", lambda it: (it.kind, it.direction) == ("notice", "debit")
            ),
        ),
        (
            "lost_transfer",
            "a resumption loses blocks below its base",
            raise_rollback_base,
        ),
        (
            "rejected_but_executed",
            "a settlement reads rejected",
            alter_row("calls", is_settled, status="rejected", reason="payer_suspended"),
        ),
        (
            "changed_outcome",
            "a repeat has another reason",
            add_late_call(uncovered, reason="payer_suspended"),
        ),
        ("executed_twice", "a repeat is no duplicate", add_late_call(is_settled)),
        (
            "missing_height",
            "an answer has no height",
            alter_row(
                "calls",
                lambda it: is_settled(it) and not it.transfer.message_type,
                height=None,
            ),
        ),
        (
            "stale_status",
            "a saved transfer is not found",
            add_late_call(
                is_settled,
                kind="lookup",
                status="unknown",
                reason="not_found",
                height=None,
            ),
        ),
        (
            "forgotten_id",
            "a recent id is too old",
            add_late_call(
                is_settled, status="unknown", reason="created_too_long_ago", height=None
            ),
        ),
        (
            "undetected_conflict",
            "a conflict reads settled",
            alter_row("calls", has_reason("id_conflict"), **settlement),
        ),
        ("unanswered_transfer", "a transfer has no answer", remove_answers),
        (
            "unjustified_rejection",
            "an overload refusal reads rejected",
            alter_row(
                "calls",
                lambda it: (
                    uncovered(it) and not it.is_duplicate and it.kind == "submit"
                ),
                reason="overloaded",
            ),
        ),
        (
            "unsent_but_executed",
            "a transfer executes after HTTP 503",
            execute_unsent_transfer,
        ),
        (
            "executed_postdated",
            "a postdated transfer executes",
            alter_row("calls", is_settled, age_s=-1000),
        ),
        ("wrong_resolution", "a reservation settles unaccepted", remove_acceptances),
        ("partial_chain", "a member of a chain has no entry", remove_chain_member),
        ("phantom_transfer", "nobody has sent an entry", remove_calls),
        ("doubled_transfer", "a debit is repeated", repeat_row("statements", is_debit)),
        (
            "altered_transfer",
            "the customer details change",
            alter_row(
                "statements", lambda it: is_debit(it) and it.debtor, debtor="Another"
            ),
        ),
        (
            "altered_transfer",
            "a return names another original",
            alter_row(
                "statements",
                lambda it: is_debit(it) and it.return_of,
                return_of="another",
            ),
        ),
        (
            "not_conserved",
            "a payee reads other details",
            alter_row(
                "statements",
                lambda it: it.direction == "credit" and it.debtor,
                debtor="Another",
            ),
        ),
        ("statement_gap", "an entry is missing", remove_row("statements", is_debit)),
        (
            "wrong_balance",
            "an entry's balance changes",
            alter_row("statements", is_any, balance=-1),
        ),
        (
            "overdraft",
            "a debit exceeds the balance",
            alter_row("statements", is_debit, amount=10**15),
        ),
        ("no_single_order", "two statements differ in order", swap_entries),
        (
            "changed_statement",
            "an entry changes later",
            alter_row("reread_statements", is_any, time_ms=0),
        ),
        (
            "wrong_read",
            "a balance is off by one",
            alter_row("reads", is_any, balance=lambda it: it.balance + 1),
        ),
        (
            "stale_read",
            "a read is from an old block",
            alter_row("reads", is_any, height=1),
        ),
        (
            "reordered_transfer",
            "a transfer is in an old block",
            alter_row("calls", is_settled, height=1),
        ),
        ("wrong_feed", "a credit is skipped", remove_row("feed_sequences", is_any)),
        ("wrong_feed", "a credit is repeated", repeat_row("feed_sequences", is_any)),
        (
            "wrong_message",
            "a camt.056 is skipped",
            remove_row("messages", lambda it: it.type == "camt.056"),
        ),
        (
            "wrong_message",
            "a pacs.004 has another amount",
            alter_row("messages", lambda it: it.type == "pacs.004", amount=0),
        ),
        (
            "changed_message",
            "a replay differs",
            alter_row("replayed_messages", is_any, digest=""),
        ),
        (
            "false_rollback",
            "a cursor is refused without a rollback",
            lambda it: it.cursor_refusal_times.append(0),
        ),
    ]


def list_fault_errors() -> list[PlantedError]:
    def is_outage(fault: Any) -> bool:
        return bool(fault.is_quorum_lost)

    def is_harmless(fault: Any) -> bool:
        return not (fault.is_quorum_lost or fault.is_master_affected)

    def is_replacement(fault: Any) -> bool:
        return not (is_outage(fault) or is_harmless(fault))

    def shift_outage(start_shift_s: float, end_shift_s: float) -> Plant:
        return alter_row(
            "faults",
            is_outage,
            start_s=lambda it: it.start_s + start_shift_s,
            end_s=lambda it: it.end_s + end_shift_s,
        )

    def delay_refusals(history: History) -> None:
        history.calls = [
            it._replace(end_s=it.end_s + 5) if it.reason == "no_quorum" else it
            for it in history.calls
        ]
        find_row(history, "faults", is_outage)

    return [
        (
            "missed_replacement",
            "a faulty master stays",
            alter_row("faults", is_replacement, last_view=lambda it: it.first_view),
        ),
        (
            "excess_replacements",
            "a correct master is replaced twice",
            alter_row("faults", is_harmless, last_view=lambda it: it.first_view + 2),
        ),
        (
            "stall_with_quorum",
            "nothing settles beside f faults",
            alter_row(
                "faults", is_outage, is_quorum_lost=False, is_master_affected=False
            ),
        ),
        (
            "progress_without_quorum",
            "transfers settle in an outage",
            shift_outage(0, 12),
        ),
        (
            "no_refusal",
            "no bank is told of an outage",
            alter_row("faults", is_harmless, is_quorum_lost=True),
        ),
        ("late_refusal", "banks are told 5 s later", delay_refusals),
        ("stale_refusal", "refusals outlast an outage", shift_outage(0, -7)),
    ]


def list_operator_errors() -> list[PlantedError]:
    def is_payment(row: Any) -> bool:
        return bool(row.status == "settled" and row.amount and row.payer == "bank-1")

    def settle_row(reason: str) -> Plant:
        return alter_row("outcomes", has_reason(reason), status="settled", reason=None)

    def is_rejection(row: Any) -> bool:
        return bool(row.reason == "insufficient_funds" and row.payer == "bank-1")

    return [
        (
            "stream_differs_from_statement",
            "the stream skips a settlement",
            remove_row("outcomes", is_payment),
        ),
        (
            "stream_differs_from_statement",
            "the stream swaps two outcomes",
            splice_rows("outcomes", has_kind("funding"), (1, 0)),
        ),
        (
            "stream_differs_from_answer",
            "the stream skips a rejection",
            remove_row("outcomes", is_rejection),
        ),
        (
            "stream_differs_from_answer",
            "the stream has another amount",
            alter_row("outcomes", is_rejection, amount=10**12),
        ),
        (
            "repeated_outcome",
            "the stream repeats a rejection",
            repeat_row("outcomes", is_rejection),
        ),
        (
            "outcome_breaks_rules",
            "a suspended bank pays",
            settle_row("payer_suspended"),
        ),
        (
            "outcome_breaks_rules",
            "a transfer settles without cover",
            settle_row("insufficient_funds"),
        ),
        (
            "outcome_breaks_rules",
            "returns exceed their original",
            settle_row("return_too_large"),
        ),
        (
            "outcome_breaks_rules",
            "a return has no original",
            settle_row("original_not_found"),
        ),
        (
            "outcome_breaks_rules",
            "a covered transfer is rejected",
            alter_row(
                "outcomes", is_payment, status="rejected", reason="insufficient_funds"
            ),
        ),
        (
            "wrong_command_status",
            "a valid command is rejected",
            alter_row(
                "commands", lambda it: it.status == "executed", status="rejected"
            ),
        ),
        (
            "wrong_commands",
            "a command is lost",
            remove_row("outcomes", lambda it: it.status == "executed"),
        ),
        (
            "partial_batch",
            "a funding is missing",
            remove_row("outcomes", has_kind("funding")),
        ),
        (
            "wrong_command_list",
            "a command is not listed",
            remove_row("listed_commands", is_any),
        ),
        (
            "wrong_positions",
            "a count of rejections changes",
            alter_report(False, "positions", insufficient_funds_count=-1),
        ),
        (
            "wrong_positions",
            "a currency does not reconcile",
            alter_report(False, "totals", is_reconciled=False),
        ),
        (
            "stale_positions",
            "positions are from an old block",
            alter_report(False, None, height=1),
        ),
        (
            "wrong_close",
            "a close has other debits",
            alter_report(True, "positions", debits="0.01"),
        ),
        (
            "changed_close",
            "a close changes later",
            alter_report(True, None, time="2000-01-01T00:00:00Z"),
        ),
        ("wrong_day", "a block is in no day", shift_close),
        (
            "wrong_transfer_list",
            "a day lacks a transfer",
            remove_row("daily_transfers", is_any),
        ),
    ]


def list_planted_errors() -> list[PlantedError]:
    errors = [*list_bank_errors(), *list_fault_errors(), *list_operator_errors()]
    for name, (rule, _) in ALLOWED_ANSWERS.items():

        def plant(history: History, name: str = name) -> None:
            history.observations.append(Observation(name, "planted"))

        errors.append((rule, f"{name} has another answer", plant))
    return errors


def check_planted_errors(history: History) -> Iterator[Violation]:
    """Each error must add a violation of its rule to those of `history` itself."""
    original_violations = set(check_history(history))
    errors, detected_count = list_planted_errors(), 0
    for rule, description, plant in errors:
        altered = copy_history(history)
        try:
            plant(altered)
        except IndexError:
            yield Violation(
                "unplanted_error", f"the history has no row for: {description}"
            )
            continue
        violations = (
            it for it in check_history(altered) if it not in original_violations
        )
        if any(violation.rule == rule for violation in violations):
            detected_count += 1
        else:
            yield Violation("undetected_error", f"{rule}: {description}")
    print(f"detected {detected_count} of {len(errors)} planted errors")
