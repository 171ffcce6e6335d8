"""Loses more than f disks, and follows the runbook of `docs/disaster-recovery.md`."""

import asyncio
import shutil
import signal
import time
from pathlib import Path

from .cluster import Cluster
from .history import Command, Json, Observation, Rollback
from .node import Node, NodeFaults
from .operators import Operators
from .workload import Workload

BACKUP_AGE_S = 6
STALL_S = 6
RESEND_MARGIN_S = 5
"""A backup ends at its last certified block, which can be older than its start."""


class Disaster:
    def __init__(
        self, cluster: Cluster, operators: Operators, workload: Workload
    ) -> None:
        self.cluster = cluster
        self.operators = operators
        self.workload = workload
        self.history = cluster.history
        self.records: list[Path] = []

    def create_directory(self) -> Path:
        directory = self.cluster.operators.directory / f"era-{len(self.records) + 1}"
        directory.mkdir()
        return directory

    async def create_backup(self, node: Node, directory: Path) -> Path:
        path = directory / "backup"
        await node.owner.run_checked("backup", "create", node.data_directory, path)
        return path

    async def export_sources(
        self, survivors: list[Node], directory: Path
    ) -> list[object]:
        """Does step 2. Returns the reports, and the backup of the highest disk."""
        reports = [directory / f"node-{node.index}.report" for node in survivors]
        heights = {}
        for node, report in zip(survivors, reports, strict=True):
            result = await node.owner.run_checked(
                "resume", "export", "--config", node.config_path, "--output", report
            )
            heights[node] = result["certified_height"]
        highest = max(heights, key=lambda node: heights[node])
        return [*reports, await self.create_backup(highest, directory)]

    async def lose_disks(self, lost_nodes: list[Node], has_lost_key: bool) -> None:
        """At least f+1 nodes keep their disks, so no saved transfer may be lost."""
        cluster, directory = self.cluster, self.create_directory()
        survivors = [node for node in cluster.nodes if node not in lost_nodes]
        async with self.operators.lock:
            await cluster.stop_nodes(lost_nodes)
            cluster.wipe_disks(lost_nodes)
            cluster.start_nodes()
            await self.observe_stall()
            await cluster.stop_nodes(cluster.nodes, signal.SIGTERM)
            options = await self.export_sources(survivors, directory)
            if has_lost_key:
                node = lost_nodes[0]
                for path in node.owner.directory.glob("node.key*"):
                    path.unlink()
                key = await cluster.create_key(node.key_path)
                options += ["--node-key", f"{node.index}={key}"]
            await self.resume_ledger(directory, options)

    async def lose_disks_in_power_loss(self) -> None:
        """Of the f+1 surviving disks, f were cut off, so one alone has the last saved transfers."""
        cluster, directory = self.cluster, self.create_directory()
        survivors = cluster.random.sample(cluster.nodes, cluster.max_faulty + 1)
        lagging_indices = [node.index for node in survivors[1:]]
        async with self.operators.lock:
            cluster.network.set_isolated(lagging_indices, True)
            self.history.injected_faults["cut_off"] += len(lagging_indices)
            survivors[0].set_faults(NodeFaults(sync_delay_ms=30))
            await asyncio.sleep(cluster.random.uniform(3, 8))
            await cluster.cut_power(cluster.nodes)
            survivors[0].set_faults(NodeFaults())
            cluster.network.set_isolated(lagging_indices, False)
            cluster.wipe_disks([it for it in cluster.nodes if it not in survivors])
            await self.resume_ledger(
                directory, await self.export_sources(survivors, directory)
            )

    async def lose_all_disks(self, source: Node) -> None:
        """Only an older backup of `source` is left, so the blocks after it are rolled back."""
        cluster, directory = self.cluster, self.create_directory()
        since_s = time.monotonic() - RESEND_MARGIN_S
        await source.owner.run_checked("cluster", "update")
        options: list[object] = [await self.create_backup(source, directory)]
        await asyncio.sleep(BACKUP_AGE_S)
        async with self.operators.lock:
            await cluster.stop_nodes(cluster.nodes)
            cluster.wipe_disks(cluster.nodes)
            for executed_s, path in self.operators.executed_files:
                options += ["--command", path] * (executed_s > since_s)
            await asyncio.sleep(STALL_S)
            restart_s = time.monotonic()
            plan = await self.resume_ledger(directory, options)
            self.history.rollbacks.append(Rollback(plan["base_height"], restart_s))
        self.workload.resend_requests(since_s)

    async def observe_stall(self) -> None:
        """The ledger must not resume by itself."""
        await asyncio.sleep(1)
        start_s = time.monotonic()
        await asyncio.sleep(STALL_S)
        calls = self.history.calls
        count = sum(call.has_receipt and call.start_s > start_s for call in calls)
        self.history.observations.append(
            Observation("receipts_before_resumption", str(count))
        )

    async def install_record(self, node: Node, directory: Path) -> Path:
        confirmation = directory / f"node-{node.index}.json"
        await node.owner.run_checked(
            *("resume", "install", directory / "record.json"),
            *("--config", node.config_path, "--base", directory / "base"),
            *("--output", confirmation),
        )
        return confirmation

    async def resume_ledger(self, directory: Path, plan_options: list[object]) -> Json:
        """Does steps 3 to 6. 2f+1 random owners install first, and the others after the start.

        The testbed's nodes lose power in the era's first second.
        """
        cluster, product = self.cluster, self.cluster.operators
        record = directory / "record.json"
        plan: Json = await product.run_checked(
            *("resume", "plan", *plan_options),
            *(part for path in self.records for part in ("--command", path)),
            *("--last-command", self.operators.last_sequence),
            *(f"--omit-command={it}" for it in self.operators.rejected_sequences),
            *("--base", directory / "base", "--output", record),
        )
        print(f"  era {plan['era']} after block {plan['base_height']}", flush=True)
        await self.operators.sign_file(record)
        self.records.append(record)
        command = Command(plan["era_id"], time.monotonic(), "executed", "executed", [])
        self.history.commands.append(command)
        nodes = cluster.random.sample(cluster.nodes, len(cluster.nodes))
        early, late = nodes[cluster.max_faulty :], nodes[: cluster.max_faulty]
        confirmations = [await self.install_record(it, directory) for it in early]
        await product.run_checked("resume", "start", record, *confirmations)
        for node in nodes:
            shutil.copy(product.cluster_path, node.owner.directory)
        cluster.start_nodes(early)
        if cluster.testbed_binary:
            await asyncio.sleep(cluster.random.uniform(0, 1))
            await cluster.cut_power(early)
            cluster.start_nodes(early)
        for node in late:
            await self.install_record(node, directory)
        cluster.start_nodes()
        await cluster.wait_until_all_vote("--history")
        self.history.injected_faults["resumption"] += 1
        for path in (directory / "base", directory / "backup"):
            shutil.rmtree(path)
        return plan
