"""The command line. The exit code is 1 if a guarantee was violated."""

import argparse
import asyncio
import gc
import resource
import sys
from collections import Counter
from pathlib import Path

from .check_testbed import check_testbed_run
from .checker import check_history, print_summary
from .history import Fault, History
from .network import enter_network_namespace
from .planting import check_planted_errors
from .runs import record_and_check

MAX_PRINTED_COUNT_PER_RULE = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m audit")
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="start a cluster and inject faults")
    local.add_argument("--steps", nargs="+", default=[], help="default: all, shuffled")
    local.add_argument("--node-count", type=int, default=13)
    local.add_argument(
        "--testbed-binary", type=Path, default="target/release/dimora-testbed"
    )
    local.add_argument("--id-window-s", type=int, help="default: 7 days")
    local.add_argument(
        "--file-row-count", type=int, help="also import files of this many rows"
    )
    attach = commands.add_parser("attach", help="use a running cluster")
    attach.add_argument("--duration-s", type=float, default=60)
    attach.set_defaults(id_window_s=None, file_row_count=None)
    for command in (local, attach):
        command.add_argument("directory", type=Path, help="cluster.toml and banks/")
        command.add_argument("--binary", type=Path, default="target/release/dimora")
        command.add_argument("--seed", type=int, default=0)
        command.add_argument("--transfers-per-s", type=float, default=2500)
        command.add_argument(
            "--postdated-ratio",
            type=float,
            default=0,
            help="ids with a far-future created_at, per request",
        )
        command.add_argument("--first-bank", type=int, default=1)
        command.add_argument("--bank-count", type=int, default=8)
        command.add_argument("--history", type=Path, help="write the history here")
    check = commands.add_parser("check", help="check a history")
    check.add_argument("path", type=Path)
    check.add_argument(
        "--outage",
        nargs=2,
        type=float,
        action="append",
        default=[],
        metavar=("START_S", "END_S"),
        help="an interval without a quorum, on the recorder's monotonic clock",
    )
    plant = commands.add_parser("plant", help="plant one error per rule in a history")
    plant.add_argument("path", type=Path)
    testbed = commands.add_parser("testbed", help="check a testbed run's --history")
    testbed.add_argument("scenario", type=Path)
    testbed.add_argument("path", type=Path)
    options = parser.parse_args()
    if options.command == "local" and options.id_window_s and options.file_row_count:
        parser.error("--file-row-count needs the default --id-window-s")
    if options.command == "local" and (options.directory / "cluster.toml").exists():
        parser.error(f"{options.directory} already holds a cluster")
    return options


def main() -> int:
    options = parse_options()
    # A collection over millions of records would pause the load for seconds.
    gc.disable()
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    if options.command == "check":
        history = History.load(options.path)
        for start_s, end_s in options.outage:
            history.faults.append(Fault("outage", start_s, end_s, False, True, 0, 0))
        print_summary(history)
        violations = list(check_history(history))
    elif options.command == "testbed":
        violations = check_testbed_run(options.scenario, options.path)
    elif options.command == "plant":
        violations = list(check_planted_errors(History.load(options.path)))
    else:
        if options.command == "local":
            enter_network_namespace()
        violations = asyncio.run(record_and_check(options))
    counts: Counter[str] = Counter()
    for rule, detail in violations:
        counts[rule] += 1
        if counts[rule] <= MAX_PRINTED_COUNT_PER_RULE:
            print(f"VIOLATION {rule}: {detail[:2000]}")
    print(f"violations: {dict(counts) or 'none'}")
    return 1 if violations else 0


sys.exit(main())
