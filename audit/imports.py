"""Imports large CSV files during the faults, and repeats their rows in other groupings.

The volume reaches what the main load cannot: checkpoints, runs of the id index and sealed segments.
"""

import asyncio
import csv
import random
import uuid
from collections.abc import Coroutine

from .check_imports import Import, check_debits, check_imports
from .history import Violation, format_amount, parse_amount
from .product import UNKNOWN_EXIT_CODE, Product

REFERENCE = "r" * 140
"""The longest one, so that segments fill soon."""
UNCOVERED_AMOUNT = 10**10


class Importer:
    def __init__(self, product: Product, payer: str, payee: str, seed: int) -> None:
        """`payer` must have no other traffic."""
        self.product = product
        self.key_options = ("--key", product.get_key_path(payer))
        self.payee = payee
        self.random = random.Random(seed)
        self.amounts: dict[str, int] = {}
        self.imports: list[Import] = []
        self.violations: list[Violation] = []

    def create_ids(self, row_count: int) -> list[str]:
        ids = []
        for _ in range(row_count):
            ids.append(str(uuid.UUID(bytes=self.random.randbytes(16), version=4)))
            self.amounts[ids[-1]] = int(ids[-1][0], 16) or UNCOVERED_AMOUNT
        return ids

    def write_file(self, ids: list[str]) -> None:
        self.random.shuffle(ids)
        with (self.product.directory / "audit-import.csv").open("w") as file:
            file.write("id,payee,amount,currency,reference\n")
            for key in ids:
                amount = format_amount(self.amounts[key])
                file.write(f"{key},{self.payee},{amount},EUR,{REFERENCE}\n")

    def read_report(self) -> dict[str, str]:
        path = self.product.directory / "audit-report.csv"
        if not path.exists():
            return {}
        with path.open(newline="") as file:
            outcomes = {
                row["id"]: row["reason" if row["status"] == "rejected" else "status"]
                for row in csv.DictReader(file)
            }
        path.unlink()
        return outcomes

    async def import_rows(self, ids: list[str]) -> None:
        """Imports `ids` until all have an outcome, each time in another order."""
        directory, exit_code = self.product.directory, UNKNOWN_EXIT_CODE
        while exit_code == UNKNOWN_EXIT_CODE:
            await asyncio.to_thread(self.write_file, ids)
            process = await asyncio.create_subprocess_exec(
                self.product.binary,
                *("transfer", "import", directory / "audit-import.csv"),
                *("--report", directory / "audit-report.csv", *self.key_options),
                *("--cluster", directory / "cluster.toml"),
                stdout=asyncio.subprocess.DEVNULL,
                stderr=asyncio.subprocess.PIPE,
            )
            _, error_output = await process.communicate()
            exit_code = await process.wait()
            if exit_code not in (0, 1, UNKNOWN_EXIT_CODE):
                raise RuntimeError(f"import exited with {exit_code}: {error_output!r}")
            outcomes = await asyncio.to_thread(self.read_report)
            self.imports.append(Import(exit_code, outcomes))

    async def read_account(self) -> tuple[int, int]:
        """Returns the payer's balance and entry count."""
        arguments = ("account", "balance", *self.key_options)
        (account,) = await self.product.run_checked(*arguments, can_retry=True)
        return parse_amount(account["balance"]), account["entry_count"]

    async def read_debits(self, after_sequence: int) -> list[tuple[str, int]]:
        """Returns the id and the amount of the payer's entries after `after_sequence`."""
        path = self.product.directory / "audit-statement.csv"
        process = await asyncio.create_subprocess_exec(
            self.product.binary,
            *("account", "statement", "--after", str(after_sequence)),
            *("--format", "csv", "--output", path, *self.key_options),
            *("--cluster", self.product.directory / "cluster.toml"),
        )
        if exit_code := await process.wait():
            raise RuntimeError(f"account statement exited with {exit_code}")
        with path.open(newline="") as file:
            rows = csv.DictReader(file)
            return [(row["id"], -parse_amount(row["amount"])) for row in rows]

    async def import_files(
        self, row_count: int, faults: Coroutine[None, None, None]
    ) -> None:
        """Imports until `faults` returns, and then adds what the check finds to `violations`."""
        self.amounts, self.imports = {}, []
        opening_balance, opening_count = await self.read_account()
        old_ids: list[str] = []
        async with asyncio.TaskGroup() as group:
            fault_task = group.create_task(faults)
            while not fault_task.done():
                repeats = self.random.sample(old_ids, min(len(old_ids), row_count // 4))
                new_ids = await asyncio.to_thread(self.create_ids, row_count)
                await self.import_rows(new_ids + repeats)
                old_ids += new_ids
        await self.import_rows(self.random.sample(old_ids, row_count))
        balance, entry_count = await self.read_account()
        changes = (opening_balance - balance, entry_count - opening_count)
        self.violations += check_imports(self.amounts, self.imports, *changes)
        debits = await self.read_debits(opening_count)
        self.violations += check_debits(self.amounts, self.imports, debits)
        exit_codes = [run.exit_code for run in self.imports]
        print(f"imported {len(old_ids)} ids, with exit codes {exit_codes}")
