"""Functions that alter one fact of a history."""

import copy
import dataclasses
from collections.abc import Callable
from typing import Any

from .history import History

Plant = Callable[[History], None]
"""Raises `IndexError` if the history has no row that it can alter."""


def copy_history(history: History) -> History:
    """Copies the containers. The rows are immutable, except for a report's content."""
    fields = {name: copy.copy(value) for name, value in vars(history).items()}
    for table in (value for value in fields.values() if isinstance(value, dict)):
        for key, value in table.items():
            table[key] = copy.copy(value)
    return dataclasses.replace(history, **fields)


def find_row(
    history: History, table_name: str, is_match: Callable[[Any], object]
) -> tuple[list[Any], int]:
    """Returns the list and the index of the middle match that no rollback has withdrawn."""
    table = getattr(history, table_name)
    lists = list(table.values()) if isinstance(table, dict) else [table]
    restart_s = max((rollback.restart_s for rollback in history.rollbacks), default=0)
    is_timed = table_name in ("calls", "reads", "reports")
    matches = [
        (rows, index)
        for rows in lists
        for index, row in enumerate(rows)
        if is_match(row) and not (is_timed and row.start_s < restart_s)
    ]
    return matches[len(matches) // 2]


def alter_row(
    table_name: str, is_match: Callable[[Any], object], **changes: Any
) -> Plant:
    """Each of `changes` is a field's new value, or a function from the row to it."""

    def plant(history: History) -> None:
        rows, index = find_row(history, table_name, is_match)
        row = rows[index]
        values = {k: v(row) if callable(v) else v for k, v in changes.items()}
        rows[index] = row._replace(**values)

    return plant


def splice_rows(
    table_name: str, is_match: Callable[[Any], object], offsets: tuple[int, ...]
) -> Plant:
    """Replaces the match and its successor by the rows at `offsets` from the match."""

    def plant(history: History) -> None:
        rows, index = find_row(history, table_name, is_match)
        pair = rows[index : index + 2]
        rows[index : index + 2] = [pair[it] for it in offsets if it < len(pair)]

    return plant


def remove_row(table_name: str, is_match: Callable[[Any], object]) -> Plant:
    return splice_rows(table_name, is_match, (1,))


def repeat_row(table_name: str, is_match: Callable[[Any], object]) -> Plant:
    return splice_rows(table_name, is_match, (0, 0, 1))


def alter_report(is_closed: bool, table_name: str | None, /, **changes: Any) -> Plant:
    """Changes fields of a report, or of the first row of its `positions` or `totals`."""

    def alter_content(report: Any) -> Any:
        content = copy.deepcopy(report.content)
        (content[table_name][0] if table_name else content).update(changes)
        return content

    return alter_row(
        "reports",
        lambda it: it.content["is_closed"] == is_closed,
        content=alter_content,
    )


def shift_close(history: History) -> None:
    """Moves the first block of a day to the previous day in every copy of its close."""
    rows, index = find_row(history, "outcomes", lambda it: it.kind == "close")
    rows[index] = rows[index]._replace(height=rows[index].height + 1)


def swap_entries(history: History) -> None:
    """Swaps two transfers between the same banks and of one block, in one statement."""
    for entries in history.statements.values():
        for index in range(len(entries) - 1):
            first, second = entries[index : index + 2]
            is_pair = (first.height, first.counterparty) == (
                second.height,
                second.counterparty,
            )
            if is_pair and first.kind == second.kind == "transfer":
                entries[index : index + 2] = second, first
                return
    raise IndexError("no two such entries are adjacent")


def remove_chain_member(history: History) -> None:
    calls, index = find_row(
        history, "calls", lambda it: it.transfer.chain_index and is_settled(it)
    )
    payer, member_id = calls[index].transfer.key
    history.statements[payer] = [
        it for it in history.statements[payer] if it.id != member_id
    ]


def execute_unsent_transfer(history: History) -> None:
    calls, index = find_row(history, "calls", is_settled)
    key = calls[index].transfer.key
    history.calls = [
        it._replace(status="unknown", height=None, is_unsent=True)
        if it.transfer.key == key
        else it
        for it in calls
    ]


def remove_calls(history: History) -> None:
    calls, index = find_row(history, "calls", is_settled)
    history.calls = [it for it in calls if it.transfer.key != calls[index].transfer.key]


def remove_answers(history: History) -> None:
    calls, index = find_row(history, "calls", is_settled)
    history.calls = [
        it._replace(status="unknown")
        if it.transfer.key == calls[index].transfer.key
        else it
        for it in calls
    ]


def remove_acceptances(history: History) -> None:
    calls, index = find_row(
        history, "calls", lambda it: (it.kind, it.status) == ("accept", "settled")
    )
    key = calls[index].transfer.key
    history.calls = [
        it for it in calls if (it.transfer.key, it.kind) != (key, "accept")
    ]


def raise_rollback_base(history: History) -> None:
    """Claims that the resumption has kept blocks which it has lost."""
    rollback = history.rollbacks[0]
    history.rollbacks[0] = rollback._replace(base_height=rollback.base_height + 50)


def add_late_call(is_match: Callable[[Any], object], **changes: Any) -> Plant:
    """Repeats a call after the end of the history, with another answer."""

    def plant(history: History) -> None:
        calls, index = find_row(history, "calls", is_match)
        start_s = max(call.end_s for call in calls) + 1
        calls.append(
            calls[index]._replace(start_s=start_s, end_s=start_s + 1, **changes)
        )

    return plant


def is_settled(call: Any) -> bool:
    is_first = call.kind == "submit" and not call.is_duplicate
    return bool(is_first and call.status == "settled" and call.height)


def is_debit(entry: Any) -> bool:
    return bool((entry.kind, entry.direction) == ("transfer", "debit"))


def has_reason(reason: str) -> Callable[[Any], object]:
    return lambda row: row.reason == reason


def has_kind(kind: str) -> Callable[[Any], object]:
    return lambda row: row.kind == kind


def is_any(_: object) -> bool:
    return True
