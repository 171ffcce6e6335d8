"""Follows each batch through every node, from its sealing to the replies at its entry node."""

import math
from collections import Counter
from dataclasses import dataclass

from .traces import RisingHeight, Trace

PHASES = (
    "received",
    "stored",
    "verified",
    "certified",
    "proposed",
    "committed",
    "executed",
)


@dataclass
class BatchPath:
    lane: int
    transfer_count: int
    # By phase and node, the milliseconds since the sealing. Only some nodes verify a batch.
    delays: dict[str, dict[int, float]]
    replied_ms: float


class NodeIndex:
    def __init__(self, trace: Trace, node_count: int) -> None:
        events, lanes = trace.events, range(node_count)
        self.batch_times = {kind: trace.index_first_times(kind) for kind in PHASES[:3]}
        self.lane_heights = {
            "certified": [
                RisingHeight(
                    [(time, it[1]) for time, it in events["certified"] if it[0] == lane]
                )
                for lane in lanes
            ],
            "proposed": [
                RisingHeight([(time, it[2 + lane]) for time, it in events["proposed"]])
                for lane in lanes
            ],
        }
        self.block_heights = {
            kind: RisingHeight([(time, it[0]) for time, it in events[kind]])
            for kind in ("committed", "executed", "replied")
        }

    def find_time(
        self, phase: str, lane: int, height: int, block_height: int
    ) -> float | None:
        if phase in self.batch_times:
            return self.batch_times[phase].get((lane, height))
        if phase in self.lane_heights:
            return self.lane_heights[phase][lane].find_time(height)
        return self.block_heights[phase].find_time(block_height)


def follow_batches(
    traces: list[Trace], start_ms: float, end_ms: float
) -> list[BatchPath]:
    """Returns the batches with transfers that were sealed in the interval, and got replies."""
    indexes = [NodeIndex(trace, len(traces)) for trace in traces]
    cuts = {it[1]: it[2:] for trace in traces for _, it in trace.events["proposed"]}
    paths = []
    for lane, trace in enumerate(traces):
        blocks = RisingHeight([(block, cuts[block][lane]) for block in sorted(cuts)])
        for sealed_at, (height, transfer_count, *_) in trace.events["sealed"]:
            block = blocks.find_time(height)
            if (
                block is None
                or transfer_count == 0
                or not start_ms <= sealed_at < end_ms
            ):
                continue
            replied_at = indexes[lane].find_time("replied", lane, height, int(block))
            if replied_at is None:
                continue
            delays = {
                phase: {
                    node: time - sealed_at
                    for node, index in enumerate(indexes)
                    if (time := index.find_time(phase, lane, height, int(block)))
                    is not None
                }
                for phase in PHASES
            }
            paths.append(
                BatchPath(lane, transfer_count, delays, replied_at - sealed_at)
            )
    return paths


def find_quantile(weighted_values: list[tuple[float, int]], share: float) -> float:
    """Returns the least value up to which the weights add up to `share` of their total."""
    remaining = share * sum(weight for _, weight in weighted_values)
    for value, weight in sorted(weighted_values):
        remaining -= weight
        if remaining <= 0:
            return value
    return math.nan


def list_completions(
    paths: list[BatchPath], phase: str, share: float
) -> list[tuple[float, int]]:
    """Returns for each batch when `share` of its nodes had passed `phase`, and its transfers."""
    return [
        (delays[math.ceil(share * len(delays)) - 1], path.transfer_count)
        for path in paths
        if (delays := sorted(path.delays[phase].values()))
    ]


def count_last_nodes(paths: list[BatchPath], phase: str) -> Counter[int]:
    counts: Counter[int] = Counter()
    for path in paths:
        if delays := path.delays[phase]:
            counts[max(delays, key=delays.__getitem__)] += path.transfer_count
    return counts


def compute_floor(
    delays: list[list[float]], lane: int, primary: int
) -> dict[str, list[float]]:
    """Returns by phase and node the times of a batch if only the links took time."""
    nodes = range(len(delays))
    max_faulty = (len(delays) - 1) // 3

    def gather(sent_at: list[float], count: int) -> list[float]:
        return [
            sorted(sent_at[i] + delays[i][j] for i in nodes)[count - 1] for j in nodes
        ]

    quorum = 2 * max_faulty + 1
    certified = gather(delays[lane], quorum)
    proposed = [certified[primary] + delay for delay in delays[primary]]
    committed = gather(gather(proposed, quorum), quorum)
    times = dict.fromkeys(PHASES[:3], delays[lane])
    times |= {"certified": certified, "proposed": proposed}
    times |= {"committed": committed, "executed": committed}
    return times | {"replied": gather(committed, max_faulty + 1)}
