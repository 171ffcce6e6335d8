"""Checks every answer about a transfer against the other answers and the payer's statement."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .check_accounts import Account
from .history import Call, Entry, History, Key, Transfer, Violation
from .model import RELEASE_REASONS

MODEL_REASONS = ("payer_suspended", "original_not_found", "return_too_large")
"""`check_reports` judges these exactly, if the history has a stream."""


@dataclass
class KeyHistory:
    """The calls for one (payer, id), and its entries in the payer's statement."""

    calls: list[Call] = field(default_factory=list)
    entries: list[Entry] = field(default_factory=list)

    def list_answers(self) -> list[Call]:
        """Returns the calls that report the key's own status."""
        calls = (call for call in self.calls if call.status != "unknown")
        return [call for call in calls if call.reason != "id_conflict"]

    def is_lost_with_its_id_window(self) -> bool:
        """Returns whether a rolled-back transfer was too old to be sent again."""
        reasons = {call.reason for call in self.calls}
        return reasons >= {"rolled_back", "created_too_long_ago"}

    def find_executed(self) -> set[Transfer]:
        """Returns the payment details that the ledger claims to have executed."""
        answers = self.list_answers()
        return {call.transfer for call in answers if call.kind == "submit"}


def group_by_key(history: History) -> dict[Key, KeyHistory]:
    keys: dict[Key, KeyHistory] = defaultdict(KeyHistory)
    for call in history.calls:
        keys[call.transfer.key].calls.append(call)
    for bank, entries in history.statements.items():
        for entry in entries:
            if entry.direction == "debit" and not entry.is_posting:
                keys[bank, entry.id].entries.append(entry)
    return keys


def find_entry_violation(item: KeyHistory, transfer: Transfer) -> str | None:
    kinds = [entry.kind for entry in item.entries]
    two_phase_kinds = (["reservation", "transfer"], ["reservation", "release"])
    one_phase_kinds = (["transfer" if transfer.amount else "notice"],)
    if kinds not in (two_phase_kinds if transfer.is_two_phase else one_phase_kinds):
        return "doubled_transfer"
    details = (transfer.amount, transfer.reference, transfer.debtor, transfer.return_of)
    for entry in item.entries:
        actual = (entry.amount, entry.reference, entry.debtor, entry.return_of)
        if (entry.counterparty, actual) != (transfer.payee, details):
            return "altered_transfer"
    if not transfer.is_two_phase:
        return None
    last, call_kinds = item.entries[-1], {call.kind for call in item.calls}
    is_expired = last.time_ms >= transfer.expires_at_ms
    if last.kind == "transfer":
        is_valid = "accept" in call_kinds and not is_expired
    else:
        is_valid = "reject" in call_kinds or is_expired
    return None if is_valid else "wrong_resolution"


def find_answer_violation(item: KeyHistory, transfer: Transfer) -> str | None:
    answers = item.list_answers()
    heights = {entry.kind: entry.height for entry in item.entries}
    kinds = {
        "settled": "transfer" if transfer.amount else "notice",
        "pending": "reservation",
    }

    def has_entry(kind: str, call: Call) -> bool:
        return kind in heights and call.height in (None, heights[kind])

    for call in answers:
        if not (call.height or transfer.message_type):
            return "missing_height"
        if call.status in kinds and not has_entry(kinds[call.status], call):
            return "lost_transfer"
        is_released = call.reason in RELEASE_REASONS and has_entry("release", call)
        if call.status == "rejected" and heights and not is_released:
            return "rejected_but_executed"
    finals = [call for call in answers if call.status != "pending"]
    outcomes = {(call.status, call.reason) for call in finals}
    if len(outcomes) > 1 or len({call.height for call in finals} - {None}) > 1:
        return "changed_outcome"
    # Concurrent calls can sign identical bytes, and then share one request and one receipt.
    firsts = [
        call for call in answers if call.kind == "submit" and not call.is_duplicate
    ]
    if any(later.start_s > earlier.end_s for earlier in firsts for later in firsts):
        return "executed_twice"
    saved_s = min(call.end_s for call in answers)
    final_s = min((call.end_s for call in finals), default=math.inf)
    for call in item.calls:
        if call.reason == "not_found" and call.start_s > saved_s:
            return "stale_status"
        if call.status == "pending" and call.start_s > final_s:
            return "stale_status"
        if call.reason == "id_conflict" and call.status != "conflict":
            return "rejected_but_executed"
        if call.reason == "id_conflict" and call.transfer == transfer:
            return "changed_outcome"
    return None


def is_rejection_justified(
    item: KeyHistory, call: Call, chain: list[Transfer], account: Account
) -> bool:
    """`chain` is the transfer's linked chain, or the transfer alone."""
    transfer = call.transfer
    match call.reason:
        case "insufficient_funds":
            members = chain[: chain.index(transfer) + 1]
            required = sum(member.amount for member in members)
            return (
                not call.height or account.compute_min_available(call.height) < required
            )
        case "linked_transfer_failed":
            return len(chain) > 1
        case "rejected_by_payee":
            return any(other.kind == "reject" for other in item.calls)
        case "expired":
            times = (entry.time_ms for entry in item.entries[1:])
            return 0 < transfer.expires_at_ms <= min(times, default=math.inf)
    return call.reason in MODEL_REASONS


def check_rejections_without_stream(keys: dict[Key, KeyHistory]) -> Iterator[Violation]:
    """Judges `MODEL_REASONS` by the answers alone. No bank is suspended in such a run."""
    returned_amounts: Counter[Key] = Counter()
    for entry in (entry for item in keys.values() for entry in item.entries):
        returned_amounts[entry.counterparty, entry.return_of] += entry.amount
    for item in keys.values():
        for call in (it for it in item.calls if it.reason in MODEL_REASONS):
            key = (call.transfer.payee, call.transfer.return_of)
            original_calls = keys.get(key, KeyHistory()).calls
            first_sent_s = min(it.start_s for it in item.calls)
            is_found = any(
                it.status == "settled" and it.end_s < first_sent_s
                for it in original_calls
            )
            total = returned_amounts[key] + call.transfer.amount
            is_justified = {
                "original_not_found": bool(call.transfer.return_of) and not is_found,
                "return_too_large": any(
                    total > it.transfer.amount for it in original_calls
                ),
            }
            if not is_justified.get(call.reason or ""):
                yield Violation("unjustified_rejection", str(item))


def check_id_window(history: History) -> Iterator[Violation]:
    """No clock on one host is behind ledger time, so a younger transfer is inside the window."""
    for call in history.calls:
        if call.reason == "created_too_long_ago" and call.age_s < history.id_window_s:
            yield Violation("forgotten_id", str(call))
        if call.reason == "created_in_future" and not call.is_postdated:
            yield Violation("unjustified_rejection", str(call))
        if call.is_postdated and call.status != "unknown" and not call.is_duplicate:
            yield Violation("executed_postdated", str(call))


def check_chain(members: list[KeyHistory]) -> Iterator[Violation]:
    heights = {item.entries[0].height if item.entries else None for item in members}
    reasons = {call.reason for item in members for call in item.list_answers()}
    if len(heights) > 1 or reasons == {"linked_transfer_failed"}:
        yield Violation("partial_chain", str(members))


def check_transfers(
    keys: dict[Key, KeyHistory], accounts: dict[str, Account]
) -> Iterator[Violation]:
    chains: dict[int, list[Transfer]] = defaultdict(list)
    submits = (
        call for it in keys.values() for call in it.calls if call.kind == "submit"
    )
    # A request's calls are recorded in its order, so the end times order a chain's members.
    linked = (call for call in submits if call.transfer.chain_index)
    for call in sorted(linked, key=lambda call: call.end_s):
        if call.transfer not in chains[call.transfer.chain_index]:
            chains[call.transfer.chain_index].append(call.transfer)
    for chain in chains.values():
        yield from check_chain([keys[member.key] for member in chain])

    for item in keys.values():
        if item.calls and all(call.is_unsent for call in item.calls):
            if item.entries:
                yield Violation("unsent_but_executed", str(item))
            continue
        executed = item.find_executed()
        if not executed and not item.entries and item.is_lost_with_its_id_window():
            continue
        if len(executed) != 1:
            rule = "undetected_conflict" if executed else "unanswered_transfer"
            yield Violation(rule if item.calls else "phantom_transfer", str(item))
            continue
        (transfer,) = executed
        entry_rule = find_entry_violation(item, transfer) if item.entries else None
        for name in filter(None, (entry_rule, find_answer_violation(item, transfer))):
            yield Violation(name, str(item))
        rejections = (call for call in item.list_answers() if call.status == "rejected")
        if rejection := next(rejections, None):
            rejection = rejection._replace(transfer=transfer)
            chain = chains.get(transfer.chain_index, [transfer])
            if not is_rejection_justified(
                item, rejection, chain, accounts[transfer.payer]
            ):
                yield Violation("unjustified_rejection", str(item))
