"""Replays the stream in the model, and checks each outcome, position and close against it."""

import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Iterator

from .check_accounts import list_expiries
from .check_stream import list_entry_rows
from .check_timing import SavedHeights
from .history import History, Json, Key, Outcome, Violation, parse_amount, parse_time_ms
from .model import DAILY_FIELDS, RELEASE_REASONS, Model

POSITION_FIELDS = ("opening_balance", "balance", "reserved", *DAILY_FIELDS)


def parse_position(row: Json) -> dict[str, int]:
    return {name: parse_amount(str(row[name])) for name in POSITION_FIELDS}


def check_positions(report: Json, model: Model) -> Iterator[Violation]:
    rule = "wrong_close" if report["is_closed"] else "wrong_positions"
    actual = {
        row["bank"]: (parse_position(row), row["suspension"] == "debits")
        for row in report["positions"]
    }
    sums: Counter[str] = Counter()
    for bank, position in model.positions.items():
        sums.update(position)
        figures = {name: position[name] for name in POSITION_FIELDS}
        expected = (figures, bank in model.suspended_banks)
        if actual.get(bank) != expected:
            detail = (
                f"{bank} at {report['height']}: {actual.get(bank)}, expected {expected}"
            )
            yield Violation(rule, detail)
    (totals,) = report["totals"]
    is_summed = parse_position(totals) == {name: sums[name] for name in POSITION_FIELDS}
    if not (
        is_summed and totals["is_reconciled"] and totals["supply"] == totals["balance"]
    ):
        yield Violation(rule, f"at {report['height']}: {totals}, expected {sums}")


def check_transfer(
    row: Outcome, model: Model, earlier_amount: int
) -> Iterator[Violation]:
    """`check_transfers` judges expiries, rejections by the payee and the failure of chains."""
    if previous := model.latest_outcomes.get((row.payer, row.id)):
        if previous.status != "pending" or row.status == "pending":
            yield Violation("repeated_outcome", f"{previous}, {row}")
        is_valid = row.reason in (None, *RELEASE_REASONS)
    else:
        reasons = model.list_reasons(row, earlier_amount)
        is_valid = row.reason in (*reasons, "expired", "linked_transfer_failed")
    if not is_valid:
        available = model.get_available(row.payer)
        yield Violation("outcome_breaks_rules", f"{row}, available {available}")


def replay_stream(history: History) -> Iterator[Violation]:
    positions = {
        bank: Counter(opening_balance=balance, balance=balance)
        for bank, balance in history.genesis_balances.items()
    }
    model = Model(positions, history.id_window_s * 1000)
    actions = {command.digest: command.actions for command in history.commands}
    chain_indices: dict[Key, int] = {
        call.transfer.key: call.transfer.chain_index
        for call in history.calls
        if call.transfer.chain_index
    }
    failed_amounts: Counter[int] = Counter()
    reports = deque(
        sorted((it.content for it in history.reports), key=lambda it: it["height"])
    )
    expired_keys: dict[int, list[Key]] = defaultdict(list)
    for bank, expiries in list_expiries(history).items():
        for height, transfer_id in expiries:
            expired_keys[height].append((bank, transfer_id))
    for row in history.outcomes:
        while reports and reports[0]["height"] < row.height:
            yield from check_positions(reports.popleft(), model)
        for key in expired_keys.pop(row.height, []):
            model.free_cover(key)
        if row.kind in ("transfer", "notice"):
            chain_index = chain_indices.get((row.payer, row.id), 0)
            yield from check_transfer(row, model, failed_amounts[chain_index])
            model.apply_transfer(row)
            if row.reason == "linked_transfer_failed" and chain_index:
                failed_amounts[chain_index] += row.amount
        elif row.kind in ("funding", "withdrawal"):
            model.apply_posting(row)
        elif row.kind == "command" and row.status == "executed":
            model.apply_suspensions(actions.get(row.id, []))
        elif row.kind == "close":
            model.start_day()
    for report in reports:
        yield from check_positions(report, model)


def check_days(history: History) -> Iterator[Violation]:
    """A day ends just before its `close`, at its cut-off, and never changes."""
    closes: dict[str, list[Json]] = defaultdict(list)
    for report in history.reports:
        if report.content["is_closed"]:
            closes[report.content["day"]].append(report.content)
    close_rows = [row for row in history.outcomes if row.kind == "close"]
    if sorted(row.id for row in close_rows) != sorted(closes):
        yield Violation("wrong_day", f"{close_rows}, but closes of {sorted(closes)}")
    entry_rows = [
        it for _, it in list_entry_rows(history.outcomes) if it.kind == "transfer"
    ]
    first_height = 1
    for row in (row for row in close_rows if row.id in closes):
        close, *copies = closes[row.id]
        if any(copy != close for copy in copies):
            yield Violation("changed_close", row.id)
        heights = range(first_height, row.height)
        cut_off_ms = parse_time_ms(close["cut_off_time"])
        if (close["first_height"], close["height"]) != (
            first_height,
            row.height - 1,
        ) or (not parse_time_ms(close["time"]) < cut_off_ms <= row.time_ms):
            yield Violation("wrong_day", f"{row}: {close | {'positions': None}}")
        expected = (
            it._replace(return_of="") for it in entry_rows if it.height in heights
        )
        pairs = itertools.zip_longest(history.daily_transfers.get(row.id, []), expected)
        if difference := next((it for it in pairs if it[0] != it[1]), None):
            yield Violation("wrong_transfer_list", f"{row.id}: {difference}")
        first_height = row.height


def check_reports(history: History) -> Iterator[Violation]:
    yield from replay_stream(history)
    yield from check_days(history)
    saved = SavedHeights((it.end_s, it.height) for it in history.calls if it.height)
    for start_s, _, content in history.reports:
        if not content["is_closed"] and content["height"] < saved.get_height_before(
            start_s
        ):
            yield Violation(
                "stale_positions", f"height {content['height']} at {start_s} s"
            )
