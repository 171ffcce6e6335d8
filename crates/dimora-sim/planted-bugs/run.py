#!/usr/bin/env python3
"""Builds a copy of the workspace with the bugs of bugs.toml, and checks that each one is caught.

A bug gets its directed test if it has one, and otherwise seeds or the search. It counts as caught only
if the failing test, seed or trial passes while no bug is active. Prints one Markdown table row per bug,
and exits with 1 if a bug is missed.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from dataclasses import dataclass
from pathlib import Path
from string import Template
from typing import TypedDict

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
WORKSPACE = SCRIPT_DIRECTORY.parents[2]
FAILURE_PATTERN = re.compile(r"^seed (\d+): (\w+) is violated", re.MULTILINE)
MAX_GENERATION_COUNT = 100
# It is kept between runs, so that only what has changed is compiled again.
BUILD_DIRECTORY = WORKSPACE / "target/planted-bugs"
SWITCH_VARIABLE = "DIMORA_PLANTED_BUG"
SWITCH_PATH = WORKSPACE / "crates/dimora-types/src/lib.rs"
SWITCH_SOURCE = f"""
extern crate self as dimora_types;
pub fn is_planted(names: &[&str]) -> bool {{
    static NAME: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("{SWITCH_VARIABLE}").unwrap_or_default());
    names.contains(&NAME.as_str())
}}
"""


class SearchOptions(TypedDict):
    node_count: int
    violation: str


@dataclass(frozen=True)
class Bug:
    name: str
    summary: str
    edits: list[tuple[str, str, str]]
    test: str | None
    search: SearchOptions | None


@dataclass(frozen=True)
class Build:
    simulator: str
    # The command that runs each test, by the name of its function.
    test_commands: dict[str, list[str]]


@dataclass(frozen=True)
class Failure:
    label: str
    # It repeats the failure while the bug is active.
    command: list[str]


def load_bugs() -> dict[str, Bug]:
    tables = tomllib.loads((SCRIPT_DIRECTORY / "bugs.toml").read_text())
    bugs = {}
    for name, table in tables.items():
        sources = [*table.get("includes", []), name]
        edits = [tuple(edit) for source in sources for edit in tables[source]["edits"]]
        if not table.get("is_fragment"):
            bugs[name] = Bug(
                name, table["summary"], edits, table.get("test"), table.get("search")
            )
    return bugs


def compute_edited_files(bugs: list[Bug]) -> dict[Path, str]:
    """Returns the new content of each file that `bugs` edit."""
    contents = {SWITCH_PATH: SWITCH_PATH.read_text() + SWITCH_SOURCE}
    for edit in dict.fromkeys(edit for bug in bugs for edit in bug.edits):
        file_name, text, replacement = edit
        names = [bug.name for bug in bugs if edit in bug.edits]
        path = WORKSPACE / "crates" / file_name
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", text)))
        parts = re.split(pattern, contents.get(path) or path.read_text())
        if len(parts) != 2:
            sys.exit(
                f"{names[0]}: {text!r} occurs {len(parts) - 1} times in {file_name}"
            )
        condition = f"dimora_types::is_planted(&{json.dumps(names)})"
        contents[path] = (
            Template(replacement).substitute(text=text, planted=condition).join(parts)
        )
    return contents


def check_test_names(bugs: list[Bug]) -> None:
    sources = "".join(path.read_text() for path in WORKSPACE.glob("crates/**/*.rs"))
    for bug in bugs:
        if bug.test is not None and f"fn {bug.test}()" not in sources:
            sys.exit(f"{bug.name}: there is no test {bug.test}")


def run_command(
    command: list[str], bug: Bug | None
) -> subprocess.CompletedProcess[str]:
    """Runs `command` with `bug` active."""
    environment = {**os.environ, SWITCH_VARIABLE: bug.name if bug else ""}
    return subprocess.run(
        command,
        cwd=BUILD_DIRECTORY,
        env=environment,
        capture_output=True,
        text=True,
        check=False,
    )


def copy_workspace(edited_files: dict[Path, str]) -> None:
    def copy_changed_file(source_name: str, target_name: str) -> None:
        source, target = Path(source_name), Path(target_name)
        content = edited_files.get(source, "").encode() or source.read_bytes()
        if not target.exists() or target.read_bytes() != content:
            target.write_bytes(content)

    shutil.copytree(
        WORKSPACE,
        BUILD_DIRECTORY,
        ignore=shutil.ignore_patterns("target", ".git"),
        copy_function=copy_changed_file,
        dirs_exist_ok=True,
    )


def build_workspace(job_count: int) -> Build:
    command = ["cargo", "test", "--no-run", "--message-format=json-render-diagnostics"]
    command += ["--package=dimora-sim", "--package=dimora-consensus"]
    command += ["--lib", "--test=sim", f"--jobs={job_count}", "--target-dir=target"]
    result = run_command(command, None)
    if result.returncode != 0:
        sys.exit(result.stderr)
    test_commands = {}
    for message in map(json.loads, result.stdout.splitlines()):
        if (executable := message.get("executable")) and message["profile"]["test"]:
            listing = run_command([executable, "--list"], None).stdout
            for path in re.findall(r"^(\S+): test$", listing, re.MULTILINE):
                test_commands[path.split("::")[-1]] = [executable, "--exact", path]
    return Build(str(BUILD_DIRECTORY / "target/debug/dimora-sim"), test_commands)


def find_failing_seed(
    simulator: str, bug: Bug, seed_count: int, job_count: int
) -> Failure | None:
    """Returns the lowest failing seed and the property that it violates."""
    command = [simulator, "run", f"--count={seed_count}"]
    result = run_command([*command, f"--jobs={job_count}", "--max-failures=1"], bug)
    failures = [
        (int(seed), name) for seed, name in FAILURE_PATTERN.findall(result.stdout)
    ]
    if result.returncode != 0 and not failures:
        sys.exit(f"the simulator exited with {result.returncode}: {result.stderr}")
    if not failures:
        return None
    seed, violation = min(failures)
    command = [simulator, "run", f"--first={seed}", "--count=1"]
    return Failure(f"seed {seed}: `{violation}`", command)


def find_failing_trial(
    simulator: str, bug: Bug, options: SearchOptions, job_count: int
) -> Failure | None:
    """Returns the first trial with the expected violation."""
    command = [simulator, "search", f"--nodes={options['node_count']}"]
    command += [f"--until={options['violation']}", f"--jobs={job_count}"]
    result = run_command([*command, f"--generations={MAX_GENERATION_COUNT}"], bug)
    if not result.stdout:
        sys.exit(f"the simulator exited with {result.returncode}: {result.stderr}")
    report = json.loads(result.stdout.splitlines()[0])
    if report["violation"] is None:
        return None
    trial_path = BUILD_DIRECTORY / f"{bug.name}.json"
    trial_path.write_text(json.dumps(report["trial"]))
    command = [simulator, "attack", f"--file={trial_path}", "--checks=invariants"]
    violation = report["violation"].split()[0]
    return Failure(f"trial {report['index']}: `{violation}`", command)


def find_failure(
    build: Build, bug: Bug, arguments: argparse.Namespace
) -> Failure | None:
    if bug.test is not None and not arguments.explore:
        command = build.test_commands[bug.test]
        has_failed = run_command(command, bug).returncode != 0
        return Failure(f"`{bug.test}`", command) if has_failed else None
    if bug.search is not None:
        return find_failing_trial(build.simulator, bug, bug.search, arguments.jobs)
    return find_failing_seed(build.simulator, bug, arguments.seeds, arguments.jobs)


def main() -> None:
    bugs = load_bugs()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to run (default: all)")
    parser.add_argument(
        "--explore",
        action="store_true",
        help="use seeds or the search also for a bug that has a directed test",
    )
    parser.add_argument(
        "--seeds", type=int, default=5000, help="the most seeds per bug"
    )
    parser.add_argument("--jobs", type=int, default=8, help="the number of threads")
    parser.add_argument(
        "--check",
        action="store_true",
        help="only check that the edits apply and the tests exist",
    )
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(bugs):
        parser.error(f"bugs.toml has no {sorted(unknown_names)}")
    edited_files = compute_edited_files(list(bugs.values()))
    check_test_names(list(bugs.values()))
    if arguments.check:
        return
    copy_workspace(edited_files)
    build = build_workspace(arguments.jobs)
    print("| bug | caught by |\n|---|---|")
    missed_names = []
    for name in arguments.names or bugs:
        failure = find_failure(build, bugs[name], arguments)
        if failure is None:
            missed_names.append(name)
        elif run_command(failure.command, None).returncode != 0:
            sys.exit(f"{failure.label} fails without the bug {name} too")
        label = failure.label if failure else "MISSED"
        print(f"| {bugs[name].summary} | {label} |", flush=True)
    if missed_names:
        sys.exit(f"missed: {', '.join(missed_names)}")


if __name__ == "__main__":
    main()
