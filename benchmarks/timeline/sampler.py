"""Prints this machine's counters as one line of JSON per second, until it is ended.

Usage: python3 -m benchmarks.timeline.sampler > node-0.samples
"""

import contextlib
import json
import time
from pathlib import Path
from typing import TypedDict

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


class ThreadSample(TypedDict):
    name: str
    running_ns: int
    runnable_ns: int


class Sample(TypedDict):
    time_s: float
    core_count: int
    cpu_ticks: dict[str, int]
    # The threads of Dimora's processes, by thread id.
    threads: dict[str, ThreadSample]
    resident_bytes: int
    # By interface.
    sent_bytes: dict[str, int]
    received_bytes: dict[str, int]
    written_bytes: int


def read_threads(process: Path) -> dict[str, ThreadSample]:
    threads: dict[str, ThreadSample] = {}
    for task in (process / "task").iterdir():
        running_ns, runnable_ns, _ = map(int, (task / "schedstat").read_text().split())
        name = (task / "comm").read_text().strip()
        threads[task.name] = {
            "name": name,
            "running_ns": running_ns,
            "runnable_ns": runnable_ns,
        }
    return threads


def read_field(path: Path, name: str) -> int:
    """Returns the number in the line `name: number` of a file."""
    lines = path.read_text().splitlines()
    return next((int(it.split()[1]) for it in lines if it.startswith(name + ":")), 0)


def take_sample() -> Sample:
    cpu_lines = [
        line.split()
        for line in Path("/proc/stat").read_text().splitlines()
        if line.startswith("cpu")
    ]
    interfaces = [
        line.replace(":", " ").split()
        for line in Path("/proc/net/dev").read_text().splitlines()[2:]
    ]
    sample: Sample = {
        "time_s": time.time(),
        "core_count": len(cpu_lines) - 1,
        "cpu_ticks": dict(zip(CPU_STATES, map(int, cpu_lines[0][1:]), strict=False)),
        "threads": {},
        "resident_bytes": 0,
        "sent_bytes": {fields[0]: int(fields[9]) for fields in interfaces},
        "received_bytes": {fields[0]: int(fields[1]) for fields in interfaces},
        "written_bytes": 0,
    }
    for process in Path("/proc").glob("[0-9]*"):
        # A process can end at any time, or belong to another user.
        with contextlib.suppress(
            FileNotFoundError, PermissionError, ProcessLookupError
        ):
            if (process / "exe").readlink().name.startswith("dimora"):
                sample["threads"] |= read_threads(process)
                sample["resident_bytes"] += 1024 * read_field(
                    process / "status", "VmRSS"
                )
                sample["written_bytes"] += read_field(process / "io", "write_bytes")
    return sample


if __name__ == "__main__":
    while True:
        print(json.dumps(take_sample()), flush=True)
        time.sleep(1)
