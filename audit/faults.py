"""Faults on a cluster that `dimora local start` runs. Each step ends with all nodes voting."""

import asyncio
import fcntl
import os
import random
import shutil
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from .check_timing import OBSERVATION_S
from .history import Fault, History, Json
from .product import Gateway, Product

PRUNING_TABLE = "\n[storage]\nprune = true\nlocal_log_mib = 0\nid_filter_mib = 0\n"
"""Keeps no sealed segment, and reads the id index's filters from disk."""


class FaultInjector:
    def __init__(
        self, product: Product, gateways: list[Gateway], history: History, seed: int
    ) -> None:
        self.node_count = node_count = len(list(product.directory.glob("node-*")))
        self.max_faulty = f = (node_count - 1) // 3
        self.all_nodes = list(range(node_count))
        self.product = product
        self.gateways = gateways
        self.history = history
        self.random = random.Random(seed)
        self.step_name = ""
        self.status: Json = {}
        kill, pause, term = signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM
        self.steps: dict[str, Callable[[], Awaitable[None]]] = {
            "no_fault": partial(self.interrupt_nodes, kill, 0, False),
            "kill_master": partial(self.interrupt_nodes, kill, 1, True),
            "pause_master": partial(self.interrupt_nodes, pause, 1, True),
            "terminate_master": partial(self.interrupt_nodes, term, 1, True),
            "kill_f_with_master": partial(self.interrupt_nodes, kill, f, True),
            "pause_f_with_master": partial(self.interrupt_nodes, pause, f, True),
            "kill_f": partial(self.interrupt_nodes, kill, f, False),
            "kill_f_plus_one": partial(self.interrupt_nodes, kill, f + 1, False),
            "pause_f_plus_one": partial(self.interrupt_nodes, pause, f + 1, False),
            "kill_all": partial(self.interrupt_nodes, kill, node_count, True),
            "wipe_disks": partial(self.damage_disks, shutil.rmtree, False),
            "flip_bits": partial(self.damage_disks, self.flip_bits, False),
            "kill_all_and_wipe": partial(self.damage_disks, shutil.rmtree, True),
            "kill_all_and_flip": partial(self.damage_disks, self.flip_bits, True),
            "old_disks": partial(self.restore_old_disks, f),
            "wipe_in_turns": self.wipe_in_turns,
            "kill_during_recovery": self.kill_during_recovery,
            "restore_backup": self.restore_backup,
            "restore_snapshot": partial(self.restore_backup, "--snapshot"),
            "join_from_snapshot_and_kill_all": self.join_and_kill_all,
            "kill_all_repeatedly": self.kill_all_repeatedly,
            "handover": self.hand_over,
            "kill_gateways": self.kill_gateways,
        }
        self.default_step_names = list(self.steps)
        # A later step could wipe the nodes that do not prune.
        self.steps["prune"] = self.enable_pruning
        # This exceeds the fault model and loses saved transfers, which the checker must report.
        self.steps["roll_back_all"] = partial(self.restore_old_disks, node_count)

    async def run_steps(self, step_names: list[str]) -> None:
        """Runs the named steps, or else the default steps in a random order."""
        self.random.shuffle(self.default_step_names)
        for name in step_names or self.default_step_names:
            self.step_name = name
            await asyncio.sleep(self.random.uniform(1, 3))
            self.status = await self.product.run_checked("status", "--wait", "90s")
            print(f"view {self.status['view']}: {self.step_name}", flush=True)
            await self.steps[self.step_name]()
        await self.product.run_checked("status", "--wait", "90s")

    def get_path(self, node: int, name: str) -> Path:
        return self.product.directory / f"node-{node}" / name

    def select_nodes(self, count: int, has_master: bool) -> list[int]:
        master = self.status["master_primary"]
        others = [node for node in self.all_nodes if node != master]
        return [master] * has_master + self.random.sample(others, count - has_master)

    async def send_signal(self, nodes: list[int], number: signal.Signals) -> None:
        """Returns once the signal has taken effect. A running node locks its pid file."""
        for node in nodes:
            os.kill(int(self.get_path(node, "node.pid").read_text()), number)
        if number in (signal.SIGKILL, signal.SIGTERM):
            for node in nodes:
                with self.get_path(node, "node.pid").open() as pid_file:
                    await asyncio.to_thread(fcntl.flock, pid_file, fcntl.LOCK_EX)
        else:
            await asyncio.sleep(0.05)

    async def start_nodes(self) -> None:
        directory = self.product.directory
        await self.product.run_checked("local", "start", "--dir", directory)

    async def hold_fault(self, nodes: list[int], duration_s: float) -> None:
        """Records that `nodes` are down. A master that is down gets P3's 20 s to be replaced."""
        start_s, view = time.monotonic(), self.status["view"]
        is_master_affected = self.status["master_primary"] in nodes
        is_quorum_lost = len(nodes) > self.max_faulty
        await asyncio.sleep(duration_s)
        while True:
            _, status = await self.product.run_command("status", "--timeout", "500ms")
            last_view = status["view"] or view
            is_waiting = is_master_affected and not is_quorum_lost and last_view == view
            if not is_waiting or time.monotonic() - start_s > 20:
                break
        interval = (self.step_name, start_s, time.monotonic())
        self.history.faults.append(
            Fault(*interval, is_master_affected, is_quorum_lost, view, last_view)
        )

    async def interrupt_nodes(
        self, number: signal.Signals, count: int, has_master: bool
    ) -> None:
        nodes = self.select_nodes(count, has_master)
        await self.send_signal(nodes, number)
        await self.hold_fault(nodes, 11 if count > self.max_faulty else 5)
        if number == signal.SIGSTOP:
            await self.send_signal(nodes, signal.SIGCONT)
        else:
            await self.start_nodes()
        if count > self.max_faulty:
            await asyncio.sleep(OBSERVATION_S)

    def flip_bits(self, directory: Path) -> None:
        """Flips one bit in a non-zero byte of each of up to four files."""
        paths = sorted(path for path in directory.iterdir() if path.stat().st_size)
        for path in self.random.sample(paths, min(len(paths), 4)):
            content = bytearray(path.read_bytes())
            offsets = (self.random.randrange(len(content)) for _ in range(100_000))
            offset = next((offset for offset in offsets if content[offset]), 0)
            content[offset] ^= 1 << self.random.randrange(8)
            path.write_bytes(content)
            print(f"  flipped a bit at offset {offset} of {path}", flush=True)

    async def damage_disks(
        self, damage: Callable[[Path], None], is_full_restart: bool
    ) -> None:
        nodes = self.select_nodes(self.max_faulty, self.random.random() < 0.5)
        await self.send_signal(
            self.all_nodes if is_full_restart else nodes, signal.SIGKILL
        )
        for node in nodes:
            await asyncio.to_thread(damage, self.get_path(node, "data"))
        await self.start_nodes()

    async def wipe_in_turns(self) -> None:
        """Wipes every disk, f at a time, each group as soon as the previous one votes."""
        nodes = self.select_nodes(self.node_count, True)
        for start in range(0, self.node_count, self.max_faulty):
            group = nodes[start : start + self.max_faulty]
            await self.send_signal(group, signal.SIGKILL)
            for node in group:
                shutil.rmtree(self.get_path(node, "data"))
            await self.start_nodes()
            await self.product.run_checked("status", "--wait", "90s")

    async def kill_during_recovery(self) -> None:
        # `local start` waits only 10 s for the nodes that recover.
        await self.damage_disks(shutil.rmtree, False)
        await self.send_signal(self.all_nodes, signal.SIGKILL)
        await self.start_nodes()

    async def restore_old_disks(self, node_count: int) -> None:
        nodes = self.select_nodes(node_count, True)
        await self.send_signal(nodes, signal.SIGSTOP)
        for node in nodes:
            data, old = self.get_path(node, "data"), self.get_path(node, "old")
            await asyncio.to_thread(partial(shutil.copytree, data, old))
        await self.send_signal(nodes, signal.SIGCONT)
        await asyncio.sleep(self.random.uniform(1, 6))
        await self.send_signal(nodes, signal.SIGKILL)
        for node in nodes:
            shutil.rmtree(self.get_path(node, "data"))
            self.get_path(node, "old").rename(self.get_path(node, "data"))
        await self.start_nodes()

    async def restore_backup(self, *options: str) -> None:
        """Restores one running node's backup on another node."""
        source, target = self.select_nodes(2, False)
        backup, data = self.get_path(source, "backup"), self.get_path(target, "data")
        run_checked = self.product.run_checked
        source_data = self.get_path(source, "data")
        await run_checked("backup", "create", source_data, backup, *options)
        await self.send_signal([target], signal.SIGKILL)
        shutil.rmtree(data)
        await run_checked("backup", "restore", backup, data)
        shutil.rmtree(backup)
        await self.start_nodes()

    async def join_and_kill_all(self) -> None:
        await self.restore_backup("--snapshot")
        await self.send_signal(self.all_nodes, signal.SIGKILL)
        await self.start_nodes()

    async def enable_pruning(self) -> None:
        """Prunes on the last f nodes, which leaves f+1 with the history during any f faults."""
        nodes = self.all_nodes[-self.max_faulty :]
        options = [part for node in nodes for part in ("--pruning-node", node)]
        await self.product.execute_command("set-retention", *options)
        await self.send_signal(nodes, signal.SIGKILL)
        for node in nodes:
            with self.get_path(node, "node.toml").open("a") as file:
                file.write(PRUNING_TABLE)
        await self.start_nodes()

    async def kill_all_repeatedly(self) -> None:
        """Kills all nodes during a replacement, three times."""
        for _ in range(3):
            self.status = await self.product.run_checked("status")
            master, *others = self.select_nodes(self.node_count, True)
            await self.send_signal([master], signal.SIGKILL)
            await asyncio.sleep(self.random.uniform(0.1, 0.8))
            await self.send_signal(others, signal.SIGKILL)
            await self.start_nodes()

    async def hand_over(self) -> None:
        master = self.status["master_primary"]
        config_path = self.get_path(master, "node.toml")
        await self.product.run_checked("node", "handover", "--config", config_path)
        await self.hold_fault([master], 0)

    async def kill_gateways(self) -> None:
        for gateway in self.gateways:
            gateway.kill()
            await asyncio.to_thread(gateway.start)
