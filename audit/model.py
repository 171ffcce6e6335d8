"""The rules of `docs/ledger.md`, applied to the stream of outcomes in its order."""

from collections import Counter
from dataclasses import dataclass, field

from .history import Action, Key, Outcome

DAILY_FIELDS = (
    *("debits", "credits", "debit_count", "credit_count", "fundings", "withdrawals"),
    *("insufficient_funds_count", "insufficient_funds_amount"),
)
RELEASE_REASONS = ("expired", "rejected_by_payee")


@dataclass
class Model:
    positions: dict[str, Counter[str]]
    """By bank: the numeric fields of its position."""
    id_window_ms: int
    suspended_banks: set[str] = field(default_factory=set)
    latest_outcomes: dict[Key, Outcome] = field(default_factory=dict)
    returned_amounts: Counter[Key] = field(default_factory=Counter)
    reserved_amounts: dict[Key, int] = field(default_factory=dict)

    def get_available(self, bank: str) -> int:
        return self.positions[bank]["balance"] - self.positions[bank]["reserved"]

    def list_reasons(self, row: Outcome, earlier_amount: int) -> list[str | None]:
        """Returns the results that a new transfer can have, with `None` for success.

        `earlier_amount` is what the preceding members of its failed chain would have paid.
        """
        if row.payer in self.suspended_banks and row.amount:
            return ["payer_suspended"]
        reasons: list[str | None] = []
        if row.return_of and row.amount:
            key = (row.payee, row.return_of)
            original = self.latest_outcomes.get(key)
            if not original or (original.status, original.payee) != (
                "settled",
                row.payer,
            ):
                return ["original_not_found"]
            # The window of a two-phase transfer can start at its reservation.
            if row.time_ms - original.time_ms > self.id_window_ms // 2:
                reasons.append("original_not_found")
            if self.returned_amounts[key] + row.amount > original.amount:
                return [*reasons, "return_too_large"]
        has_cover = self.get_available(row.payer) >= earlier_amount + row.amount
        return [*reasons, None if has_cover else "insufficient_funds"]

    def free_cover(self, key: Key) -> None:
        """Does nothing unless `key` is a reservation that still holds cover."""
        self.positions[key[0]]["reserved"] -= self.reserved_amounts.pop(key, 0)

    def apply_transfer(self, row: Outcome) -> None:
        payer, payee = self.positions[row.payer], self.positions[row.payee]
        self.latest_outcomes[row.payer, row.id] = row
        self.free_cover((row.payer, row.id))
        if row.status == "pending":
            self.reserved_amounts[row.payer, row.id] = row.amount
            payer["reserved"] += row.amount
        elif row.status == "settled" and row.amount:
            payer.update(balance=-row.amount, debits=row.amount, debit_count=1)
            payee.update(balance=row.amount, credits=row.amount, credit_count=1)
            if row.return_of:
                self.returned_amounts[row.payee, row.return_of] += row.amount
        elif row.reason == "insufficient_funds":
            payer.update(
                insufficient_funds_count=1, insufficient_funds_amount=row.amount
            )

    def apply_posting(self, row: Outcome) -> None:
        sign = 1 if row.kind == "funding" else -1
        changes = {"balance": sign * row.amount, f"{row.kind}s": row.amount}
        self.positions[row.payee].update(changes)

    def apply_suspensions(self, actions: list[Action]) -> None:
        for action in actions:
            if action.name == "suspend-debits":
                self.suspended_banks.add(action.bank)
            elif action.name == "resume-debits":
                self.suspended_banks.discard(action.bank)

    def start_day(self) -> None:
        for position in self.positions.values():
            position["opening_balance"] = position["balance"]
            for name in DAILY_FIELDS:
                position[name] = 0
