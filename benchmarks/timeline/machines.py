"""What a machine did between two of the sampler's lines."""

import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from .sampler import Sample


@dataclass
class MachineUsage:
    # In cores: "dimora", "other" for the other processes and interrupts, "steal" and "idle".
    cores: dict[str, float]
    # By name, each thread's shares of the time on a core, and ready but without one.
    threads: dict[str, list[tuple[float, float]]]
    sent_mbit_s: float
    received_mbit_s: float
    written_mb_s: float
    resident_mib: float


def read_samples(path: Path, start_s: float, end_s: float) -> list[Sample]:
    samples: list[Sample] = [json.loads(it) for it in path.read_text().split("\n")[:-1]]
    return [it for it in samples if start_s <= it["time_s"] <= end_s]


def compute_usage(samples: list[Sample]) -> MachineUsage:
    first, last = samples[0], samples[-1]
    duration_s = last["time_s"] - first["time_s"]
    threads = defaultdict(list)
    for thread_id, thread in last["threads"].items():
        if before := first["threads"].get(thread_id):
            running_s = (thread["running_ns"] - before["running_ns"]) / 1e9
            runnable_s = (thread["runnable_ns"] - before["runnable_ns"]) / 1e9
            threads[thread["name"]].append(
                (running_s / duration_s, runnable_s / duration_s)
            )
    ticks = {
        state: count - first["cpu_ticks"][state]
        for state, count in last["cpu_ticks"].items()
    }
    cores_per_tick = last["core_count"] / sum(ticks.values())
    cores = {
        "dimora": sum(running for shares in threads.values() for running, _ in shares),
        "steal": ticks["steal"] * cores_per_tick,
        "idle": (ticks["idle"] + ticks["iowait"]) * cores_per_tick,
    }
    cores["other"] = max(0, last["core_count"] - sum(cores.values()))

    def compute_mbit_s(before: dict[str, int], after: dict[str, int]) -> float:
        """Takes the busiest interface, because a tunnel's traffic passes two."""
        byte_count = max(count - before.get(name, 0) for name, count in after.items())
        return byte_count * 8 / 1e6 / duration_s

    return MachineUsage(
        cores=cores,
        threads=dict(threads),
        sent_mbit_s=compute_mbit_s(first["sent_bytes"], last["sent_bytes"]),
        received_mbit_s=compute_mbit_s(first["received_bytes"], last["received_bytes"]),
        written_mb_s=(last["written_bytes"] - first["written_bytes"])
        / 1e6
        / duration_s,
        resident_mib=max(it["resident_bytes"] for it in samples) / 2**20,
    )
