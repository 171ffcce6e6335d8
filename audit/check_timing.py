"""Checks real-time order (P2), replacement (P3, P4) and behaviour without a quorum (P5)."""

import bisect
import itertools
from collections.abc import Iterable, Iterator

from .check_transfers import KeyHistory
from .history import History, Key, Violation

REPLACEMENT_LIMIT_S = 20
FALSE_REPLACEMENT_INTERVAL_S = 600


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


def check_faults(history: History) -> Iterator[Violation]:
    receipts = [(it.start_s, it.end_s) for it in history.calls if it.has_receipt]
    receipts += [(read.start_s, read.end_s) for read in history.reads]
    refusal_times = [call.end_s for call in history.calls if call.reason == "no_quorum"]
    false_replacement_times = []
    for fault in history.faults:
        has_progress = any(
            fault.start_s < start_s and end_s < fault.end_s
            for start_s, end_s in receipts
        )
        if fault.is_quorum_lost:
            if has_progress:
                yield Violation("progress_without_quorum", str(fault))
            if not any(fault.start_s < it < fault.end_s for it in refusal_times):
                yield Violation("no_refusal", str(fault))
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
