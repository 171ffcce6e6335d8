"""Prints where the time of a run went, as Markdown tables.

DIRECTORY has node-N.trace.gz for each node, and NAME.samples for each machine.
"""

import argparse
from collections import Counter
from pathlib import Path
from statistics import mean

from .machines import MachineUsage, compute_usage, read_samples
from .phases import (
    PHASES,
    BatchPath,
    compute_floor,
    count_last_nodes,
    find_quantile,
    follow_batches,
    list_completions,
)
from .traces import Trace, align_clocks, read_trace

MACHINE_SHARES = (0.5, 0.9, 1.0)


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for cells in [header, ["---"] * len(header), *rows]:
        print("| " + " | ".join(cells) + " |")
    print()


def format_quantiles(weighted_values: list[tuple[float, int]]) -> str:
    return " / ".join(f"{find_quantile(weighted_values, it):.0f}" for it in (0.5, 0.99))


def print_phases(
    paths: list[BatchPath], delays: list[list[float]], primary: int
) -> None:
    floors = [compute_floor(delays, lane, primary) for lane in range(len(delays))]
    ideal_paths = [
        BatchPath(
            path.lane,
            path.transfer_count,
            {phase: dict(enumerate(floors[path.lane][phase])) for phase in PHASES},
            floors[path.lane]["replied"][path.lane],
        )
        for path in paths
    ]
    total = sum(path.transfer_count for path in paths)
    rows = []
    for phase in PHASES:
        floor = find_quantile(list_completions(ideal_paths, phase, 0.5), 0.5)
        last_nodes = count_last_nodes(paths, phase).most_common(3)
        rows.append(
            [phase, f"{floor:.0f}"]
            + [
                format_quantiles(list_completions(paths, phase, it))
                for it in MACHINE_SHARES
            ]
            + [", ".join(f"{node} ({count / total:.0%})" for node, count in last_nodes)]
        )
    floor = find_quantile(
        [(it.replied_ms, it.transfer_count) for it in ideal_paths], 0.5
    )
    replied = format_quantiles([(it.replied_ms, it.transfer_count) for it in paths])
    rows.append(["f+1 replies at the entry node", f"{floor:.0f}", replied, "", "", ""])
    print("Milliseconds since the batch was sealed, as p50 / p99 over the transfers.\n")
    print_table(
        ["phase", "limit, half", "half of the nodes", "90%", "last", "last nodes"], rows
    )


def print_lanes(traces: list[Trace], start_ms: float, end_ms: float) -> None:
    duration_ms = end_ms - start_ms
    rows = []
    for node, trace in enumerate(traces):
        seals = [it for time, it in trace.events["sealed"] if start_ms <= time < end_ms]
        starts, ends = trace.events["commit_started"], trace.events["commit_ended"]
        commits = [
            end - start
            for (start, _), (end, _) in zip(starts, ends, strict=False)
            if start_ms <= start < end_ms
        ]
        verified_count = sum(
            start_ms <= time < end_ms for time, _ in trace.events["verified"]
        )
        rows.append(
            [str(node)]
            + [
                f"{count * 1000 / duration_ms:,.0f}"
                for count in (
                    sum(it[1] for it in seals),
                    len(seals),
                    verified_count,
                    len(commits),
                )
            ]
            + [f"{sum(commits) / duration_ms:.0%}", f"{max(commits, default=0):.0f}"]
        )
    header = [
        "node",
        "transfers/s",
        "batches/s",
        "batches verified/s",
        "group commits/s",
    ]
    print_table([*header, "time in commits", "longest, ms"], rows)


def print_machines(usages: dict[str, MachineUsage]) -> None:
    states = ["dimora", "other", "steal", "idle"]
    rows = [
        [name]
        + [f"{usage.cores[state]:.1f}" for state in states]
        + [f"{usage.sent_mbit_s:.0f}", f"{usage.received_mbit_s:.0f}"]
        + [f"{usage.written_mb_s:.0f}", f"{usage.resident_mib:.0f}"]
        for name, usage in usages.items()
    ]
    header = ["machine", *(f"{state}, cores" for state in states)]
    print_table(
        [*header, "sent Mbit/s", "received", "written MB/s", "resident MiB"], rows
    )


def print_threads(usages: dict[str, MachineUsage]) -> None:
    rows = []
    for name in sorted({name for usage in usages.values() for name in usage.threads}):
        threads = {
            machine: usage.threads.get(name, []) for machine, usage in usages.items()
        }
        running, runnable = (
            mean(sum(it[column] for it in shares) for shares in threads.values())
            for column in (0, 1)
        )
        busiest, machine = max(
            (it, machine) for machine in threads for it in threads[machine]
        )
        if running >= 0.01:
            description = f"{busiest[0]:.0%} + {busiest[1]:.0%} on {machine}"
            rows.append([name, f"{running:.2f}", f"{runnable:.2f}", description])
    header = ["threads", "running, cores per machine", "waiting for a core"]
    print_table([*header, "busiest thread: running + waiting"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument(
        "--skip-s", type=float, default=5, help="after the first transfer"
    )
    parser.add_argument("--duration-s", type=float, default=20)
    arguments = parser.parse_args()
    directory: Path = arguments.directory
    node_count = len(list(directory.glob("node-*.trace.gz")))
    if node_count == 0:
        parser.error(f"{directory} has no file node-N.trace.gz")
    traces = [
        read_trace(directory / f"node-{node}.trace.gz") for node in range(node_count)
    ]
    delays = align_clocks(traces)
    first_ms = min(
        time for trace in traces for time, it in trace.events["sealed"] if it[1] > 0
    )
    start_ms = first_ms + arguments.skip_s * 1000
    end_ms = start_ms + arguments.duration_s * 1000
    # A node records its own proposals under its own index, and relayed ones under the sender's.
    senders = Counter(
        it[0] for time, it in traces[0].events["proposed"] if start_ms <= time < end_ms
    )
    primary = senders.most_common(1)[0][0]
    paths = follow_batches(traces, start_ms, end_ms)
    rate = sum(path.transfer_count for path in paths) / arguments.duration_s
    print(
        f"{rate:,.0f} transfers/s were ordered. Node {primary} was the master's primary.\n"
    )
    print_phases(paths, delays, primary)
    print_lanes(traces, start_ms, end_ms)
    usages = {
        path.stem: compute_usage(read_samples(path, start_ms / 1000, end_ms / 1000))
        for path in sorted(
            directory.glob("*.samples"), key=lambda it: (len(it.stem), it.stem)
        )
    }
    for is_node in (True, False):
        group = {
            name: it
            for name, it in usages.items()
            if name.startswith("node-") == is_node
        }
        if group:
            print_machines(dict(sorted(group.items(), key=lambda it: len(it[0]))))
            print_threads(group)


if __name__ == "__main__":
    main()
