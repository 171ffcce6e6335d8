"""Records a history on a new cluster or on a running one, and checks it."""

import argparse
import asyncio
import random
import shutil
import signal
import traceback
from pathlib import Path

from .bank import Bank
from .check_offline import check_document, check_evidence, check_ledgers, check_receipts
from .checker import check_history, print_summary
from .cluster import Cluster
from .faults import FaultInjector
from .gateway import Gateway
from .history import History, Observation, Violation
from .imports import Importer
from .operators import Operators
from .product import Product
from .recorder import DRAIN_TIMEOUT_S, record_load
from .regulator import Regulator
from .steps import Steps
from .workload import DEBTOR_PREFIX, Workload


def list_files_with_details(directory: Path) -> list[str]:
    paths = (path for path in directory.glob("node-*/**/*") if path.is_file())
    return [str(path) for path in paths if DEBTOR_PREFIX.encode() in path.read_bytes()]


class Run:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.product = Product(options.binary.resolve(), options.directory.resolve())
        self.history = History()
        self.history.id_window_s = options.id_window_s or self.history.id_window_s
        self.random = random.Random(options.seed)
        self.ranks = range(options.first_bank, options.first_bank + options.bank_count)
        self.banks = [
            Bank(Gateway(self.product, f"bank-{rank}"), self.history)
            for rank in self.ranks
        ]
        self.workload = Workload(
            self.banks,
            self.history,
            options.seed,
            bool(options.id_window_s),
            options.postdated_ratio,
        )
        self.violations: list[Violation] = []

    async def start_gateways(self) -> None:
        """Registers the details keys first, since a payment to a bank without one is rejected."""
        for bank in self.banks:
            key_path = self.product.get_key_path(bank.name)
            await self.product.run_checked("account", "details-key", "--key", key_path)
            await bank.gateway.start()

    async def verify_receipts(self) -> None:
        receipts = [receipt for bank in self.banks for receipt in bank.receipts]
        await self.product.run_checked("cluster", "update")
        self.violations += await check_receipts(
            self.product, self.history, receipts, self.random
        )

    async def record_attached(self) -> None:
        await self.start_gateways()
        duration = asyncio.sleep(self.options.duration_s)
        await record_load(self.workload, self.options.transfers_per_s, duration)
        await self.verify_receipts()

    async def run_steps(self, steps: Steps) -> None:
        """Runs the steps beside the operators' routine, and beside imports if there are any."""
        stop, faults = asyncio.Event(), steps.run_steps(self.options.steps)
        if self.options.file_row_count:
            faults = steps.importer.import_files(self.options.file_row_count, faults)
        async with asyncio.TaskGroup() as group:
            group.create_task(steps.operators.run_routine(stop))
            await faults
            stop.set()
        self.violations += steps.importer.violations

    async def create_regulator(self, operators: Operators) -> Regulator:
        party = Product(self.product.binary, self.product.directory / "regulator")
        party.directory.mkdir()
        shutil.copy(operators.product.cluster_path, party.directory)
        regulator = Regulator(party, self.history, self.options.seed)
        public_key = await operators.cluster.create_key(regulator.key_path)
        await operators.execute_command("register-auditor", "--public-key", public_key)
        return regulator

    async def check_clearing_house(
        self, operators: Operators, regulator: Regulator
    ) -> None:
        async with asyncio.timeout(DRAIN_TIMEOUT_S):
            await regulator.read_through(await operators.export_reports())
        await operators.try_forbidden_reads(regulator.key_path)
        # The stream ends before the revocation of the auditor's key.
        self.history.commands.pop()
        for close in operators.documents:
            self.violations += await check_document(
                operators.product, "positions", close, self.random
            )

    async def record_local(self) -> None:
        options, product, seed = self.options, self.product, self.options.seed
        cluster = Cluster(product, options.node_count, self.history, seed)
        names = [f"bank-{rank}" for rank in range(1, self.ranks.stop + 2)]
        operators = Operators(cluster, [bank.name for bank in self.banks], seed)
        importer = Importer(product, names[-2], names[-1], seed)
        faults, testbed_binary = (
            FaultInjector(cluster, seed),
            options.testbed_binary.resolve(),
        )
        steps = Steps(faults, operators, self.workload, importer, testbed_binary)
        await cluster.found_ledger(names)
        await self.start_gateways()
        regulator = await self.create_regulator(operators)
        async with asyncio.TaskGroup() as group:
            follower = group.create_task(regulator.follow_ledger())
            await record_load(
                self.workload, options.transfers_per_s, self.run_steps(steps)
            )
            follower.cancel()
        await self.check_clearing_house(operators, regulator)
        self.violations += await check_evidence(
            operators.product, self.history, steps.skipped_views, self.random
        )
        await self.verify_receipts()
        await cluster.stop_nodes(cluster.nodes, signal.SIGTERM)
        for day in operators.closed_days:
            node = self.random.choice(cluster.nodes[: -cluster.max_faulty])
            await operators.read_positions("--data", node.data_directory, "--day", day)
        paths = list_files_with_details(product.directory)
        self.history.observations.append(
            Observation("files_with_customer_details", str(paths))
        )
        self.violations += await check_ledgers(product, self.history)


async def record_and_check(options: argparse.Namespace) -> list[Violation]:
    """Every child process ends with this one."""
    run = Run(options)
    try:
        await (
            run.record_local() if options.command == "local" else run.record_attached()
        )
    except (ExceptionGroup, RuntimeError, TimeoutError) as error:
        traceback.print_exception(error)
        run.violations.append(Violation("incomplete_run", repr(error)))
        # Its statements and its stream end early, so every other rule would fail too.
        return run.violations
    finally:
        if options.history:
            run.history.save(options.history)
    print_summary(run.history)
    return run.violations + list(check_history(run.history))
