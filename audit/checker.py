"""Runs every check on a history, and summarizes it."""

import math
from collections import Counter
from collections.abc import Iterator

from .check_accounts import Account, check_accounts, list_expiries
from .check_messages import check_messages
from .check_observations import check_observations
from .check_reports import check_reports
from .check_rollbacks import check_cursor_refusals, discard_rolled_back_answers
from .check_stream import check_stream
from .check_timing import check_faults, check_real_time_order, group_refusal_times
from .check_transfers import (
    check_id_window,
    check_rejections_without_stream,
    check_transfers,
    group_by_key,
)
from .history import Fault, History, Violation


def check_history(history: History) -> Iterator[Violation]:
    yield from check_faults(history)
    yield from check_observations(history)
    yield from check_cursor_refusals(history)
    history = discard_rolled_back_answers(history)
    expiries = list_expiries(history)
    accounts = {
        bank: Account(opening, history.statements[bank], expiries[bank])
        for bank, opening in history.opening_reads.items()
    }
    keys = group_by_key(history)
    yield from check_real_time_order(history, keys)
    yield from check_transfers(keys, accounts)
    yield from check_id_window(history)
    yield from check_accounts(history, accounts)
    yield from check_messages(history)
    if history.genesis_balances:
        yield from check_stream(history, keys)
        yield from check_reports(history)
    else:
        yield from check_rejections_without_stream(keys)


def print_outage(history: History, outage: Fault) -> None:
    groups = group_refusal_times(history, outage).values()
    first_s = max((min(times, default=math.inf) for times in groups), default=math.inf)
    last_s = max((max(times) for times in groups if times), default=math.nan)
    receipt_times = (
        call.end_s
        for call in history.calls
        if call.has_receipt and call.start_s > outage.start_s
    )
    print(
        f"  every bank refused after {first_s - outage.start_s:.2f} s; from the end, "
        f"first receipt {min(receipt_times, default=math.nan) - outage.end_s:.2f} s, "
        f"last refusal {last_s - outage.end_s:.2f} s"
    )


def print_summary(history: History) -> None:
    calls = history.calls
    transfer_count = len({call.transfer.key for call in calls})
    entry_count = sum(map(len, history.statements.values()))
    duration_s = calls[-1].end_s - calls[0].start_s
    print(
        f"{duration_s:.0f} s: {transfer_count} transfers, {len(calls)} calls, "
        f"{sum(call.is_duplicate for call in calls)} duplicates, "
        f"{len(history.reads)} balance reads, {entry_count} statement entries"
    )
    outcomes = Counter(f"{call.kind} {call.reason or call.status}" for call in calls)
    print(", ".join(f"{name}: {count}" for name, count in sorted(outcomes.items())))
    types = Counter(call.transfer.message_type or "json" for call in calls)
    kinds = Counter(row.kind for row in history.outcomes)
    print(
        f"calls by format: {dict(types)}\nstream: {dict(kinds)}\n"
        f"{sum(map(len, history.messages.values()))} feed messages, "
        f"{len(history.reports)} reports of positions, "
        f"{len(history.cursor_refusal_times)} cursors refused as rolled back\n"
        f"observations: {dict(Counter(it.name for it in history.observations))}\n"
        f"faults: {dict(history.injected_faults)}"
    )
    for fault in history.faults:
        waits = (
            call.end_s - call.start_s
            for call in calls
            if call.end_s > fault.start_s and call.start_s < fault.end_s
        )
        print(
            f"{fault.name}: view {fault.first_view} to {fault.last_view}, "
            f"longest call {max(waits, default=0):.2f} s"
        )
        if fault.is_quorum_lost:
            print_outage(history, fault)
