"""Checks the `--history` CSV of a testbed run, from the banks' answers alone.

The answers are replayed in the order of their (height, request index). A duplicate's answer gives
only the block of the first execution, so a balance within that block is known as a range.
"""

import csv
import itertools
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from .check_timing import SavedHeights
from .history import Violation

MAX_WAIT_S = 25
"""P3: 5 s for a held request, and 20 s for the replacement."""
MAX_READS_PER_S = 5000
"""A node's default limit per bank."""
MIN_OVERLOAD_WAIT_S = 1
"""A client retries until its timeout, so an overload that refuses a read delays transfers too."""


class Row(NamedTuple):
    bank: int
    id: str
    start_s: float
    end_s: float
    outcome: str
    height: int
    request_index: int
    kind: str
    reason: str
    payee: int
    amount: int
    status_height: int
    is_duplicate: bool


def parse_row(cells: dict[str, str]) -> Row:
    return Row(
        int(cells["bank"]),
        cells["id"],
        float(cells["scheduled_s"]),
        float(cells["completed_s"] or "inf"),
        cells["outcome"],
        int(cells["height"] or 0),
        int(cells["request_index"] or 0),
        cells["kind"],
        cells["reason"],
        int(cells["payee"] or 0),
        int(cells["amount"] or 0),
        int(cells["status_height"] or 0),
        cells["is_duplicate"] == "true",
    )


def check_order(rows: list[Row]) -> Iterator[Violation]:
    saved = SavedHeights((row.end_s, row.height) for row in rows if row.height)
    for row in rows:
        if row.kind == "bad_signature" and row.height:
            yield Violation("phantom_transfer", str(row))
        if row.kind not in ("transfer", "read"):
            continue
        # The testbed's banks do not resend a read that was refused as overloaded.
        is_answered = row.height or (row.kind, row.outcome) == ("read", "refused")
        if row.end_s - row.start_s > MAX_WAIT_S or not is_answered:
            yield Violation("unanswered_transfer", str(row))
        elif 0 < row.height <= saved.get_height_before(row.start_s):
            yield Violation("stale_read", str(row))


def list_seconds(row: Row) -> range:
    """Returns the whole seconds in which `row` was waiting, up to `MAX_WAIT_S`."""
    return range(int(row.start_s), int(min(row.end_s, row.start_s + MAX_WAIT_S)) + 1)


def check_refusals(rows: list[Row]) -> Iterator[Violation]:
    """A refused read needs a bank over its read limit, or a slow transfer during the read.

    Overload spares small banks, so that must be the bank's own transfer if it had any.
    """
    read_counts = Counter(
        (it.bank, int(it.start_s)) for it in rows if it.kind == "read"
    )
    active_banks: dict[int, set[int]] = defaultdict(set)
    delayed_banks: dict[int, set[int]] = defaultdict(set)
    for row in (row for row in rows if row.kind == "transfer"):
        for second in list_seconds(row):
            active_banks[second].add(row.bank)
            if row.end_s - row.start_s >= MIN_OVERLOAD_WAIT_S:
                delayed_banks[second].add(row.bank)
    for row in (it for it in rows if (it.kind, it.outcome) == ("read", "refused")):
        seconds = list_seconds(row)
        if any(read_counts[row.bank, it] > MAX_READS_PER_S for it in seconds):
            continue
        if any(row.bank in active_banks[it] for it in seconds):
            is_overloaded = any(row.bank in delayed_banks[it] for it in seconds)
        else:
            is_overloaded = any(delayed_banks[it] for it in seconds)
        if not is_overloaded:
            yield Violation("unjustified_refusal", str(row))


def check_outcomes(answers: list[Row]) -> Iterator[Violation]:
    """`answers` are those for one id."""
    own = [row for row in answers if row.reason != "id_conflict"]
    finals = {
        (it.outcome, it.reason, it.status_height)
        for it in own
        if it.outcome != "pending"
    }
    amounts = {row.amount for row in own}
    if len(finals) > 1 or len(amounts) > 1:
        yield Violation("changed_outcome", str(answers))
    if any(it.reason == "id_conflict" and it.amount in amounts for it in answers):
        yield Violation("changed_outcome", str(answers))
    submits = (row for row in own if row.kind not in ("accept", "reject"))
    if (
        len({(it.height, it.request_index) for it in submits if not it.is_duplicate})
        > 1
    ):
        yield Violation("executed_twice", str(answers))


def check_block(
    events: list[Row], balances: dict[int, int], is_cover_exact: bool
) -> Iterator[Violation]:
    """Applies one block to `balances`. A duplicate's position in the block is unknown."""
    possible_debits: Counter[int] = Counter()
    possible_credits: Counter[int] = Counter()
    for row in events:
        if row.is_duplicate and row.outcome == "settled":
            possible_debits[row.bank] += row.amount
            possible_credits[row.payee] += row.amount
    for row in (row for row in events if not row.is_duplicate):
        lowest = balances[row.bank] - possible_debits[row.bank]
        highest = balances[row.bank] + possible_credits[row.bank]
        if row.kind == "read" and not lowest <= row.amount <= highest:
            yield Violation("wrong_read", f"{row}, expected {lowest} to {highest}")
        if (
            is_cover_exact
            and row.reason == "insufficient_funds"
            and lowest >= row.amount
        ):
            yield Violation("unjustified_rejection", f"{row}, balance {lowest}")
        if row.outcome == "settled":
            if highest < row.amount:
                yield Violation("overdraft", f"{row}, balance {highest}")
            balances[row.bank] -= row.amount
            balances[row.payee] += row.amount
    for bank in possible_debits.keys() | possible_credits.keys():
        balances[bank] += possible_credits[bank] - possible_debits[bank]
        if balances[bank] < 0:
            yield Violation("overdraft", f"bank {bank} at {events[0].status_height}")


def check_rows(
    rows: list[Row], balances: dict[int, int], is_cover_exact: bool
) -> Iterator[Violation]:
    """`is_cover_exact` says that no reservation or chain can explain a lack of cover."""
    yield from check_order(rows)
    yield from check_refusals(rows)
    answers_by_id: dict[str, list[Row]] = defaultdict(list)
    events: list[tuple[int, Row]] = []
    for index, row in enumerate(rows):
        if row.kind == "read" and row.height:
            events.append((index, row._replace(status_height=row.height)))
        elif row.height:
            answers_by_id[row.id].append(row)
    row_indices = {id(row): index for index, row in enumerate(rows)}
    for answers in answers_by_id.values():
        yield from check_outcomes(answers)
        finals = [
            it
            for it in answers
            if it.outcome != "pending" and it.reason != "id_conflict"
        ]
        if finals:
            final = min(finals, key=lambda row: row.is_duplicate)
            payers = (it.bank for it in answers if it.kind not in ("accept", "reject"))
            events.append((row_indices[id(final)], final._replace(bank=next(payers))))
    events.sort(key=lambda it: (it[1].status_height, it[1].request_index, it[0]))
    ordered = (row for _, row in events)
    for _, block in itertools.groupby(ordered, key=lambda row: row.status_height):
        yield from check_block(list(block), balances, is_cover_exact)


def check_testbed_run(scenario_path: Path, history_path: Path) -> list[Violation]:
    """The scenario must give every bank an opening balance in `banks.balances`."""
    banks = tomllib.loads(scenario_path.read_text())["banks"]
    balances = {
        rank: group["opening"]
        for group in banks["balances"]
        for rank in range(group["ranks"][0], group["ranks"][1] + 1)
    }
    with history_path.open(newline="") as file:
        rows = [parse_row(cells) for cells in csv.DictReader(file)]
    outcomes = Counter(f"{row.kind} {row.reason or row.outcome}" for row in rows)
    waits = (row.end_s - row.start_s for row in rows if row.kind == "transfer")
    print(f"{dict(outcomes)}\nlongest wait: {max(waits):.2f} s")
    is_cover_exact = not banks.get("two_phase_ratio") and not banks.get("linked_ratio")
    return list(check_rows(rows, balances, is_cover_exact))
