"""Checks the analysis on traces of four nodes whose clocks and delays are known."""

import unittest

from .machines import compute_usage
from .phases import compute_floor, count_last_nodes, follow_batches, list_completions
from .sampler import take_sample
from .traces import Trace, align_clocks, parse_trace

CLOCK_ERRORS_MS = [0, 30, -20, 7]
LINK_DELAY_MS = 10


def build_trace(node: int) -> Trace:
    """Node 1 seals 5 transfers at 1,000 ms. Node 3 executes them 100 ms after the others."""
    events = [
        (0 if sender == node else LINK_DELAY_MS, f"progress {sender} 0")
        for sender in range(4)
    ]
    events += [
        (1000, "sealed 2 5") if node == 1 else (1010, "received 1 2"),
        (1020, "proposed 0 6 0 1 0 0"),
        (1025, "committed 6"),
        (1030, "proposed 0 7 0 3 0 0"),
        (1050, "committed 7"),
        (1160 if node == 3 else 1060, "executed 7"),
        (1070, "replied 7"),
    ]
    lines = [
        f"{(time + CLOCK_ERRORS_MS[node]) * 1000} {text}\n" for time, text in events
    ]
    return parse_trace("".join(lines) + "12")


class TimelineTest(unittest.TestCase):
    def test_batch_is_followed_across_wrong_clocks(self) -> None:
        traces = [build_trace(node) for node in range(4)]
        self.assertEqual(align_clocks(traces)[1], [10, 0, 10, 10])
        paths = follow_batches(traces, 0, 2000)
        self.assertEqual([(it.lane, it.replied_ms) for it in paths], [(1, 70)])
        self.assertEqual(paths[0].delays["received"], {0: 10, 2: 10, 3: 10})
        self.assertEqual(list_completions(paths, "proposed", 1), [(30, 5)])
        self.assertEqual(list_completions(paths, "committed", 1), [(50, 5)])
        self.assertEqual(list_completions(paths, "executed", 0.5), [(60, 5)])
        self.assertEqual(list_completions(paths, "executed", 1), [(160, 5)])
        self.assertEqual(count_last_nodes(paths, "executed"), {3: 5})
        self.assertEqual(follow_batches(traces, 1001, 2000), [])

    def test_floor_has_six_message_delays(self) -> None:
        delays = [[0.0 if i == j else 10.0 for j in range(4)] for i in range(4)]
        self.assertEqual(compute_floor(delays, lane=1, primary=0)["replied"][1], 60)

    def test_usage_divides_the_cores(self) -> None:
        first, last = take_sample(), take_sample()
        last["time_s"] = first["time_s"] + 2
        last["core_count"] = 8
        increments = {"user": 600, "steal": 200, "idle": 800}
        last["cpu_ticks"] = {
            state: count + increments.get(state, 0)
            for state, count in first["cpu_ticks"].items()
        }
        first["threads"] = {"1": {"name": "core", "running_ns": 0, "runnable_ns": 0}}
        last["threads"] = {"1": {"name": "core", "running_ns": 10**9, "runnable_ns": 0}}
        cores = compute_usage([first, last]).cores
        self.assertEqual(cores, {"dimora": 0.5, "other": 2.5, "steal": 1, "idle": 4})
