"""Measures goodput and the longest wait at the peak load against the limit of each node's link.

It writes one scenario per limit into DIRECTORY, runs each one whose report is missing there,
and plots all reports. To measure on separate machines, run the scenarios there, and copy each
report to DIRECTORY/links-LIMIT.json.
"""

import argparse
import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

import matplotlib.pyplot as plt

LIMITS_MBIT_S = [50, 80, 100, 150, 300, 1000]
OFFERED_PER_S = 40_000
SCENARIO = """\
seed = 1
drain_s = 10

[network]
nodes_per_region = [4, 3, 3, 3]
rtt_ms = [[2, 40, 60, 80], [40, 2, 50, 70], [60, 50, 2, 40], [80, 70, 40, 2]]
jitter_ms = 2
bank_rtt_ms = 6
node_mbit_s = {limit_mbit_s}

[banks]
retry_overloaded = false

[[phase]]
duration_s = {duration_s}
transfers_per_s = {offered_per_s}
reads_per_s = 200

[expect]
goodput_window_s = [3, {duration_s}]
"""


@dataclass
class Measurement:
    limit_mbit_s: int
    goodput_per_s: float
    longest_wait_s: float
    replacement_count: int


def measure_limit(
    testbed: Path, directory: Path, limit_mbit_s: int, duration_s: int
) -> Measurement:
    report_path = directory / f"links-{limit_mbit_s}.json"
    if not report_path.exists():
        scenario_path = report_path.with_suffix(".toml")
        scenario_path.write_text(
            SCENARIO.format(
                limit_mbit_s=limit_mbit_s,
                duration_s=duration_s,
                offered_per_s=OFFERED_PER_S,
            )
        )
        command = [
            str(testbed),
            "run",
            str(scenario_path),
            "--report",
            str(report_path),
        ]
        # Exit code 1 is a finished run that has missed an expectation.
        exit_code = subprocess.run(command, check=False).returncode
        if exit_code not in (0, 1):
            raise SystemExit(f"{scenario_path} could not be run: exit code {exit_code}")
    report = json.loads(report_path.read_text())
    return Measurement(
        limit_mbit_s=limit_mbit_s,
        goodput_per_s=report["goodput_per_s"],
        longest_wait_s=report["latency_ms"]["max"] / 1000,
        replacement_count=len(report["replacements"]),
    )


def plot_measurements(measurements: list[Measurement], image_path: Path) -> None:
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "links"})
    figure, (goodput_axes, wait_axes) = plt.subplots(
        2, sharex=True, figsize=(7, 5), layout="constrained"
    )
    limits = [it.limit_mbit_s for it in measurements]
    goodput_axes.axhline(OFFERED_PER_S, color="gray", linestyle="--", label="offered")
    goodput_axes.plot(
        limits, [it.goodput_per_s for it in measurements], "o-", label="goodput"
    )
    goodput_axes.set_ylabel("transfers/s")
    goodput_axes.legend(loc="lower right")
    wait_axes.plot(limits, [it.longest_wait_s for it in measurements], "o-")
    for measurement in measurements:
        if measurement.replacement_count > 0:
            wait_axes.annotate(
                f"{measurement.replacement_count} replaced",
                (measurement.limit_mbit_s, measurement.longest_wait_s),
                xytext=(0, -14),
                textcoords="offset points",
                ha="center",
                fontsize="small",
            )
    wait_axes.set_ylabel("longest wait, s")
    wait_axes.set_xlabel("link limit per node and direction, Mbit/s")
    wait_axes.set_xscale("log")
    wait_axes.set_xticks(limits, [str(limit) for limit in limits])
    wait_axes.minorticks_off()
    for axes in (goodput_axes, wait_axes):
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
    figure.savefig(image_path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("testbed", type=Path, help="the dimora-testbed program")
    parser.add_argument("directory", type=Path)
    parser.add_argument("image", type=Path, help="the SVG file to write")
    parser.add_argument("--limits", type=int, nargs="+", default=LIMITS_MBIT_S)
    parser.add_argument("--duration-s", type=int, default=12)
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    measurements = [
        measure_limit(
            arguments.testbed, arguments.directory, limit, arguments.duration_s
        )
        for limit in sorted(arguments.limits)
    ]
    plot_measurements(measurements, arguments.image)


if __name__ == "__main__":
    main()
