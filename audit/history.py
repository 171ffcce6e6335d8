"""What the banks sent and what came back.

Amounts are in minor units of EUR. `start_s` and `end_s` are seconds on one monotonic clock, taken
before the request is written and after the response is read.
"""

import json
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

Json = dict[str, Any]
Key = tuple[str, str]
"""A transfer's payer and id."""
UNKNOWN_OUTCOMES = (
    "not_found",
    "created_too_long_ago",
    "created_in_future",
    "record_limit",
)
MAX_CLOCK_SKEW_S = 300


class Transfer(NamedTuple):
    payer: str
    id: str
    payee: str
    amount: int
    reference: str
    is_two_phase: bool = False
    expires_at_ms: int = 0
    chain_index: int = 0
    """Shared by the members of one linked chain, in order of first submission; 0 if unlinked."""
    created_at_s: int = 0
    """The Unix second in which every attempt was created; 0 lets the gateway stamp each attempt."""

    @property
    def key(self) -> Key:
        return self.payer, self.id


class Call(NamedTuple):
    """One attempt on one transfer. `kind` is `submit`, `accept`, `reject` or `lookup`."""

    transfer: Transfer
    kind: str
    start_s: float
    end_s: float
    status: str
    reason: str | None
    height: int | None
    is_duplicate: bool
    age_s: float = 0
    """From the creation time that this attempt stated to the response."""

    @property
    def is_postdated(self) -> bool:
        return self.age_s < -MAX_CLOCK_SKEW_S

    @property
    def has_receipt(self) -> bool:
        return self.status != "unknown" or self.reason in UNKNOWN_OUTCOMES


class Read(NamedTuple):
    bank: str
    start_s: float
    end_s: float
    height: int
    balance: int
    reserved: int
    credit_limit: int
    entry_count: int


class Entry(NamedTuple):
    sequence: int
    height: int
    time_ms: int
    kind: str
    direction: str
    id: str
    counterparty: str
    amount: int
    balance: int
    reference: str


class Fault(NamedTuple):
    """An interval in which a fault was fully in effect, and the master's views around it."""

    name: str
    start_s: float
    end_s: float
    is_master_affected: bool
    is_quorum_lost: bool
    first_view: int
    last_view: int


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    opening_reads: dict[str, Read] = field(default_factory=dict)
    closing_reads: dict[str, Read] = field(default_factory=dict)
    statements: dict[str, list[Entry]] = field(default_factory=dict)
    reread_statements: dict[str, list[Entry]] = field(default_factory=dict)
    feed_sequences: dict[str, list[int]] = field(default_factory=dict)
    id_window_s: int = 7 * 24 * 60 * 60

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(vars(self)))

    @staticmethod
    def load(path: Path) -> "History":
        fields = json.loads(path.read_text())
        return History(
            [Call(Transfer(*row[0]), *row[1:]) for row in fields["calls"]],
            [Read(*row) for row in fields["reads"]],
            [Fault(*row) for row in fields["faults"]],
            {bank: Read(*row) for bank, row in fields["opening_reads"].items()},
            {bank: Read(*row) for bank, row in fields["closing_reads"].items()},
            load_statements(fields["statements"]),
            load_statements(fields["reread_statements"]),
            fields["feed_sequences"],
            fields["id_window_s"],
        )


def load_statements(statements: Json) -> dict[str, list[Entry]]:
    return {bank: [Entry(*row) for row in rows] for bank, rows in statements.items()}


class Violation(NamedTuple):
    rule: str
    detail: str


def parse_amount(text: str) -> int:
    """Converts a decimal string with two decimals to minor units."""
    return int(text.replace(".", ""))


def format_amount(amount: int) -> str:
    return f"{amount // 100}.{amount % 100:02}"


def parse_entry(row: Json) -> Entry:
    return Entry(
        row["sequence"],
        row["height"],
        round(datetime.fromisoformat(row["time"]).timestamp() * 1000),
        row["kind"],
        row["direction"],
        row["id"],
        row["counterparty"],
        parse_amount(row["amount"]),
        parse_amount(row["balance"]),
        row["reference"],
    )
