"""Checks real-time order (P2), replacement (P3, P4) and behaviour without a quorum (P5)."""

import bisect
import itertools
from collections.abc import Iterable, Iterator

from .check_transfers import KeyHistory
from .history import Fault, History, Key, Violation

REPLACEMENT_LIMIT_S = 20
FALSE_REPLACEMENT_INTERVAL_S = 600
REFUSAL_LIMIT_S = 5
"""For the first `no_quorum` after an outage starts, and for the last one after it ends."""
OBSERVATION_S = 15
"""No other outage may start for this long after one ends."""


class SavedHeights:
    """The greatest block height that any bank held a receipt for, by time."""

    def __init__(self, receipts: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(receipts)
        self.times = [time_s for time_s, _ in ordered]
        self.heights = [0, *itertools.accumulate((it[1] for it in ordered), max)]

    def get_height_before(self, time_s: float) -> int:
        return self.heights[bisect.bisect_left(self.times, time_s)]


def check_real_time_order(
    history: History, keys: dict[Key, KeyHistory]
) -> Iterator[Violation]:
    """A new request is in a later block than every receipt that preceded it."""
    saved = SavedHeights(
        [(call.end_s, call.height) for call in history.calls if call.height]
        + [(read.end_s, read.height) for read in history.reads]
    )
    for read in history.reads:
        if read.height <= saved.get_height_before(read.start_s):
            yield Violation("stale_read", str(read))
    for item in keys.values():
        if heights := [call.height for call in item.calls if call.height]:
            first_sent_s = min(call.start_s for call in item.calls)
            if min(heights) <= saved.get_height_before(first_sent_s):
                yield Violation("reordered_transfer", str(item))


def group_refusal_times(history: History, outage: Fault) -> dict[str, list[float]]:
    """Returns, by payer, the times of the `no_quorum` answers to submissions around `outage`.

    Every payer with a submission in the first second of the outage has an entry.
    """
    times: dict[str, list[float]] = {}
    for call in (call for call in history.calls if call.kind == "submit"):
        if outage.start_s < call.start_s < outage.start_s + 1:
            times.setdefault(call.transfer.payer, [])
        is_observed = outage.start_s < call.end_s < outage.end_s + OBSERVATION_S
        if call.reason == "no_quorum" and is_observed:
            times.setdefault(call.transfer.payer, []).append(call.end_s)
    return times


def get_refusal_deadline_s(history: History, outage: Fault, payer: str) -> float:
    """The limit starts later only for a payer that submits nothing in the outage's first second."""
    first_start_s = min(
        call.start_s
        for call in history.calls
        if (call.kind, call.transfer.payer) == ("submit", payer)
        and call.end_s > outage.start_s
        and not call.has_receipt
    )
    return max(outage.start_s, first_start_s - 1) + REFUSAL_LIMIT_S


def check_refusals(history: History, outage: Fault) -> Iterator[Violation]:
    times_by_payer = group_refusal_times(history, outage)
    if not times_by_payer:
        yield Violation("no_refusal", str(outage))
    for payer, times in times_by_payer.items():
        if not times or min(times) >= outage.end_s:
            yield Violation("no_refusal", f"{outage}, {payer}")
        elif min(times) > get_refusal_deadline_s(history, outage, payer):
            yield Violation("late_refusal", f"{outage}, {payer} at {min(times)} s")
        if times and max(times) > outage.end_s + REFUSAL_LIMIT_S:
            yield Violation("stale_refusal", f"{outage}, {payer} at {max(times)} s")


def check_faults(history: History) -> Iterator[Violation]:
    receipts = [(it.start_s, it.end_s) for it in history.calls if it.has_receipt]
    receipts += [(read.start_s, read.end_s) for read in history.reads]
    false_replacement_times = []
    for fault in history.faults:
        has_progress = any(
            fault.start_s < start_s and end_s < fault.end_s
            for start_s, end_s in receipts
        )
        if fault.is_quorum_lost:
            if has_progress:
                yield Violation("progress_without_quorum", str(fault))
            yield from check_refusals(history, fault)
        elif fault.is_master_affected:
            is_late = fault.end_s - fault.start_s > REPLACEMENT_LIMIT_S
            if is_late or fault.last_view == fault.first_view:
                yield Violation("missed_replacement", str(fault))
        else:
            false_replacement_times += [fault.end_s] * (
                fault.last_view - fault.first_view
            )
            if not has_progress:
                yield Violation("stall_with_quorum", str(fault))
    for earlier_s, later_s in itertools.pairwise(false_replacement_times):
        if later_s - earlier_s < FALSE_REPLACEMENT_INTERVAL_S:
            yield Violation("excess_replacements", f"at {earlier_s} and {later_s} s")
