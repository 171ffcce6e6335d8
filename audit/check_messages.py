"""Checks the feeds of ISO 20022 messages against the statements, by `docs/messages.md`."""

import itertools
from collections.abc import Iterator

from .history import Entry, History, Message, Violation


def get_message_types(entry: Entry, is_reserved: bool) -> tuple[str, ...]:
    """Returns the types that `entry`'s message can have. `is_reserved` if it ends a reservation."""
    if entry.is_posting:
        return ("camt.054",)
    if entry.direction == "debit":
        return ("pacs.002",) if is_reserved else ()
    if is_reserved:
        return ("camt.054",) if entry.kind == "transfer" else ("pacs.002",)
    if entry.kind == "notice":
        return ("camt.056", "camt.029")
    return ("pacs.004",) if entry.return_of else ("pacs.008", "pacs.009")


def list_expected_messages(entries: list[Entry]) -> list[tuple[Entry, tuple[str, ...]]]:
    expected, reservations = [], set()
    for entry in entries:
        key = (entry.direction, entry.counterparty, entry.id)
        if types := get_message_types(entry, key in reservations):
            expected.append((entry, types))
        if entry.kind == "reservation":
            reservations.add(key)
    return expected


def is_message_correct(message: Message, entry: Entry, types: tuple[str, ...]) -> bool:
    if message.sequence != entry.sequence or message.type not in types:
        return False
    if message.type in ("pacs.002", "camt.056", "camt.029"):
        return True
    has_debtor = not entry.debtor or message.debtor == entry.debtor
    return message.amount == entry.amount and has_debtor


def check_messages(history: History) -> Iterator[Violation]:
    for bank, messages in history.messages.items():
        expected = list_expected_messages(history.statements[bank])
        for message, pair in itertools.zip_longest(messages, expected):
            if not (message and pair and is_message_correct(message, *pair)):
                yield Violation("wrong_message", f"{bank}: {message}, expected {pair}")
                break
        if history.replayed_messages.get(bank, messages) != messages:
            yield Violation("changed_message", f"{bank}: {len(messages)} messages")
