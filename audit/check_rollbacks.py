"""Withdraws the answers that a resumption from a backup was allowed to roll back."""

import dataclasses
from collections.abc import Iterator

from .history import Call, History, Violation


def discard_rolled_back_answers(history: History) -> History:
    """Returns a copy without the answers above each rollback's base. All others still bind.

    An answer without a height binds if it preceded a read that the rollback has kept.
    """
    uncertain_intervals = []
    for rollback in history.rollbacks:
        kept = (
            read.start_s
            for read in history.reads
            if read.end_s < rollback.restart_s
            and not history.is_rolled_back(read.height, read.end_s)
        )
        uncertain_intervals.append((max(kept, default=0), rollback.restart_s))

    def withdraw_answer(call: Call) -> Call:
        if call.height:
            is_withdrawn = history.is_rolled_back(call.height, call.end_s)
        else:
            is_withdrawn = any(
                low < call.end_s < high for low, high in uncertain_intervals
            )
        if not (is_withdrawn and call.has_receipt):
            return call
        return call._replace(status="unknown", reason="rolled_back", height=None)

    if not history.rollbacks:
        return history
    return dataclasses.replace(
        history,
        calls=list(map(withdraw_answer, history.calls)),
        reads=[
            it
            for it in history.reads
            if not history.is_rolled_back(it.height, it.end_s)
        ],
        reports=[
            it
            for it in history.reports
            if not history.is_rolled_back(it.content["height"], it.end_s)
        ],
    )


def check_cursor_refusals(history: History) -> Iterator[Violation]:
    first_restart_s = min((it.restart_s for it in history.rollbacks), default=None)
    for time_s in history.cursor_refusal_times:
        if first_restart_s is None or time_s < first_restart_s:
            yield Violation("false_rollback", f"a cursor was refused at {time_s} s")
