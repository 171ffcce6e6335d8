"""Checks the reports of repeated file imports against each other and the payer's account."""

from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from .history import Violation


class Import(NamedTuple):
    """One run of `dimora transfer import`."""

    exit_code: int
    outcomes: dict[str, str]
    """By id: `settled`, `unknown`, or the reason of a rejection."""


def check_imports(
    amounts: dict[str, int], imports: list[Import], paid_amount: int, entry_count: int
) -> Iterator[Violation]:
    """`paid_amount` and `entry_count` are the changes in the account of the files' payer."""
    finals: dict[str, str] = {}
    for exit_code, outcomes in imports:
        kinds = set(outcomes.values())
        expected_code = 3 if "unknown" in kinds else int(kinds != {"settled"})
        if outcomes and exit_code != expected_code:
            yield Violation("wrong_exit_code", f"{exit_code} for {kinds}")
        for key, outcome in outcomes.items():
            if outcome != "unknown" and finals.setdefault(key, outcome) != outcome:
                yield Violation("changed_outcome", f"{key}: {finals[key]}, {outcome}")
    for key in amounts.keys() - finals.keys():
        yield Violation("unanswered_transfer", key)
    settled = [amounts[key] for key, outcome in finals.items() if outcome == "settled"]
    actual, expected = (paid_amount, entry_count), (sum(settled), len(settled))
    if actual != expected:
        detail = f"(amount, entry count) is {actual}, expected {expected}"
        yield Violation("wrong_import_total", detail)


def check_debits(
    amounts: dict[str, int], imports: list[Import], debits: list[tuple[str, int]]
) -> Iterator[Violation]:
    """`debits` holds the id and the amount of each entry in the payer's statement."""
    expected = Counter(
        {
            (key, amounts[key])
            for run in imports
            for key, outcome in run.outcomes.items()
            if outcome == "settled"
        }
    )
    actual = Counter(debits)
    for debit in expected - actual:
        yield Violation("lost_transfer", f"no statement entry for {debit}")
    for debit in actual - expected:
        yield Violation("phantom_transfer", f"excess statement entry {debit}")
