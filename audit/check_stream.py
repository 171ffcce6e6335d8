"""Checks `ledger watch` against the banks' answers and statements, and the operators' commands."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from .check_transfers import KeyHistory
from .history import History, Key, Outcome, Violation

POSTING_KINDS = {"fund": "funding", "withdraw": "withdrawal"}


def list_entry_rows(outcomes: list[Outcome]) -> Iterator[tuple[str, Outcome]]:
    """Yields each outcome that makes account entries, with their kind."""
    reservations: set[Key] = set()
    for row in outcomes:
        if row.kind in POSTING_KINDS.values():
            yield row.kind, row
        elif row.status == "pending":
            reservations.add((row.payer, row.id))
            yield "reservation", row
        elif row.status == "settled":
            yield row.kind, row
        elif (row.payer, row.id) in reservations:
            yield "release", row


def check_statements(history: History) -> Iterator[Violation]:
    """Each statement is the stream's selection for its bank, in the same order."""
    expected = defaultdict(list)
    for kind, row in list_entry_rows(history.outcomes):
        details = (row.height, row.time_ms, kind, row.amount, row.return_of)
        expected[row.payer].append((*details, row.id, row.payee))
        expected[row.payee].append((*details, row.id, row.payer))
    for bank, entries in history.statements.items():
        actual = (
            (it.height, it.time_ms, it.kind, it.amount, it.return_of)
            + ("" if it.is_posting else it.id, it.counterparty)
            for it in entries
        )
        for pair in itertools.zip_longest(actual, expected[bank]):
            if pair[0] != pair[1]:
                yield Violation("stream_differs_from_statement", f"{bank}: {pair}")
                break


def is_answer_in_stream(item: KeyHistory, rows: list[Outcome]) -> bool:
    executed = item.find_executed()
    if bool(rows) != bool(executed):
        return False
    for transfer, row in itertools.product(executed, rows):
        reference = "" if transfer.debtor else transfer.reference
        details = (transfer.payee, transfer.amount, reference, transfer.return_of)
        if details != (row.payee, row.amount, row.reference, row.return_of):
            return False
    return all(
        any(
            (row.status, row.reason) == (call.status, call.reason)
            and call.height in (None, row.height)
            for row in rows
        )
        for call in item.list_answers()
    )


def check_answers(history: History, keys: dict[Key, KeyHistory]) -> Iterator[Violation]:
    rows_by_key: dict[Key, list[Outcome]] = defaultdict(list)
    for row in history.outcomes:
        if row.payer in history.statements:
            rows_by_key[row.payer, row.id].append(row)
    for key in keys.keys() | rows_by_key.keys():
        item, rows = keys.get(key, KeyHistory()), rows_by_key[key]
        if not is_answer_in_stream(item, rows):
            yield Violation("stream_differs_from_answer", f"{rows}, {item}")


def check_commands(history: History) -> Iterator[Violation]:
    """An executed command is in the stream once with all its postings, a rejected one with none."""
    rows = [row for row in history.outcomes if row.kind == "command"]
    listed = {row.id for row in rows}
    expected_statuses, expected_postings = [], []
    for command in history.commands:
        if command.status != command.expected_status:
            yield Violation("wrong_command_status", str(command))
        can_be_lost = any(command.end_s < it.restart_s for it in history.rollbacks)
        if command.status == "executed" or command.digest in listed or not can_be_lost:
            expected_statuses.append((command.digest, command.status))
        expected_postings += [
            (command.digest, POSTING_KINDS[name], *details)
            for name, *details in command.actions
            if command.status == "executed" and name in POSTING_KINDS
        ]
    postings, digest = [], ""
    for row in history.outcomes:
        if row.kind == "command":
            digest = row.id
        elif row.kind in POSTING_KINDS.values():
            postings.append((digest, row.kind, row.payee, row.amount, row.reference))
    for rule, actual, expected in (
        ("wrong_commands", [(row.id, row.status) for row in rows], expected_statuses),
        ("partial_batch", postings, expected_postings),
        ("wrong_command_list", history.listed_commands, rows),
    ):
        pairs = itertools.zip_longest(actual, expected)
        if difference := next((it for it in pairs if it[0] != it[1]), None):
            yield Violation(rule, f"(actual, expected) is {difference}")


def check_stream(history: History, keys: dict[Key, KeyHistory]) -> Iterator[Violation]:
    yield from check_statements(history)
    yield from check_answers(history, keys)
    yield from check_commands(history)
