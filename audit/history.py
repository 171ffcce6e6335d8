"""What the banks and the operators sent, and what came back.

Amounts are in minor units of EUR. `start_s` and `end_s` are seconds on one monotonic clock, taken
before the request is written and after the response is read.
"""

import json
from collections import Counter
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
    """0 for a recall or its answer."""
    reference: str
    is_two_phase: bool = False
    expires_at_ms: int = 0
    chain_index: int = 0
    """Shared by the members of one linked chain, in order of first submission; 0 if unlinked."""
    created_at_s: int = 0
    """The Unix second in which every attempt was created; 0 lets the gateway stamp each attempt."""
    debtor: str = ""
    """The debtor's name in the customer details."""
    return_of: str = ""
    message_type: str = ""
    """The ISO 20022 message that carries the transfer; empty for JSON."""
    remittance_line_count: int = 0
    """Lines of 140 characters in the customer details."""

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
    """A pacs.002 has none."""
    is_duplicate: bool
    age_s: float = 0
    """From the creation time that this attempt stated to the response."""
    is_unsent: bool = False
    """The gateway has answered that it sent nothing."""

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
    debtor: str = ""
    return_of: str = ""

    @property
    def is_posting(self) -> bool:
        return self.kind in ("funding", "withdrawal")


class Message(NamedTuple):
    """One event of `GET /v1/messages`."""

    sequence: int
    type: str
    amount: int | None
    debtor: str
    digest: str


class Outcome(NamedTuple):
    """One line of `ledger watch`. The bank of a funding or a withdrawal is its `payee`."""

    height: int
    time_ms: int
    kind: str
    id: str
    """A transfer's id, a command's digest, or a close's day."""
    payer: str = ""
    payee: str = ""
    amount: int = 0
    status: str = ""
    reason: str | None = None
    reference: str = ""
    return_of: str = ""


class Action(NamedTuple):
    """One row of a batch command."""

    name: str
    bank: str
    amount: int = 0
    reference: str = ""


class Command(NamedTuple):
    digest: str
    end_s: float
    status: str
    expected_status: str
    actions: list[Action]


class Report(NamedTuple):
    """The result of `ledger positions`, without its proof."""

    start_s: float
    end_s: float
    content: Json


class Observation(NamedTuple):
    """An answer that `check_observations.ALLOWED_ANSWERS` judges by its `name` alone."""

    name: str
    answer: str


class Rollback(NamedTuple):
    """A resumption that does not prove every saved transfer kept."""

    base_height: int
    restart_s: float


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
    messages: dict[str, list[Message]] = field(default_factory=dict)
    replayed_messages: dict[str, list[Message]] = field(default_factory=dict)
    cursor_refusal_times: list[float] = field(default_factory=list)
    """When a cursor was refused as `rolled_back`."""
    genesis_balances: dict[str, int] = field(default_factory=dict)
    """Empty if the operators' side, which the next five fields hold, was not recorded."""
    outcomes: list[Outcome] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)
    reports: list[Report] = field(default_factory=list)
    daily_transfers: dict[str, list[Outcome]] = field(default_factory=dict)
    """The rows of `ledger transfers --day`."""
    listed_commands: list[Outcome] = field(default_factory=list)
    """The rows of `ledger commands`."""
    observations: list[Observation] = field(default_factory=list)
    rollbacks: list[Rollback] = field(default_factory=list)
    injected_faults: Counter[str] = field(default_factory=Counter)
    """The number of nodes that each kind of fault has hit."""
    id_window_s: int = 7 * 24 * 60 * 60

    def is_rolled_back(self, height: int, end_s: float) -> bool:
        """Returns whether a resumption has discarded block `height` as it was at `end_s`."""
        return any(
            end_s < rollback.restart_s and height > rollback.base_height
            for rollback in self.rollbacks
        )

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(vars(self)))

    @staticmethod
    def load(path: Path) -> "History":
        fields = json.loads(path.read_text())
        for row in fields["calls"]:
            row[0] = Transfer(*row[0])
        for row in fields["commands"]:
            row[-1] = [Action(*action) for action in row[-1]]
        for name, row_type in ROW_LISTS.items():
            fields[name] = [row_type(*row) for row in fields[name]]
        for name, row_type in KEYED_ROW_LISTS.items():
            for key, rows in fields[name].items():
                fields[name][key] = [row_type(*row) for row in rows]
        for name in ("opening_reads", "closing_reads"):
            fields[name] = {bank: Read(*row) for bank, row in fields[name].items()}
        fields["injected_faults"] = Counter(fields["injected_faults"])
        return History(**fields)


ROW_LISTS: dict[str, type] = {
    "calls": Call,
    "reads": Read,
    "faults": Fault,
    "outcomes": Outcome,
    "commands": Command,
    "reports": Report,
    "listed_commands": Outcome,
    "observations": Observation,
    "rollbacks": Rollback,
}
KEYED_ROW_LISTS: dict[str, type] = {
    "statements": Entry,
    "reread_statements": Entry,
    "messages": Message,
    "replayed_messages": Message,
    "daily_transfers": Outcome,
}


class Violation(NamedTuple):
    rule: str
    detail: str


def parse_amount(text: str) -> int:
    """Converts a decimal string with two decimals to minor units."""
    return int(text.replace(".", ""))


def format_amount(amount: int) -> str:
    return f"{amount // 100}.{amount % 100:02}"


def parse_time_ms(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def parse_entry(row: Json) -> Entry:
    """An entry's `details_error` takes the place of its debtor, so it matches no transfer."""
    debtor = row.get("details", {}).get("Dbtr", {}).get("Nm", "")
    return Entry(
        row["sequence"],
        row["height"],
        parse_time_ms(row["time"]),
        row["kind"],
        row["direction"],
        row["id"],
        row["counterparty"] or "",
        parse_amount(row["amount"]),
        parse_amount(row["balance"]),
        row["reference"],
        row.get("details_error", debtor),
        row.get("return_of", {}).get("id", ""),
    )


def parse_outcome(row: Json, kind: str) -> Outcome:
    """Parses a row of `ledger watch`, `ledger transfers` or `ledger commands`."""
    return Outcome(
        int(row["height"]),
        parse_time_ms(row["time"]),
        kind,
        row.get("id") or row.get("digest") or row.get("day", ""),
        row.get("payer", ""),
        row.get("payee") or row.get("bank", ""),
        parse_amount(row.get("amount", "0")),
        row.get("status", ""),
        row.get("reason") or None,
        row.get("reference") or "",
        row.get("return_of", ""),
    )
