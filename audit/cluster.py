"""A cluster that is founded as the operator's guide says, with a directory per party.

The root has the banks' `cluster.toml` and `banks/`. `operators/` and each `node-N/` have their own
cluster file.
"""

import asyncio
import random
import shutil
import signal
from pathlib import Path

from .history import History, Json, Observation, format_amount
from .network import Network
from .node import Node
from .product import Product

GENESIS_BALANCE = 100_000_000
OPERATOR_NAMES = ("ann", "ben", "cy")
THRESHOLD = 2
REJOIN_TIMEOUT = "90s"
HISTORY_TIMEOUT = "10m"
"""As in the guides."""


def get_bic(bank: str) -> str:
    return f"DIMOZZ{int(bank.removeprefix('bank-')):02}"


class Cluster:
    def __init__(
        self, product: Product, node_count: int, history: History, seed: int
    ) -> None:
        """`product` is the banks' party."""
        self.product = product
        self.history = history
        self.random = random.Random(seed)
        self.operators = Product(product.binary, product.directory / "operators")
        self.operator_keys = [
            self.operators.directory / f"{name}.key" for name in OPERATOR_NAMES
        ]
        self.network = Network(node_count)
        self.nodes = [
            Node(
                index,
                Product(product.binary, product.directory / f"node-{index}"),
                self.network.get_command_prefix(index),
            )
            for index in range(node_count)
        ]
        self.max_faulty = (node_count - 1) // 3
        self.testbed_binary: Path | None = None
        """If set, nodes start as the testbed's."""

    async def create_key(self, path: Path) -> str:
        """Returns the path of the public key."""
        path.parent.mkdir(parents=True, exist_ok=True)
        await self.product.run_checked("keygen", "--output", path)
        return f"{path}.pub"

    async def found_ledger(self, banks: list[str]) -> None:
        node_rows = ["public_key,address,region"]
        for node in self.nodes:
            key = await self.create_key(node.key_path)
            node_rows.append(f"{key},{node.address},region-{node.index % 4}")
        bank_rows = ["name,public_key,bic,balances"]
        for bank in banks:
            key = await self.create_key(self.product.get_key_path(bank))
            balance = f"{format_amount(GENESIS_BALANCE)} EUR"
            bank_rows.append(f"{bank},{key},{get_bic(bank)},{balance}")
            self.history.genesis_balances[bank] = GENESIS_BALANCE
        options: list[object] = ["--threshold", THRESHOLD]
        for path in self.operator_keys:
            options += ["--operator", await self.create_key(path)]
        for name, rows in (("nodes", node_rows), ("banks", bank_rows)):
            path = self.operators.directory / f"{name}.csv"
            path.write_text("\n".join(rows) + "\n")
            options += [f"--{name}", path]
        await self.operators.run_checked(
            *("cluster", "init", "--name", "audit", *options),
            *("--id-window", f"{self.history.id_window_s}s"),
            *("--output", self.operators.cluster_path),
        )
        shutil.copy(self.operators.cluster_path, self.product.directory)
        for node in self.nodes:
            shutil.copy(self.operators.cluster_path, node.owner.directory)
            await node.initialize()
        self.start_nodes()
        signers = [
            it for key in self.operator_keys[:THRESHOLD] for it in ("--key", key)
        ]
        await self.operators.run_checked("cluster", "found", *signers, can_retry=True)
        await self.wait_until_all_vote()

    def start_nodes(self, nodes: list[Node] | None = None) -> None:
        """Starts those of `nodes`, or of all, that are stopped."""
        for node in self.nodes if nodes is None else nodes:
            if not node.process:
                node.start(self.testbed_binary, self.random.getrandbits(64))

    async def stop_nodes(
        self, nodes: list[Node], number: signal.Signals = signal.SIGKILL
    ) -> None:
        self.record_exits()
        for node in nodes:
            node.send_signal(number)
        await self.wait_for_exits(nodes, number.name)

    async def cut_power(self, nodes: list[Node]) -> None:
        self.record_exits()
        for node in nodes:
            node.cut_power(self.random.getrandbits(64))
        await self.wait_for_exits(nodes, "power_loss")

    async def wait_for_exits(self, nodes: list[Node], fault_name: str) -> None:
        self.history.injected_faults[fault_name] += sum(
            bool(it.process) for it in nodes
        )
        await asyncio.gather(*(node.wait_for_exit() for node in nodes))

    def record_exits(self) -> None:
        """Records each node that has exited by itself."""
        for node in self.nodes:
            if node.process and node.process.poll() is not None:
                last_lines = node.log_path.read_text().splitlines()[-3:]
                answer = f"node {node.index}: {node.process.returncode}, {last_lines}"
                self.history.observations.append(Observation("node_exit", answer))
                node.process = None

    def wipe_disks(self, nodes: list[Node]) -> None:
        self.history.injected_faults["empty_disk"] += len(nodes)
        for node in nodes:
            shutil.rmtree(node.data_directory)

    async def get_status(self) -> Json:
        """Without enough answers, `view` and `master_primary` are `None`."""
        status: Json = (await self.operators.run_command("status", "--timeout", "1s"))[
            1
        ]
        return status

    async def wait_for_status(self, timeout: str, *options: str) -> tuple[int, Json]:
        result = await self.operators.run_command("status", "--wait", timeout, *options)
        self.record_exits()
        return result

    async def wait_until_all_vote(self, *options: str) -> Json:
        """All nodes must vote within `REJOIN_TIMEOUT`. Only the history may take longer."""
        exit_code, status = await self.wait_for_status(REJOIN_TIMEOUT)
        are_all_voting = not exit_code or status["voting_node_count"] == len(self.nodes)
        needs_history = bool(options) or status["is_history_at_risk"]
        if are_all_voting and needs_history:
            exit_code, status = await self.wait_for_status(HISTORY_TIMEOUT, *options)
        if exit_code != 0:
            raise RuntimeError(f"`status --wait` exited with {exit_code}: {status}")
        return status
