"""Shows that every rule can fail: each test alters one fact of a correct history.

Run with `python3 -m unittest audit.test_checker`.
"""

import unittest
from typing import Any

from .check_imports import Import, check_debits, check_imports
from .check_offline import compare_ledgers, is_evidence_required
from .check_reports import replay_stream
from .check_testbed import Row, check_rows
from .checker import check_history
from .history import Call, Entry, Fault, History, Outcome, Read, Transfer

PAID = Transfer("a", "paid", "b", 60, "")
UNCOVERED = Transfer("a", "uncovered", "b", 50, "")
RESERVED = Transfer("a", "reserved", "b", 10, "", True, 9000)
LINKED = [
    Transfer("b", name, "a", 5, "", chain_index=1) for name in ("first", "second")
]


def build_history() -> History:
    """Block n has ledger time n seconds. Its calls start at n s and take half a second."""
    history = History(feed_sequences={"a": [4, 5]})
    for transfer, kind, block, status, reason, height in (
        (PAID, "submit", 2, "settled", None, 2),
        (UNCOVERED, "submit", 3, "rejected", "insufficient_funds", 3),
        (RESERVED, "submit", 4, "pending", None, 4),
        (RESERVED, "accept", 5, "settled", None, 5),
        (LINKED[0], "submit", 6, "settled", None, 6),
        (LINKED[1], "submit", 6, "settled", None, 6),
        (PAID, "submit", 7, "settled", None, 2),
        (PAID._replace(amount=61), "submit", 7, "conflict", "id_conflict", 7),
        (UNCOVERED, "lookup", 7, "rejected", "insufficient_funds", 3),
    ):
        times = (block, block + 0.5)
        call = Call(transfer, kind, *times, status, reason, height, height < block)
        history.calls.append(call)
    for bank in "ab":
        history.opening_reads[bank] = Read(bank, 1, 1.5, 1, 100, 0, 0, 0)
        statement = history.statements[bank] = []
        balance = 100
        for transfer, kind, height in (
            (PAID, "transfer", 2),
            (RESERVED, "reservation", 4),
            (RESERVED, "transfer", 5),
            (LINKED[0], "transfer", 6),
            (LINKED[1], "transfer", 6),
        ):
            is_debit = transfer.payer == bank
            if kind == "transfer":
                balance += -transfer.amount if is_debit else transfer.amount
            position = (len(statement) + 1, height, height * 1000)
            direction = "debit" if is_debit else "credit"
            other = transfer.payee if is_debit else transfer.payer
            details = (transfer.id, other, transfer.amount, balance, "")
            statement.append(
                Entry._make((*position, kind, direction, *details, "", ""))
            )
        history.reread_statements[bank] = list(statement)
    history.reads.append(Read("a", 8, 8.5, 8, 40, 0, 0, 5))
    history.faults.append(Fault("kill_master", 1.9, 7, True, False, 0, 1))
    return history


def build_late_release_history(
    expires_at_ms: int, amount: int, reserved: int
) -> History:
    """Bank a reserves 60 of 100, then pays `amount` and reads `reserved` in block 3, before the release."""
    history = History()
    reservation = RESERVED._replace(amount=60, expires_at_ms=expires_at_ms)
    payment = PAID._replace(amount=amount)
    history.calls = [
        Call(reservation, "submit", 2, 2.5, "pending", None, 2, False),
        Call(payment, "submit", 3, 3.5, "settled", None, 3, False),
    ]
    history.reads = [Read("a", 3, 3.5, 3, 100 - amount, reserved, 0, 2)]
    for bank, other, direction, balance in (
        ("a", "b", "debit", 100 - amount),
        ("b", "a", "credit", 100 + amount),
    ):
        history.opening_reads[bank] = Read(bank, 1, 1.5, 1, 100, 0, 0, 0)
        reserved_details = (direction, reservation.id, other, 60)
        paid_details = (direction, payment.id, other, amount)
        history.statements[bank] = [
            Entry(1, 2, 2000, "reservation", *reserved_details, 100, ""),
            Entry(2, 3, 3000, "transfer", *paid_details, balance, ""),
            Entry(3, 4, 4000, "release", *reserved_details, balance, ""),
        ]
    return history


def build_rows() -> list[Row]:
    return [
        Row(1, "x", 1, 1.5, "settled", 1, 0, "transfer", "", 2, 60, 1, False),
        Row(
            1,
            "y",
            2,
            2.5,
            "rejected",
            2,
            0,
            "transfer",
            "insufficient_funds",
            2,
            50,
            2,
            False,
        ),
        Row(1, "x", 3, 3.5, "settled", 3, 0, "replay", "", 2, 60, 1, True),
        Row(2, "z", 4, 4.5, "read", 4, 0, "read", "", 0, 160, 0, False),
    ]


class CheckerTest(unittest.TestCase):
    def assert_violation(self, history: History, rule: str) -> None:
        self.assertIn(rule, {violation.rule for violation in check_history(history)})

    def test_correct_histories_pass(self) -> None:
        self.assertEqual(list(check_history(build_history())), [])
        self.assertEqual(list(check_rows(build_rows(), {1: 100, 2: 100}, True)), [])

    def test_reservation_holds_cover_until_its_expiry_and_not_its_release(self) -> None:
        for expires_at_ms, amount, reserved, expected_rules in (
            (3000, 100, 0, set()),
            (3000, 101, 0, {"overdraft"}),
            (3000, 100, 60, {"wrong_read"}),
            (3001, 100, 0, {"overdraft", "wrong_read"}),
            (3001, 40, 60, set()),
        ):
            history = build_late_release_history(expires_at_ms, amount, reserved)
            rules = {violation.rule for violation in check_history(history)}
            self.assertEqual(rules, expected_rules, (expires_at_ms, amount, reserved))

    def test_stream_frees_the_cover_of_a_reservation_at_its_expiry(self) -> None:
        for expires_at_ms, amount, violation_count in (
            (3000, 100, 0),
            (3000, 101, 1),
            (3001, 100, 1),
        ):
            history = build_late_release_history(expires_at_ms, amount, 0)
            history.genesis_balances = {"a": 100, "b": 100}
            history.outcomes = [
                Outcome(height, height * 1000, "transfer", name, "a", "b", *result)
                for height, name, result in (
                    (2, RESERVED.id, (60, "pending", None)),
                    (3, PAID.id, (amount, "settled", None)),
                    (4, RESERVED.id, (60, "rejected", "expired")),
                    (4, UNCOVERED.id, (50, "rejected", "insufficient_funds")),
                )
            ]
            rules = [violation.rule for violation in replay_stream(history)]
            self.assertEqual(rules, ["outcome_breaks_rules"] * violation_count)

    def test_altered_record_is_detected(self) -> None:
        cases: list[tuple[str, str, int, dict[str, Any]]] = [
            ("lost_transfer", "calls", 1, {"status": "settled"}),
            ("rejected_but_executed", "calls", 0, {"status": "rejected"}),
            ("changed_outcome", "calls", 8, {"height": 7}),
            ("executed_twice", "calls", 6, {"is_duplicate": False}),
            ("undetected_conflict", "calls", 7, {"status": "settled", "reason": None}),
            ("unanswered_transfer", "calls", 1, {"status": "unknown"}),
            ("stale_status", "calls", 8, {"status": "unknown", "reason": "not_found"}),
            ("forgotten_id", "calls", 6, {"reason": "created_too_long_ago"}),
            ("unjustified_rejection", "calls", 1, {"height": 1}),
            ("unjustified_rejection", "calls", 6, {"reason": "created_in_future"}),
            ("executed_postdated", "calls", 0, {"age_s": -301}),
            ("wrong_resolution", "calls", 3, {"kind": "lookup"}),
            ("reordered_transfer", "calls", 2, {"start_s": 5.9}),
            ("stale_read", "reads", 0, {"height": 6}),
            ("wrong_read", "reads", 0, {"balance": 35, "entry_count": 4}),
            ("wrong_read", "reads", 0, {"reserved": 10}),
            ("doubled_transfer", "statement", 1, {"id": "paid", "kind": "transfer"}),
            ("phantom_transfer", "statement", 0, {"id": "unsigned"}),
            ("altered_transfer", "statement", 0, {"reference": "altered"}),
            ("wrong_resolution", "statement", 2, {"time_ms": 9000}),
            ("changed_statement", "statement", 0, {"time_ms": 2001}),
            ("statement_gap", "statement", 2, {"sequence": 4}),
            ("wrong_balance", "statement", 0, {"balance": 41}),
            ("overdraft", "statement", 1, {"amount": 41}),
            ("not_conserved", "statement", 4, {"amount": 6}),
            ("wrong_feed", "statement", 0, {"direction": "credit"}),
            ("missed_replacement", "faults", 0, {"last_view": 0}),
            ("missed_replacement", "faults", 0, {"end_s": 22}),
            (
                "excess_replacements",
                "faults",
                0,
                {"is_master_affected": False, "last_view": 2},
            ),
            (
                "stall_with_quorum",
                "faults",
                0,
                {"is_master_affected": False, "end_s": 2},
            ),
            ("progress_without_quorum", "faults", 0, {"is_quorum_lost": True}),
            ("no_refusal", "faults", 0, {"is_quorum_lost": True}),
        ]
        for rule, table, index, changes in cases:
            with self.subTest(rule=rule, changes=changes):
                history = build_history()
                tables = vars(history) | {"statement": history.statements["a"]}
                tables[table][index] = tables[table][index]._replace(**changes)
                self.assert_violation(history, rule)

    def test_skipped_view_needs_evidence_only_if_a_fault_has_ended_it(self) -> None:
        for last_view, skipped_views, expected in [
            (4, {3}, True),
            (3, {3}, False),
            (3, set(), True),
        ]:
            history = History(faults=[Fault("kill", 0, 1, True, True, 3, last_view)])
            self.assertEqual(is_evidence_required(3, history, skipped_views), expected)

    def test_refusal_outside_its_limits_is_detected(self) -> None:
        for rules, times in (
            ([], [14.9, 34.9]),
            (["late_refusal"], [15.1]),
            (["stale_refusal"], [13, 35.1]),
            (["no_refusal"], [31]),
        ):
            with self.subTest(times=times):
                history = build_history()
                history.faults.append(Fault("outage", 10, 30, False, True, 1, 1))
                history.calls += [
                    Call(PAID, "submit", 10, end_s, "unknown", "no_quorum", None, False)
                    for end_s in times
                ]
                violations = check_history(history)
                self.assertEqual([violation.rule for violation in violations], rules)

    def test_refusal_limit_of_an_idle_bank_runs_from_its_submission(self) -> None:
        for rules, start_s, end_s in (
            (["late_refusal"], 10.9, 15.1),
            ([], 13, 16.9),
            (["late_refusal"], 13, 17.1),
        ):
            with self.subTest(start_s=start_s, end_s=end_s):
                history = build_history()
                history.faults.append(Fault("outage", 10, 30, False, True, 1, 1))
                answer = ("unknown", "no_quorum", None, False)
                history.calls.append(Call(PAID, "submit", start_s, end_s, *answer))
                violations = check_history(history)
                self.assertEqual([violation.rule for violation in violations], rules)

    def test_partial_chain_is_detected(self) -> None:
        history = build_history()
        for statement in history.statements.values():
            statement.pop()
        self.assert_violation(history, "partial_chain")

    def test_statements_in_different_orders_are_detected(self) -> None:
        history = build_history()
        entries = history.statements["a"]
        entries[3:] = entries[3]._replace(id="second"), entries[4]._replace(id="first")
        self.assert_violation(history, "no_single_order")

    def test_altered_import_is_detected(self) -> None:
        amounts = {"x": 60, "y": 50}
        first = Import(3, {"x": "settled", "y": "unknown"})
        second = Import(1, {"x": "settled", "y": "insufficient_funds"})
        self.assertEqual(list(check_imports(amounts, [first, second], 60, 1)), [])
        changed = Import(1, {"x": "insufficient_funds", "y": "insufficient_funds"})
        for rule, imports, paid_amount, entry_count in (
            ("changed_outcome", [first, changed, second], 60, 1),
            ("wrong_exit_code", [first, second._replace(exit_code=0)], 60, 1),
            ("unanswered_transfer", [first], 60, 1),
            ("wrong_import_total", [first, second], 120, 2),
        ):
            with self.subTest(rule=rule):
                violations = check_imports(amounts, imports, paid_amount, entry_count)
                self.assertIn(rule, {violation.rule for violation in violations})

    def test_altered_import_statement_is_detected(self) -> None:
        imports = [Import(0, {"x": "settled"})] * 2
        for rules, debits in (
            ([], [("x", 60)]),
            (["lost_transfer"], []),
            (["phantom_transfer"], [("x", 60)] * 2),
            (["lost_transfer", "phantom_transfer"], [("y", 60)]),
        ):
            with self.subTest(debits=debits):
                violations = check_debits({"x": 60}, imports, debits)
                self.assertEqual([violation.rule for violation in violations], rules)

    def test_altered_ledger_is_detected(self) -> None:
        full = {"is_valid": True, "first_height": 1, "last_height": 9}
        full["uncertified_block_count"] = 0
        hashes = {"chain_hash": "c", "state_hash": "s"}
        pruned = {"first_height": 5, "state_hash": None}
        cases: list[tuple[list[str], dict[str, Any]]] = [
            ([], pruned),
            (["diverged_ledgers"], pruned | {"chain_hash": "other"}),
            (["diverged_ledgers"], {"state_hash": "other"}),
            (["diverged_ledgers"], {"state_hash": None}),
            (["invalid_ledger"], {"last_height": 8}),
            (["invalid_ledger"], {"is_valid": False}),
        ]
        for rules, changes in cases:
            with self.subTest(changes=changes):
                reports = {"a": full | hashes, "b": full | hashes | changes}
                violations = compare_ledgers(reports, 9)
                self.assertEqual([violation.rule for violation in violations], rules)

    def test_testbed_read_is_refused_only_under_overload(self) -> None:
        read = build_rows()[3]._replace(
            bank=1, start_s=10, end_s=20, outcome="refused", height=0
        )
        fast = build_rows()[0]._replace(start_s=12, end_s=12.2)
        slow = fast._replace(end_s=14)
        answered = read._replace(start_s=15, end_s=15.2, outcome="read", height=1)
        cases: dict[str, tuple[bool, list[Row]]] = {
            "idle cluster": (False, []),
            "fast transfer": (False, [fast]),
            "other refused reads": (False, [read._replace(bank=2)]),
            "earlier overload": (False, [slow._replace(start_s=2, end_s=8)]),
            "spared bank": (False, [fast, slow._replace(bank=2)]),
            "reads at the limit": (False, [answered] * 5000),
            "another bank's reads": (False, [answered._replace(bank=2)] * 5001),
            "slow transfer": (True, [fast, slow]),
            "bank without transfers": (True, [slow._replace(bank=2)]),
            "reads over the limit": (True, [answered] * 5001),
        }
        for name, (is_justified, rows) in cases.items():
            with self.subTest(name):
                violations = check_rows([read, *rows], {1: 100, 2: 100}, True)
                rules = {violation.rule for violation in violations}
                self.assertEqual("unjustified_refusal" not in rules, is_justified)
                self.assertNotIn("unanswered_transfer", rules)

    def test_altered_testbed_row_is_detected(self) -> None:
        cases: list[tuple[str, int, dict[str, Any]]] = [
            ("overdraft", 1, {"outcome": "settled", "reason": ""}),
            ("unjustified_rejection", 1, {"amount": 40}),
            ("unanswered_transfer", 1, {"end_s": 28}),
            ("unanswered_transfer", 1, {"outcome": "refused", "height": 0}),
            ("unanswered_transfer", 3, {"outcome": "unanswered", "height": 0}),
            (
                "unanswered_transfer",
                3,
                {"outcome": "refused", "height": 0, "end_s": 30},
            ),
            ("changed_outcome", 2, {"status_height": 3}),
            ("executed_twice", 2, {"is_duplicate": False}),
            ("phantom_transfer", 2, {"kind": "bad_signature"}),
            ("wrong_read", 3, {"amount": 100}),
            ("stale_read", 3, {"height": 3}),
        ]
        for rule, index, changes in cases:
            with self.subTest(rule=rule):
                rows = build_rows()
                rows[index] = rows[index]._replace(**changes)
                violations = check_rows(rows, {1: 100, 2: 100}, True)
                self.assertIn(rule, {violation.rule for violation in violations})
