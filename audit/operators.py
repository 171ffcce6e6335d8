"""The clearing house's work, as `docs/administration.md` and `docs/reports.md` describe it."""

import asyncio
import csv
import io
import json
import random
import time
from datetime import UTC, date, datetime, timedelta
from pathlib import Path

from .cluster import THRESHOLD, Cluster
from .history import (
    Action,
    Command,
    Json,
    Observation,
    Report,
    format_amount,
    parse_outcome,
)

UNCOVERED_AMOUNT = 10**13
MIN_CUT_OFF_DELAY_S = 8


class Operators:
    def __init__(self, cluster: Cluster, banks: list[str], seed: int) -> None:
        """`banks` get the fundings and the suspensions."""
        self.cluster = cluster
        self.product = cluster.operators
        self.history = cluster.history
        self.banks = banks
        self.random = random.Random(seed)
        self.key_options = ("--key", cluster.operator_keys[0])
        self.lock = asyncio.Lock()
        """Held from the choice of a sequence number to the command's answer."""
        self.executed_files: list[tuple[float, Path]] = []
        self.last_sequence = 0
        self.rejected_sequences: list[int] = []
        self.closed_days: list[str] = []
        self.documents: list[Json] = []
        """Closes with their proofs."""

    async def sign_file(self, path: Path) -> None:
        for key in self.random.sample(self.cluster.operator_keys, THRESHOLD):
            await self.product.run_checked("admin", "sign", path, "--key", key)

    async def execute_command(
        self,
        *arguments: object,
        actions: list[Action] | None = None,
        expected_status: str = "executed",
    ) -> None:
        async with self.lock:
            query = ("admin", "sequence", *self.key_options)
            answer = await self.product.run_checked(*query, can_retry=True)
            path = self.product.directory / f"command-{len(self.history.commands)}.json"
            created = await self.product.run_checked(
                *("admin", "create", "--sequence", answer["sequence"]),
                *("--output", path, *arguments),
            )
            await self.sign_file(path)
            submission = ("admin", "submit", path, *self.key_options)
            _, result = await self.product.run_until_answered(*submission)
            status = result["status"] if isinstance(result, dict) else result
            fields = (created["digest"], time.monotonic(), status, expected_status)
            self.history.commands.append(Command(*fields, actions or []))
            self.last_sequence = answer["sequence"]
            if status == "executed":
                self.executed_files.append((time.monotonic(), path))
            else:
                self.rejected_sequences.append(answer["sequence"])

    async def execute_batch(self, actions: list[Action]) -> None:
        path = self.product.directory / f"actions-{self.random.getrandbits(64)}.csv"
        rows = ["action,bank,amount,currency,reference"]
        for action in actions:
            money = f"{format_amount(action.amount)},EUR" if action.amount else ","
            rows.append(f"{action.name},{action.bank},{money},{action.reference}")
        path.write_text("\n".join(rows) + "\n")
        is_uncovered = any(action.amount == UNCOVERED_AMOUNT for action in actions)
        status = "rejected" if is_uncovered else "executed"
        await self.execute_command(
            "batch", path, actions=actions, expected_status=status
        )

    def create_postings(self) -> list[Action]:
        """Each withdrawal follows a larger funding, so it has cover."""
        actions = []
        for bank in self.random.sample(self.banks, 3):
            amount = self.random.randint(2, 1_000_000)
            reference = f"RTGS {self.random.getrandbits(32)}"
            actions.append(Action("fund", bank, amount, reference))
            actions.append(Action("withdraw", bank, amount // 2, f"{reference} back"))
        return actions

    async def run_batches(self) -> None:
        """Funds banks, and suspends one bank's debits. One batch in four must fail whole."""
        bank = self.random.choice(self.banks)
        actions = [Action("suspend-debits", bank), *self.create_postings()]
        if self.random.random() < 0.25:
            actions.append(Action("withdraw", bank, UNCOVERED_AMOUNT, "uncovered"))
            await self.execute_batch(actions)
        else:
            await self.execute_batch(actions)
            await asyncio.sleep(1)
            await self.execute_batch(
                [Action("resume-debits", bank), *self.create_postings()]
            )

    async def run_routine(self, stop: asyncio.Event) -> None:
        """Executes batches, and reads the positions and the closes, until `stop` is set."""
        while not stop.is_set():
            await self.run_batches()
            await self.read_positions(*self.key_options)
            if self.closed_days:
                day = self.random.choice(self.closed_days)
                await self.read_positions(*self.key_options, "--day", day)
            await asyncio.sleep(2)

    async def read_positions(self, *options: object) -> Json:
        start_s = time.monotonic()
        arguments = ("ledger", "positions", *options)
        document: Json = await self.product.run_checked(*arguments, can_retry=True)
        content = {
            k: v for k, v in document.items() if k not in ("proof", "certificate")
        }
        self.history.reports.append(Report(start_s, time.monotonic(), content))
        return document

    async def set_cut_off(self) -> tuple[str, float]:
        """Makes the open day end within about a minute. Returns it and that Unix time.

        The UTC offset is chosen so that the cut-off is on that day, which works for two days.
        """
        day = (await self.read_positions(*self.key_options))["day"]
        cut_off_s = (time.time() + MIN_CUT_OFF_DELAY_S) // 60 * 60 + 60
        cut_off = datetime.fromtimestamp(cut_off_s, UTC)
        hour_count = next(
            count
            for count in sorted(range(-23, 24), key=abs)
            # Local midnight would end the day before.
            if (cut_off + timedelta(hours=count, seconds=-1)).date()
            == date.fromisoformat(day)
        )
        local_time = f"{cut_off + timedelta(hours=hour_count):%H:%M}"
        local_time = "24:00" if local_time == "00:00" else local_time
        await self.execute_command(
            "set-cut-off", "--time", f"{local_time}{hour_count:+03}:00"
        )
        return day, cut_off_s

    async def wait_for_close(self, day: str) -> None:
        while (await self.read_positions(*self.key_options))["day"] == day:
            await asyncio.sleep(0.5)
        await self.read_positions(*self.key_options, "--day", day)
        self.closed_days.append(day)

    async def export_reports(self) -> int:
        """Reads every close with its transfers, and the commands. Returns the last height."""
        for day in self.closed_days:
            self.documents.append(
                await self.read_positions(*self.key_options, "--day", day)
            )
            text = await self.product.run_checked(
                *("ledger", "transfers", "--day", day, "--format", "csv"),
                *self.key_options,
            )
            rows = csv.DictReader(io.StringIO(text))
            self.history.daily_transfers[day] = [
                parse_outcome(it, "transfer") for it in rows
            ]
        listing = await self.product.run_checked(
            "ledger", "commands", *self.key_options
        )
        # A number that a resumption has skipped is listed with a digest of zeros.
        self.history.listed_commands = [
            parse_outcome(row, "command")
            for row in listing["commands"]
            if row["digest"].strip("0")
        ]
        return int((await self.read_positions(*self.key_options))["height"])

    async def try_forbidden_reads(self, auditor_key: Path) -> None:
        """Reads with a bank's key, and with an auditor's before and after its revocation."""
        bank_key = self.cluster.product.get_key_path(self.banks[0])
        reports = [("ledger", it) for it in ("positions", "transfers", "commands")]
        stream = ("ledger", "watch", "--to-height", 100)
        for key, arguments in [
            *((bank_key, it) for it in (*reports, stream)),
            *((auditor_key, it) for it in (*reports, ("account", "balance"))),
        ]:
            await self.try_forbidden_read(*arguments, "--key", key)
        await self.execute_command(
            "revoke-auditor", "--public-key", f"{auditor_key}.pub"
        )
        await asyncio.sleep(1)
        await self.try_forbidden_read(*stream, "--key", auditor_key)

    async def try_forbidden_read(self, *arguments: object) -> None:
        try:
            exit_code, output = await self.product.run_command(*arguments)
        except json.JSONDecodeError as error:
            exit_code, output = 0, error.doc
        is_refused = exit_code == 2 and isinstance(output, str)
        answer = "refused" if is_refused else f"{arguments}: {exit_code}, {output}"
        self.history.observations.append(Observation("forbidden_read", answer))
