"""Alters a small correct history with a stream, a close, messages and a rollback."""

import json
import tempfile
import unittest
from datetime import UTC, datetime
from pathlib import Path

from .alterations import (
    Plant,
    alter_report,
    alter_row,
    has_kind,
    has_reason,
    is_any,
    remove_row,
    repeat_row,
    shift_close,
)
from .check_reports import POSITION_FIELDS
from .checker import check_history
from .history import (
    Action,
    Call,
    Command,
    Entry,
    History,
    Json,
    Message,
    Observation,
    Outcome,
    Read,
    Report,
    Rollback,
    Transfer,
)
from .iso_messages import parse_status_report
from .product import Product
from .regulator import Regulator

DAY = "1970-01-01"
PAYMENT = Transfer(
    "a", "paid", "b", 60, "rent", debtor="Rossi", message_type="pacs.008"
)
RETURN = Transfer("b", "return", "a", 40, "", return_of="paid")
EXCESS_RETURN = RETURN._replace(id="excess")
SUSPENDED = Transfer("a", "suspended", "b", 1, "")
ACTIONS = [Action("fund", "a", 5, "RTGS"), Action("suspend-debits", "a")]


def format_time(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat()


def build_close() -> Json:
    zeros = dict.fromkeys(POSITION_FIELDS, 0)
    counts = zeros | {"opening_balance": 100, "debit_count": 1, "credit_count": 1}
    first = counts | {"debits": 60, "credits": 40, "fundings": 5, "balance": 85}
    second = counts | {"debits": 40, "credits": 60, "balance": 120}
    totals = {name: first[name] + second[name] for name in POSITION_FIELDS}
    return {
        "day": DAY,
        "is_closed": True,
        "first_height": 1,
        "height": 6,
        "time": format_time(6),
        "cut_off_time": format_time(6.5),
        "positions": [
            first | {"bank": "a", "suspension": "debits"},
            second | {"bank": "b", "suspension": "none"},
        ],
        "totals": [totals | {"supply": 205, "is_reconciled": True}],
    }


def build_history() -> History:
    """Block n has ledger time n seconds. Its calls start at n s and take half a second."""
    history = History(genesis_balances={"a": 100, "b": 100})
    command = Outcome(5, 5000, "command", "digest", status="executed")
    for transfer, height, reason in (
        (PAYMENT, 2, None),
        (RETURN, 3, None),
        (EXCESS_RETURN, 4, "return_too_large"),
        (SUSPENDED, 6, "payer_suspended"),
    ):
        status = "rejected" if reason else "settled"
        answer = (status, reason, None if transfer.message_type else height, False)
        history.calls.append(Call(transfer, "submit", height, height + 0.5, *answer))
        position = (height, height * 1000, "transfer", transfer.id)
        details = (transfer.payer, transfer.payee, transfer.amount, status, reason)
        history.outcomes.append(
            Outcome._make((*position, *details, "", transfer.return_of))
        )
    funding = Outcome(5, 5000, "funding", "", "", "a", 5, reference="RTGS")
    history.outcomes[3:3] = command, funding
    history.outcomes.append(Outcome(7, 7000, "close", DAY))
    history.commands = [Command("digest", 5.5, "executed", "executed", ACTIONS)]
    history.listed_commands = [command]
    history.daily_transfers[DAY] = [
        it._replace(return_of="") for it in history.outcomes[:2]
    ]
    history.reports = [Report(8, 9, build_close()), Report(10, 11, build_close())]
    debit = Entry(1, 2, 2000, "transfer", "debit", "paid", "b", 60, 40, "rent", "Rossi")
    credit = Entry(
        2, 3, 3000, "transfer", "credit", "return", "b", 40, 80, "", "", "paid"
    )
    history.statements["a"] = [
        debit,
        credit,
        Entry(3, 5, 5000, "funding", "credit", "1", "", 5, 85, "RTGS"),
    ]
    history.statements["b"] = [
        debit._replace(direction="credit", counterparty="a", balance=160),
        credit._replace(direction="debit", counterparty="a", balance=120),
    ]
    history.opening_reads = {it: Read(it, 1, 1.5, 1, 100, 0, 0, 0) for it in "ab"}
    history.messages = {
        "a": [Message(2, "pacs.004", 40, "", "x"), Message(3, "camt.054", 5, "", "y")],
        "b": [Message(1, "pacs.008", 60, "Rossi", "z")],
    }
    history.replayed_messages = {"b": list(history.messages["b"])}
    history.observations = [Observation("payee_lookup", "settled")]
    return history


def list_rules(history: History) -> set[str]:
    return {violation.rule for violation in check_history(history)}


class ClearingHouseTest(unittest.TestCase):
    def test_correct_history_passes_after_saving_and_loading(self) -> None:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "history.json")
            build_history().save(path)
            history = History.load(path)
        self.assertEqual(history, build_history())
        self.assertEqual(list(check_history(history)), [])

    def test_altered_history_is_detected(self) -> None:
        excess, suspended = (
            has_reason("return_too_large"),
            has_reason("payer_suspended"),
        )
        cases: list[tuple[str, Plant]] = [
            (
                "stream_differs_from_statement",
                remove_row("outcomes", has_kind("funding")),
            ),
            ("stream_differs_from_answer", remove_row("outcomes", excess)),
            ("repeated_outcome", repeat_row("outcomes", excess)),
            ("outcome_breaks_rules", alter_row("outcomes", excess, reason=None)),
            ("outcome_breaks_rules", alter_row("outcomes", excess, amount=20)),
            ("outcome_breaks_rules", alter_row("outcomes", suspended, reason=None)),
            (
                "outcome_breaks_rules",
                alter_row("commands", is_any, actions=ACTIONS[:1]),
            ),
            (
                "wrong_command_status",
                alter_row("commands", is_any, expected_status="rejected"),
            ),
            ("wrong_commands", remove_row("commands", is_any)),
            (
                "partial_batch",
                alter_row("outcomes", has_kind("funding"), reference="other"),
            ),
            ("wrong_command_list", remove_row("listed_commands", is_any)),
            ("wrong_close", alter_report(True, "positions", suspension="none")),
            ("wrong_close", alter_report(True, "totals", supply=200)),
            ("wrong_positions", alter_report(True, None, is_closed=False, height=2)),
            ("stale_positions", alter_report(True, None, is_closed=False, height=5)),
            ("changed_close", alter_report(True, None, time=format_time(5))),
            ("wrong_day", shift_close),
            ("wrong_day", alter_row("outcomes", has_kind("close"), time_ms=6499)),
            ("wrong_transfer_list", remove_row("daily_transfers", is_any)),
            (
                "altered_transfer",
                alter_row(
                    "statements",
                    lambda it: it.sequence == 1 and it.direction == "debit",
                    debtor="",
                ),
            ),
            ("missing_height", alter_row("calls", excess, height=None)),
            ("wrong_message", remove_row("messages", is_any)),
            (
                "wrong_message",
                alter_row("messages", lambda it: it.debtor, debtor="Other"),
            ),
            ("changed_message", alter_row("replayed_messages", is_any, digest="")),
            (
                "unsent_but_executed",
                alter_row("calls", lambda it: it.transfer == RETURN, is_unsent=True),
            ),
            (
                "leaked_data",
                alter_row("observations", is_any, answer="insufficient_funds"),
            ),
            ("false_rollback", lambda it: it.cursor_refusal_times.append(3)),
        ]
        for index, (rule, plant) in enumerate(cases):
            with self.subTest(index=index, rule=rule):
                history = build_history()
                plant(history)
                self.assertIn(rule, list_rules(history))

    def test_rejections_are_judged_without_a_stream(self) -> None:
        excess = has_reason("return_too_large")
        for is_justified, changes in (
            (True, {}),
            (False, {"transfer": EXCESS_RETURN._replace(amount=20)}),
            (False, {"reason": "original_not_found"}),
            (True, {"reason": "original_not_found", "start_s": 2.4}),
            (False, {"reason": "payer_suspended"}),
        ):
            with self.subTest(changes=changes):
                history = build_history()
                history.genesis_balances.clear()
                history.calls.pop()
                alter_row("calls", excess, **changes)(history)
                expected = set() if is_justified else {"unjustified_rejection"}
                self.assertEqual(list_rules(history), expected)

    def test_rollback_withdraws_only_earlier_answers_above_its_base(self) -> None:
        lost = Call(SUSPENDED, "submit", 5.6, 5.7, "settled", None, 6, False)
        message = SUSPENDED._replace(message_type="pacs.008")
        kept_read = Read("b", 5.0, 5.5, 5, 120, 0, 0, 2)
        for is_lost, call, rollback in (
            (False, lost, Rollback(5, 5.9)),
            (True, lost, Rollback(6, 5.9)),
            (True, lost, Rollback(5, 5.65)),
            (False, lost._replace(height=None), Rollback(5, 5.9)),
            (
                True,
                lost._replace(height=None, start_s=4.8, end_s=4.9),
                Rollback(5, 5.9),
            ),
        ):
            with self.subTest(call=call, rollback=rollback):
                history = build_history()
                history.calls.append(call)
                history.calls[-2:] = (
                    it._replace(transfer=message) for it in history.calls[-2:]
                )
                history.reads.append(kept_read)
                history.rollbacks.append(rollback)
                rules = list_rules(history)
                self.assertEqual("lost_transfer" in rules, is_lost)
                self.assertEqual(bool(rules), is_lost)

    def test_status_report_keeps_reason_and_repeat_apart(self) -> None:
        template = (
            "<Document xmlns='urn:x'><TxInfAndSts><TxSts>{}</TxSts>{}"
            f"<ClrSysRef>{'1' * 32}</ClrSysRef></TxInfAndSts></Document>"
        )
        for code, reasons, expected in (
            ("ACSC", [], ("settled", None, False)),
            ("ACSP", ["duplicate"], ("pending", None, True)),
            ("RJCT", ["expired", "duplicate"], ("rejected", "expired", True)),
            ("PDNG", ["id_conflict"], ("conflict", "id_conflict", False)),
            ("PDNG", ["no_quorum"], ("unknown", "no_quorum", False)),
        ):
            with self.subTest(code=code, reasons=reasons):
                elements = (
                    f"<StsRsnInf><AddtlInf>{it}</AddtlInf></StsRsnInf>"
                    for it in reasons
                )
                report = parse_status_report(
                    template.format(code, "".join(elements)).encode()
                )
                self.assertEqual(
                    (report["status"], report["reason"], report["is_duplicate"]),
                    expected,
                )

    def test_stream_resumes_after_its_last_complete_line(self) -> None:
        lines = [json.dumps({"cursor": str(index)}) + "\n" for index in range(3)]
        with tempfile.TemporaryDirectory() as directory:
            regulator = Regulator(Product(Path(), Path(directory)), History(), 0)
            regulator.output_path.write_text("".join(lines)[:-1])
            self.assertEqual(regulator.truncate_output(0), "1")
            self.assertEqual(regulator.output_path.read_text(), "".join(lines[:2]))
            self.assertEqual(regulator.truncate_output(1), "0")
            self.assertIsNone(regulator.truncate_output(1000))
