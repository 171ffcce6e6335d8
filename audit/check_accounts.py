"""Checks statements, balance reads and credit feeds against each other."""

import bisect
import graphlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import Entry, History, Key, Read, Violation


class Account:
    """The states of one account. `states[i]` is (balance, reserved) after i new entries."""

    def __init__(self, opening: Read, entries: list[Entry]) -> None:
        self.opening = opening
        self.entries = entries
        self.heights = [entry.height for entry in entries]
        self.states = [(opening.balance, opening.reserved)]
        balance, reserved = self.states[0]
        reserved_ids = set()
        for entry in entries:
            is_debit = entry.direction == "debit"
            if entry.kind == "transfer" or entry.is_posting:
                balance += -entry.amount if is_debit else entry.amount
            if is_debit and entry.kind == "reservation":
                reserved += entry.amount
                reserved_ids.add(entry.id)
            elif is_debit and entry.id in reserved_ids:
                reserved -= entry.amount
            self.states.append((balance, reserved))

    def get_state_range(self, height: int) -> range:
        """Returns the indices of the states that the account had during block `height`."""
        first = bisect.bisect_left(self.heights, height)
        return range(first, bisect.bisect_right(self.heights, height) + 1)

    def compute_min_available(self, height: int) -> int:
        states = (self.states[index] for index in self.get_state_range(height))
        lowest = min(balance - reserved for balance, reserved in states)
        return lowest + self.opening.credit_limit

    def check_entries(self) -> Iterator[Violation]:
        bank, height = self.opening.bank, self.opening.height
        for index, entry in enumerate(self.entries, 1):
            balance, reserved = self.states[index]
            if entry.sequence != self.opening.entry_count + index:
                yield Violation("statement_gap", f"{bank}: {entry}")
            if entry.height < height or entry.balance != balance:
                yield Violation("wrong_balance", f"{bank}: {entry}, expected {balance}")
            if balance - reserved + self.opening.credit_limit < 0:
                yield Violation("overdraft", f"{bank}: {entry}, reserved {reserved}")
            height = entry.height

    def check_read(self, read: Read) -> Iterator[Violation]:
        index = read.entry_count - self.opening.entry_count
        state = (read.balance, read.reserved)
        if (
            index not in self.get_state_range(read.height)
            or self.states[index] != state
        ):
            yield Violation("wrong_read", str(read))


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
