"""The named steps of a run. Each starts once all nodes vote."""

import asyncio
import re
import signal
import time
from collections import Counter
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from .disaster import Disaster
from .faults import FaultInjector, StopNodes
from .history import Json, Observation
from .imports import Importer
from .network import get_host
from .node import HTTP_PORT, Node, NodeFaults
from .operators import Operators
from .workload import Workload

Step = Callable[[], Awaitable[None]]
PRUNING_SETTINGS = "[storage]\nprune = true\nlocal_log_mib = 0\nid_filter_mib = 0"
"""Keeps no sealed segment, and reads the id index's filters from disk."""
SNAPSHOT_LOG_LINE = "installing the fetched snapshot"
IMPORT_ROW_COUNT = 60_000
MIN_BUSY_LANE_BYTES = 12_000
LANE_SAMPLE_COUNT = 20
CLOCK_JUMP_MS = 2 * 24 * 60 * 60 * 1000


class Steps:
    def __init__(
        self,
        faults: FaultInjector,
        operators: Operators,
        workload: Workload,
        importer: Importer,
        testbed_binary: Path,
    ) -> None:
        self.faults = faults
        self.cluster = faults.cluster
        self.history = faults.history
        self.operators = operators
        self.workload = workload
        self.importer = importer
        self.testbed_binary = testbed_binary
        self.disaster = Disaster(self.cluster, operators, workload)
        self.skipped_views: set[int] = set()
        """Those that a bar or a resumption may have ended, which leaves no evidence."""
        self.production_steps = self.list_production_steps()
        self.testbed_steps = self.list_testbed_steps()
        stop, node_count = self.cluster.stop_nodes, len(self.cluster.nodes)
        self.optional_steps: dict[str, Step] = {
            # A later step could wipe the nodes that do not prune.
            "prune": self.enable_pruning,
            # This exceeds the fault model and loses saved transfers, which the checker must report.
            "roll_back_all": partial(faults.restore_old_disks, stop, node_count, True),
        }

    def list_production_steps(self) -> dict[str, Step]:
        faults, cluster = self.faults, self.cluster
        f, node_count, kill = cluster.max_faulty, len(cluster.nodes), cluster.stop_nodes
        terminate = partial(kill, number=signal.SIGTERM)
        wipe, flip = cluster.wipe_disks, faults.flip_bits
        return {
            "no_fault": partial(faults.hold_fault, []),
            "kill_master": partial(faults.interrupt_nodes, kill, 1, True),
            "terminate_master": partial(faults.interrupt_nodes, terminate, 1, True),
            "kill_f": partial(faults.interrupt_nodes, kill, f, False),
            "kill_f_with_master": partial(faults.interrupt_nodes, kill, f, True),
            "kill_f_plus_one": partial(faults.interrupt_nodes, kill, f + 1, False),
            "kill_all": partial(faults.interrupt_nodes, kill, node_count, True),
            "kill_all_repeatedly": partial(faults.stop_all_repeatedly, kill),
            "pause_master": partial(faults.pause_nodes, 1, True),
            "pause_f_with_master": partial(faults.pause_nodes, f, True),
            "pause_f_plus_one": partial(faults.pause_nodes, f + 1, False),
            "cut_off_f": partial(faults.cut_off_nodes, f, False),
            "cut_off_f_with_master": partial(faults.cut_off_nodes, f, True),
            "cut_off_f_plus_one": partial(faults.cut_off_nodes, f + 1, True),
            "wipe_disks": partial(faults.damage_disks, kill, wipe, False),
            "flip_bits": partial(faults.damage_disks, kill, flip, False),
            "kill_all_and_wipe": partial(faults.damage_disks, kill, wipe, True),
            "kill_all_and_flip": partial(faults.damage_disks, kill, flip, True),
            "old_disks": partial(faults.restore_old_disks, kill, f, False),
            "wipe_in_turns": faults.wipe_in_turns,
            "kill_during_recovery": partial(faults.stop_during_recovery, kill),
            "restore_backup": faults.restore_backup,
            "restore_snapshot": partial(faults.restore_backup, "--snapshot"),
            "handover": faults.hand_over,
            "kill_gateways": self.kill_gateways,
            "bar_master": self.bar_master,
            "limit_writes": self.limit_writes,
            "import_and_kill_all": self.import_and_kill_all,
            "kill_all_beside_busy_bank": partial(self.stop_all_beside_busy_bank, kill),
            "join_from_snapshot": partial(self.join_from_snapshot, f, []),
            "close_day": partial(self.close_day, kill),
            "lose_disks": partial(self.lose_disks, f + 1, False),
            "lose_disks_and_key": partial(self.lose_disks, 2 * f, True),
            "lose_all_disks": self.lose_all_disks,
        }

    def list_testbed_steps(self) -> dict[str, Step]:
        """These need the testbed's nodes, which can lose unsynced writes and be hostile."""
        faults, cluster = self.faults, self.cluster
        f, node_count, cut = cluster.max_faulty, len(cluster.nodes), cluster.cut_power
        attack = faults.attack_across_power_loss
        censored: Json = {"targets": {"payers": [3], "payees": []}, "delay_ms": None}
        forge, equivocate = {"kind": "forge"}, {"kind": "equivocate"}
        return {
            "power_loss_of_f": partial(faults.interrupt_nodes, cut, f, True),
            "power_loss_of_all": partial(faults.interrupt_nodes, cut, node_count, True),
            "power_loss_repeatedly": partial(faults.stop_all_repeatedly, cut),
            "power_loss_and_wipe": partial(
                faults.damage_disks, cut, cluster.wipe_disks, True
            ),
            "power_loss_and_old_disks": partial(faults.restore_old_disks, cut, f, True),
            "power_loss_during_recovery": partial(faults.stop_during_recovery, cut),
            "power_loss_on_slow_disks": self.cut_power_on_slow_disks,
            "power_loss_at_cut_off": partial(self.close_day, cut),
            "power_loss_beside_busy_bank": partial(self.stop_all_beside_busy_bank, cut),
            "power_loss_and_lose_disks": self.disaster.lose_disks_in_power_loss,
            "censor": partial(faults.attack_as_master, {"kind": "censor", **censored}),
            "throttle": partial(
                faults.attack_as_master, {"kind": "throttle", "ratio": 0.75}
            ),
            "censor_entry": partial(attack, {"kind": "censor_entry", **censored}),
            "forge": partial(attack, forge),
            "equivocate": partial(attack, equivocate, {"kind": "rewind"}),
            "mutate": partial(attack, {"kind": "mutate", "probability": 0.05}),
            "replay_requests": partial(
                attack, {"kind": "invalid_requests"}, {"kind": "accuse"}
            ),
            "join_beside_forgers": partial(self.join_from_snapshot, 1, [forge]),
            "clocks_jump_ahead": self.jump_clocks,
        }

    def list_default_steps(self) -> list[str]:
        """Shuffles each group. No cut-off can be set for a day after the clocks' jump."""
        names = []
        for group in (self.production_steps, self.testbed_steps):
            names += self.faults.random.sample(list(group), len(group))
        names.remove("clocks_jump_ahead")
        return [*names, "clocks_jump_ahead"]

    async def run_steps(self, step_names: list[str]) -> None:
        steps = self.production_steps | self.testbed_steps | self.optional_steps
        start_s = time.monotonic()
        for name in step_names or self.list_default_steps():
            await asyncio.sleep(self.faults.random.uniform(1, 3))
            await self.cluster.wait_until_all_vote()
            binary = self.testbed_binary if name in self.testbed_steps else None
            if binary != self.cluster.testbed_binary:
                self.cluster.testbed_binary = binary
                await self.faults.restart_all(self.cluster.stop_nodes)
                await asyncio.sleep(3)
            status = self.faults.status = await self.cluster.wait_until_all_vote()
            self.faults.step_name = name
            elapsed_s = time.monotonic() - start_s
            print(f"{elapsed_s:.0f} s, view {status['view']}: {name}", flush=True)
            await steps[name]()
            if name == "bar_master" or "lose_" in name:
                last_view = (await self.cluster.wait_until_all_vote())["view"]
                self.skipped_views.update(range(status["view"], last_view))
            self.history.injected_faults["steps"] += 1
        await self.cluster.wait_until_all_vote("--history")

    def record_observation(self, name: str, answer: object) -> None:
        self.history.observations.append(Observation(name, str(answer)))

    async def restart_with_settings(self, nodes: list[Node], settings: str) -> None:
        await self.cluster.stop_nodes(nodes)
        for node in nodes:
            node.set_config(settings)
        self.cluster.start_nodes()

    async def kill_gateways(self) -> None:
        for bank in self.workload.banks.values():
            bank.gateway.kill()
            await bank.gateway.start()
            self.history.injected_faults["killed_gateway"] += 1

    async def bar_master(self) -> None:
        """Bars the master, restarts all nodes, and hands over once per node."""
        faults, (barred,) = self.faults, self.faults.select_nodes(1, True)
        await self.operators.execute_command("bar-node", "--node", barred.index)
        await faults.hold_fault([barred], 0)
        await faults.restart_all(self.cluster.stop_nodes)
        for _ in self.cluster.nodes:
            await asyncio.sleep(2)
            faults.status = await self.cluster.wait_until_all_vote()
            is_leading = faults.status["master_primary"] == barred.index
            self.record_observation("barred_node_leads", is_leading)
            await faults.hand_over()
        await self.operators.execute_command("unbar-node", "--node", barred.index)

    async def limit_writes(self) -> None:
        """Makes every node refuse most of the large banks' requests as overloaded."""
        first_index = len(self.history.calls)
        await self.restart_with_settings(
            self.cluster.nodes, "[bank_limits]\nwrites_per_s = 2"
        )
        await asyncio.sleep(15)
        await self.restart_with_settings(self.cluster.nodes, "")
        calls = self.history.calls[first_index:]
        self.record_observation(
            "has_refused_overload", any(it.reason == "overloaded" for it in calls)
        )

    async def count_busy_lanes(self) -> int:
        """Samples node 0 for about 2 s, and counts the lanes that hold a large request on average."""
        totals: Counter[bytes] = Counter()
        for _ in range(LANE_SAMPLE_COUNT):
            reader, writer = await asyncio.open_connection(get_host(0), HTTP_PORT)
            writer.write(b"GET /metrics HTTP/1.0\r\nHost: localhost\r\n\r\n")
            for lane, size in re.findall(
                rb"\ndimora_lane_bytes(\S*) (\d+)", await reader.read()
            ):
                totals[lane] += int(size)
            writer.close()
            await asyncio.sleep(0.1)
        return sum(
            it > MIN_BUSY_LANE_BYTES * LANE_SAMPLE_COUNT for it in totals.values()
        )

    async def stop_all_beside_busy_bank(self, stop: StopNodes) -> None:
        """Stops all nodes while one bank's requests are in the lanes of several entry nodes."""
        load = asyncio.create_task(self.workload.generate_large_payments("bank-2", 7))
        await asyncio.sleep(1)
        # The testbed's nodes serve their metrics on a port that the system chooses.
        if self.cluster.testbed_binary:
            await asyncio.sleep(2)
        else:
            lane_count = await self.count_busy_lanes()
            self.record_observation("has_several_entry_nodes", lane_count >= 2)
        await self.faults.restart_all(stop)
        await load

    async def import_and_kill_all(self) -> None:
        async def kill_all() -> None:
            await asyncio.sleep(self.faults.random.uniform(1.5, 2.5))
            await self.faults.restart_all(self.cluster.stop_nodes)

        await self.importer.import_files(IMPORT_ROW_COUNT, kill_all())

    async def join_from_snapshot(self, node_count: int, behaviors: list[Json]) -> None:
        """Wipes `node_count` nodes, and restarts all once they have installed a peer's snapshot.

        The rest of the f faulty nodes follow `behaviors`.
        """
        cluster, faults = self.cluster, self.faults
        faulty = faults.select_faulty_nodes()
        joiners, hostile = faulty[:node_count], faulty[node_count:]
        # A clean stop writes the checkpoint that the peers offer.
        await faults.restart_all(partial(cluster.stop_nodes, number=signal.SIGTERM))
        await cluster.wait_until_all_vote()

        def count_installations() -> list[int]:
            return [it.log_path.read_text().count(SNAPSHOT_LOG_LINE) for it in joiners]

        if hostile:
            faults.set_behaviors(hostile, behaviors)
        initial_counts, deadline_s = count_installations(), time.monotonic() + 30
        for node in joiners:
            node.set_config("snapshot_lag_mib = 1")
        await faults.restart_empty(joiners)
        has_joined = False
        while not has_joined and time.monotonic() < deadline_s:
            await asyncio.sleep(0.1)
            has_joined = all(map(int.__gt__, count_installations(), initial_counts))
        self.record_observation("has_joined_from_snapshot", has_joined)
        await asyncio.sleep(faults.random.uniform(0, 2))
        for node in joiners:
            node.set_config("")
        await faults.restart_all(
            cluster.cut_power if cluster.testbed_binary else cluster.stop_nodes
        )
        await asyncio.sleep(5)
        if hostile:
            faults.set_behaviors(hostile, [])
        await cluster.wait_until_all_vote("--history")

    async def close_day(self, stop: StopNodes) -> None:
        """Stops all nodes within 100 ms after the cut-off."""
        day, cut_off_s = await self.operators.set_cut_off()
        await asyncio.sleep(
            cut_off_s - time.time() + self.faults.random.uniform(0, 0.1)
        )
        await self.faults.restart_all(stop)
        await self.operators.wait_for_close(day)

    async def jump_clocks(self) -> None:
        """Closes the open day by an error of all clocks, which then ends."""
        day = (await self.operators.read_positions(*self.operators.key_options))["day"]
        for offset_ms in (CLOCK_JUMP_MS, 0):
            for node in self.cluster.nodes:
                node.set_faults(NodeFaults(clock_offset_ms=offset_ms))
            await asyncio.sleep(6)
        self.history.injected_faults["wrong_clock"] += len(self.cluster.nodes)
        await self.operators.wait_for_close(day)

    async def cut_power_on_slow_disks(self) -> None:
        """Slow syncs leave more unsynced writes to lose."""
        for node in self.cluster.nodes:
            node.set_faults(
                NodeFaults(sync_delay_ms=self.faults.random.randint(10, 150))
            )
        for _ in range(3):
            await asyncio.sleep(self.faults.random.uniform(4, 6))
            await self.faults.restart_all(self.cluster.cut_power)
        for node in self.cluster.nodes:
            node.set_faults(NodeFaults())

    async def lose_disks(self, count: int, has_lost_key: bool) -> None:
        nodes = self.faults.select_nodes(count, self.faults.random.random() < 0.5)
        await self.disaster.lose_disks(nodes, has_lost_key)

    async def lose_all_disks(self) -> None:
        await self.disaster.lose_all_disks(
            self.faults.random.choice(self.cluster.nodes)
        )

    async def enable_pruning(self) -> None:
        """Prunes on the last f nodes, which leaves f+1 with the history during any f faults."""
        nodes = self.cluster.nodes[-self.cluster.max_faulty :]
        options = [part for node in nodes for part in ("--pruning-node", node.index)]
        await self.operators.execute_command("set-retention", *options)
        await self.restart_with_settings(nodes, PRUNING_SETTINGS)
