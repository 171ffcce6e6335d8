"""Stops, pauses, isolates and corrupts nodes, and records the intervals that P3 to P5 judge."""

import asyncio
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable

from .check_timing import OBSERVATION_S, REPLACEMENT_LIMIT_S
from .cluster import Cluster
from .history import Fault, Json
from .node import Node, NodeFaults

StopNodes = Callable[[list[Node]], Awaitable[None]]
"""Kills nodes, or cuts their power."""


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster = cluster
        self.history = cluster.history
        self.max_faulty = cluster.max_faulty
        self.random = random.Random(seed)
        self.step_name = ""
        self.status: Json = {}
        """As of the start of the step."""

    def select_nodes(self, count: int, has_master: bool) -> list[Node]:
        master = self.cluster.nodes[self.status["master_primary"]]
        others = [node for node in self.cluster.nodes if node != master]
        return [master] * has_master + self.random.sample(others, count - has_master)

    def select_faulty_nodes(self) -> list[Node]:
        return self.select_nodes(self.max_faulty, self.random.random() < 0.5)

    async def hold_fault(
        self, nodes: list[Node], duration_s: float | None = None
    ) -> None:
        """Records that `nodes` are faulty. A faulty master gets P3's 20 s to be replaced."""
        start_s, view = time.monotonic(), self.status["view"]
        is_master_affected = any(
            it.index == self.status["master_primary"] for it in nodes
        )
        is_quorum_lost = len(nodes) > self.max_faulty
        default_duration_s = 11 if is_quorum_lost else 5
        await asyncio.sleep(default_duration_s if duration_s is None else duration_s)
        while True:
            last_view = (await self.cluster.get_status())["view"] or view
            is_waiting = is_master_affected and not is_quorum_lost and last_view == view
            if not is_waiting or time.monotonic() - start_s > REPLACEMENT_LIMIT_S:
                break
            await asyncio.sleep(0.2)
        interval = (self.step_name, start_s, time.monotonic())
        self.history.faults.append(
            Fault(*interval, is_master_affected, is_quorum_lost, view, last_view)
        )

    async def observe_return(self, nodes: list[Node]) -> None:
        if len(nodes) > self.max_faulty:
            await asyncio.sleep(OBSERVATION_S)

    async def interrupt_nodes(
        self, stop: StopNodes, count: int, has_master: bool
    ) -> None:
        nodes = self.select_nodes(count, has_master)
        await stop(nodes)
        await self.hold_fault(nodes)
        self.cluster.start_nodes()
        await self.observe_return(nodes)

    async def set_paused(self, nodes: list[Node], is_paused: bool) -> None:
        self.history.injected_faults["pause"] += len(nodes) * is_paused
        for node in nodes:
            node.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
        await asyncio.sleep(0.05)

    async def pause_nodes(self, count: int, has_master: bool) -> None:
        nodes = self.select_nodes(count, has_master)
        await self.set_paused(nodes, True)
        await self.hold_fault(nodes)
        await self.set_paused(nodes, False)
        await self.observe_return(nodes)

    async def cut_off_nodes(self, count: int, has_master: bool) -> None:
        """`count` is at most 2f, or the isolated nodes would have a quorum."""
        nodes = self.select_nodes(count, has_master)
        indices = [node.index for node in nodes]
        self.history.injected_faults["cut_off"] += count
        self.cluster.network.set_isolated(indices, True)
        await self.hold_fault(nodes)
        self.cluster.network.set_isolated(indices, False)
        await self.observe_return(nodes)

    def flip_bits(self, nodes: list[Node]) -> None:
        """Flips one bit in a non-zero byte of each of up to four files per node."""
        self.history.injected_faults["flipped_bits"] += len(nodes)
        for node in nodes:
            files = (it for it in node.data_directory.iterdir() if it.is_file())
            paths = sorted(path for path in files if path.stat().st_size)
            for path in self.random.sample(paths, min(len(paths), 4)):
                content = bytearray(path.read_bytes())
                offsets = (self.random.randrange(len(content)) for _ in range(100_000))
                offset = next((offset for offset in offsets if content[offset]), 0)
                content[offset] ^= 1 << self.random.randrange(8)
                path.write_bytes(content)
                print(f"  flipped a bit at offset {offset} of {path}", flush=True)

    async def damage_disks(
        self,
        stop: StopNodes,
        damage: Callable[[list[Node]], None],
        is_full_restart: bool,
    ) -> None:
        nodes = self.select_faulty_nodes()
        await stop(self.cluster.nodes if is_full_restart else nodes)
        await asyncio.to_thread(damage, nodes)
        self.cluster.start_nodes()

    async def wipe_in_turns(self) -> None:
        """Wipes every disk, f at a time, each group as soon as the previous one votes."""
        nodes = self.select_nodes(len(self.cluster.nodes), True)
        for start in range(0, len(nodes), self.max_faulty):
            await self.restart_empty(nodes[start : start + self.max_faulty])
            await self.cluster.wait_until_all_vote()

    async def restart_empty(self, nodes: list[Node]) -> None:
        await self.cluster.stop_nodes(nodes)
        self.cluster.wipe_disks(nodes)
        self.cluster.start_nodes()

    async def restart_all(self, stop: StopNodes) -> None:
        await stop(self.cluster.nodes)
        self.cluster.start_nodes()

    async def stop_during_recovery(self, stop: StopNodes) -> None:
        await self.restart_empty(self.select_faulty_nodes())
        await asyncio.sleep(self.random.uniform(1, 10))
        await self.restart_all(stop)

    async def restore_old_disks(
        self, stop: StopNodes, count: int, is_full_restart: bool
    ) -> None:
        nodes = self.select_nodes(count, True)
        await self.set_paused(nodes, True)
        for node in nodes:
            old_directory = node.owner.directory / "old"
            await asyncio.to_thread(shutil.copytree, node.data_directory, old_directory)
        await self.set_paused(nodes, False)
        await asyncio.sleep(self.random.uniform(1, 6))
        await stop(self.cluster.nodes if is_full_restart else nodes)
        for node in nodes:
            shutil.rmtree(node.data_directory)
            (node.owner.directory / "old").rename(node.data_directory)
        self.history.injected_faults["old_disk"] += count
        self.cluster.start_nodes()

    async def restore_backup(self, *options: str) -> None:
        """Restores one running node's backup on another node."""
        source, target = self.select_nodes(2, False)
        backup = source.owner.directory / "backup"
        for node in (source, target):
            await node.owner.run_checked("cluster", "update")
        await source.owner.run_checked(
            "backup", "create", source.data_directory, backup, *options
        )
        await self.cluster.stop_nodes([target])
        shutil.rmtree(target.data_directory)
        await target.owner.run_checked(
            "backup", "restore", backup, target.data_directory
        )
        shutil.rmtree(backup)
        self.history.injected_faults["restored_backup"] += 1
        self.cluster.start_nodes()

    async def stop_all_repeatedly(self, stop: StopNodes) -> None:
        """Stops all nodes during a replacement, three times."""
        for _ in range(3):
            self.status = await self.cluster.wait_until_all_vote()
            master, *others = self.select_nodes(len(self.cluster.nodes), True)
            await stop([master])
            await asyncio.sleep(self.random.uniform(0.1, 0.8))
            await stop(others)
            self.cluster.start_nodes()

    async def hand_over(self) -> None:
        (master,) = self.select_nodes(1, True)
        await master.owner.run_checked(
            "node", "handover", "--config", master.config_path
        )
        await self.hold_fault([master], 0)

    def set_behaviors(self, nodes: list[Node], behaviors: list[Json]) -> None:
        """Without `behaviors` the nodes are correct again."""
        colluders = [node.index for node in nodes if behaviors]
        self.history.injected_faults["hostile"] += len(colluders)
        for node in nodes:
            node.set_faults(NodeFaults(behaviors=behaviors, colluders=colluders))

    async def attack_as_master(self, behavior: Json) -> None:
        """f nodes follow `behavior`, and the master among them must be replaced."""
        nodes = self.select_nodes(self.max_faulty, True)
        self.set_behaviors(nodes, [behavior])
        await self.hold_fault(nodes)
        self.set_behaviors(nodes, [])

    async def attack_across_power_loss(self, *behaviors: Json) -> None:
        nodes = self.select_faulty_nodes()
        self.set_behaviors(nodes, list(behaviors))
        await asyncio.sleep(self.random.uniform(4, 7))
        await self.restart_all(self.cluster.cut_power)
        await asyncio.sleep(8)
        self.set_behaviors(nodes, [])
