"""Checks the answers that need no other part of the history."""

from collections.abc import Iterator

from .history import History, Violation

NOT_FOUND = "not_found None None"
"""The reason, the amount and the payee."""
ALLOWED_ANSWERS: dict[str, tuple[str, tuple[str, ...]]] = {
    "third_party_lookup": ("leaked_data", (NOT_FOUND,)),
    "payee_lookup": (
        "leaked_data",
        (
            *(NOT_FOUND, "settled", "pending", "expired", "rejected_by_payee"),
            "linked_transfer_failed",
        ),
    ),
    "forbidden_read": ("leaked_data", ("refused",)),
    "files_with_customer_details": ("leaked_data", ("[]",)),
    "barred_node_leads": ("barred_master", ("False",)),
    "receipts_before_resumption": ("progress_without_quorum", ("0",)),
    "node_exit": ("node_failure", ()),
    "has_refused_overload": ("ineffective_step", ("True",)),
    "has_several_entry_nodes": ("ineffective_step", ("True",)),
    "has_joined_from_snapshot": ("ineffective_step", ("True",)),
}
"""By an observation's name: the rule, and the answers that satisfy it."""


def check_observations(history: History) -> Iterator[Violation]:
    for observation in history.observations:
        rule, answers = ALLOWED_ANSWERS[observation.name]
        if observation.answer not in answers:
            yield Violation(rule, str(observation))
