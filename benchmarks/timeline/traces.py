"""Reads the files of `dimora-testbed trace`, and puts all of them on node 0's clock."""

import gzip
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

# The milliseconds of an event, and its numbers.
Event = tuple[float, list[int]]


@dataclass
class Trace:
    events: dict[str, list[Event]] = field(default_factory=lambda: defaultdict(list))

    def shift_times(self, offset_ms: float) -> None:
        for kind, events in self.events.items():
            self.events[kind] = [(time - offset_ms, values) for time, values in events]

    def index_first_times(self, kind: str) -> dict[tuple[int, ...], float]:
        return {tuple(values): time for time, values in reversed(self.events[kind])}


class RisingHeight:
    """Answers when a height that only rises first reached a value."""

    def __init__(self, points: list[tuple[float, int]]) -> None:
        self.times: list[float] = []
        self.heights: list[int] = []
        for time, height in points:
            if not self.heights or height > self.heights[-1]:
                self.times.append(time)
                self.heights.append(height)

    def find_index(self, height: int) -> int | None:
        index = bisect_left(self.heights, height)
        return index if index < len(self.heights) else None

    def find_time(self, height: int) -> float | None:
        index = self.find_index(height)
        return None if index is None else self.times[index]


def parse_trace(text: str) -> Trace:
    trace = Trace()
    # A killed node can leave half of its last line.
    for line in text.split("\n")[:-1]:
        time_us, kind, *values = line.split()
        trace.events[kind].append((int(time_us) / 1000, list(map(int, values))))
    return trace


def read_trace(path: Path) -> Trace:
    return parse_trace(gzip.decompress(path.read_bytes()).decode())


def align_clocks(traces: list[Trace]) -> list[list[float]]:
    """Shifts the traces, and returns the least one-way delay between each two nodes, in ms.

    It takes the fastest message in each direction of a link to be equally fast.
    """
    times = [trace.index_first_times("progress") for trace in traces]

    def find_least_difference(sender: int, receiver: int) -> float:
        return min(
            times[receiver][key] - sent_at
            for key, sent_at in times[sender].items()
            if key[0] == sender and key in times[receiver]
        )

    nodes = range(len(traces))
    differences = [[find_least_difference(i, j) for j in nodes] for i in nodes]
    for node, trace in enumerate(traces):
        trace.shift_times((differences[0][node] - differences[node][0]) / 2)
    return [[(differences[i][j] + differences[j][i]) / 2 for j in nodes] for i in nodes]
