"""Checks statements, balance reads and credit feeds against each other."""

import bisect
import graphlib
import heapq
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from .history import Entry, History, Key, Read, Violation


class State(NamedTuple):
    balance: int
    reserved: int
    entry_count: int


class Account:
    """The states of one account: the opening one, and one after each expiry and each new entry."""

    def __init__(
        self, opening: Read, entries: list[Entry], expiries: list[tuple[int, str]]
    ) -> None:
        """`expiries` has the sorted heights and ids of the account's expired reservations."""
        self.opening = opening
        self.entries = entries
        self.states = [State(opening.balance, opening.reserved, opening.entry_count)]
        self.entry_states: list[State] = []
        # Each later state's height, and False for an expiry, which precedes its block's entries.
        self.positions: list[tuple[int, bool]] = []
        balance, reserved, entry_count = self.states[0]
        reserved_amounts: dict[str, int] = {}
        events: Iterable[tuple[int, str, Entry | None]] = heapq.merge(
            ((height, transfer_id, None) for height, transfer_id in expiries),
            ((entry.height, entry.id, entry) for entry in entries),
            key=lambda event: event[0],
        )
        for height, transfer_id, entry in events:
            is_debit = entry is None or entry.direction == "debit"
            if entry and is_debit and entry.kind == "reservation":
                reserved += entry.amount
                reserved_amounts[transfer_id] = entry.amount
            elif is_debit:
                reserved -= reserved_amounts.pop(transfer_id, 0)
            if entry:
                entry_count += 1
                if entry.kind == "transfer" or entry.is_posting:
                    balance += -entry.amount if is_debit else entry.amount
                self.entry_states.append(State(balance, reserved, entry_count))
            self.states.append(State(balance, reserved, entry_count))
            self.positions.append((height, entry is not None))

    def list_states(self, height: int) -> list[State]:
        """Returns the states that the account had during block `height`, after its expiries."""
        first = bisect.bisect_right(self.positions, (height, False))
        last = bisect.bisect_right(self.positions, (height, True))
        return self.states[first : last + 1]

    def compute_min_available(self, height: int) -> int:
        lowest = min(it.balance - it.reserved for it in self.list_states(height))
        return lowest + self.opening.credit_limit

    def check_entries(self) -> Iterator[Violation]:
        bank, height = self.opening.bank, self.opening.height
        for index, entry in enumerate(self.entries, 1):
            balance, reserved, _ = self.entry_states[index - 1]
            if entry.sequence != self.opening.entry_count + index:
                yield Violation("statement_gap", f"{bank}: {entry}")
            if entry.height < height or entry.balance != balance:
                yield Violation("wrong_balance", f"{bank}: {entry}, expected {balance}")
            if balance - reserved + self.opening.credit_limit < 0:
                yield Violation("overdraft", f"{bank}: {entry}, reserved {reserved}")
            height = entry.height

    def check_read(self, read: Read) -> Iterator[Violation]:
        state = State(read.balance, read.reserved, read.entry_count)
        if state not in self.list_states(read.height):
            yield Violation("wrong_read", str(read))


def list_expiries(history: History) -> dict[str, list[tuple[int, str]]]:
    """Returns, by payer, the sorted heights and ids at which reservations expired.

    A reservation holds no cover from its expiry on. Each block from then until its `release`
    entry releases some reservation, so the statements have the times of those blocks.
    """
    signed_times = {it.transfer.key: it.transfer.expires_at_ms for it in history.calls}
    block_times = {
        entry.height: entry.time_ms
        for entries in history.statements.values()
        for entry in entries
    }
    expiries: dict[str, list[tuple[int, str]]] = defaultdict(list)
    for bank, entries in history.statements.items():
        reservation_heights = {}
        for entry in (entry for entry in entries if entry.direction == "debit"):
            expires_at_ms = signed_times.get((bank, entry.id), 0)
            if entry.kind == "reservation":
                reservation_heights[entry.id] = entry.height
            elif entry.kind == "release" and 0 < expires_at_ms <= entry.time_ms:
                height = entry.height
                while (
                    height - 1 > reservation_heights.get(entry.id, height)
                    and block_times.get(height - 1, 0) >= expires_at_ms
                ):
                    height -= 1
                expiries[bank].append((height, entry.id))
        expiries[bank].sort()
    return expiries


def get_entry_key(bank: str, entry: Entry) -> Key:
    return bank if entry.direction == "debit" else entry.counterparty, entry.id


def check_double_entry(history: History) -> Iterator[Violation]:
    """Each entry has an equal entry in the counterparty's account, so money is conserved."""
    imbalance: Counter[object] = Counter()
    for bank, entries in history.statements.items():
        for entry in (entry for entry in entries if not entry.is_posting):
            is_debit = entry.direction == "debit"
            payee = entry.counterparty if is_debit else bank
            content = (entry.amount, entry.reference, entry.debtor, entry.return_of)
            details = (entry.kind, entry.height, *content)
            key = get_entry_key(bank, entry)
            imbalance[key, payee, details] += 1 if is_debit else -1
    for movement, count in imbalance.items():
        if count:
            yield Violation("not_conserved", f"{movement}: {count} excess debits")


def check_single_order(history: History) -> Iterator[Violation]:
    """Within each block, one order of execution explains the order of every statement."""
    sorters: dict[int, graphlib.TopologicalSorter[tuple[Key, str]]]
    sorters = defaultdict(graphlib.TopologicalSorter)
    for bank, entries in history.statements.items():
        for earlier, later in itertools.pairwise(
            it for it in entries if not it.is_posting
        ):
            if earlier.height == later.height:
                sorters[later.height].add(
                    (get_entry_key(bank, later), later.kind),
                    (get_entry_key(bank, earlier), earlier.kind),
                )
    for height, sorter in sorters.items():
        try:
            sorter.prepare()
        except graphlib.CycleError as error:
            yield Violation("no_single_order", f"block {height}: {error.args[1]}")


def check_accounts(
    history: History, accounts: dict[str, Account]
) -> Iterator[Violation]:
    for account in accounts.values():
        yield from account.check_entries()
    for read in history.reads:
        yield from accounts[read.bank].check_read(read)
    for bank, entries in history.reread_statements.items():
        if entries != history.statements[bank]:
            yield Violation("changed_statement", f"{bank}: {len(entries)} entries")
    for bank, sequences in history.feed_sequences.items():
        entries = history.statements[bank]
        expected = [entry.sequence for entry in entries if entry.direction == "credit"]
        if sequences != expected:
            counts = f"{len(sequences)} events, {len(expected)} credit entries"
            yield Violation("wrong_feed", f"{bank}: {counts}")
    yield from check_double_entry(history)
    yield from check_single_order(history)
