#!/usr/bin/env python3
"""Plants each bug of bugs.toml in a copy of the workspace, and runs seeds, the search, an attack or a test until it shows.

Prints one Markdown table row per bug. A bug counts as caught only if the failing seed or trial passes
on the unmodified code. Exits with 1 if a bug is missed.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import TypedDict

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
WORKSPACE = SCRIPT_DIRECTORY.parents[2]
FAILURE_PATTERN = re.compile(r"^seed (\d+): (\w+) is violated", re.MULTILINE)
MAX_GENERATION_COUNT = 100


class SearchOptions(TypedDict):
    node_count: int
    violation: str


@dataclass(frozen=True)
class Bug:
    name: str
    summary: str
    edits: list[list[str]]
    search: SearchOptions | None
    attack: str | None
    test: str | None


@dataclass(frozen=True)
class Failure:
    label: str
    violation: str
    # The simulator's arguments that repeat the failure.
    arguments: list[str]


def load_bugs() -> list[Bug]:
    tables = tomllib.loads((SCRIPT_DIRECTORY / "bugs.toml").read_text())
    bugs = []
    for name, table in tables.items():
        sources = [*table.get("includes", []), name]
        edits = [edit for source in sources for edit in tables[source]["edits"]]
        if not table.get("is_fragment"):
            search, attack, test = map(table.get, ["search", "attack", "test"])
            bugs.append(Bug(name, table["summary"], edits, search, attack, test))
    return bugs


def compute_edited_files(bug: Bug, workspace: Path) -> dict[Path, str]:
    """Returns the new content of each file that `bug` edits."""
    contents: dict[Path, str] = {}
    for file_name, text, replacement in bug.edits:
        path = workspace / "crates" / file_name
        content = contents.get(path) or path.read_text()
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", text)))
        parts = re.split(pattern, content)
        if len(parts) != 2:
            sys.exit(
                f"{bug.name}: {text!r} occurs {len(parts) - 1} times in {file_name}"
            )
        contents[path] = replacement.join(parts)
    return contents


def build_simulator(workspace: Path, job_count: int, has_tests: bool = False) -> Path:
    """Returns the simulator's executable, or that of its scripted tests."""
    command = ["cargo", "build", "--quiet", "--profile=simulation"]
    command += ["--package=dimora-sim", "--message-format=json-render-diagnostics"]
    command += [f"--jobs={job_count}", f"--target-dir={workspace / 'target'}"]
    command += ["--test=sim"] if has_tests else []
    result = subprocess.run(
        command, cwd=workspace, capture_output=True, text=True, check=False
    )
    if result.returncode != 0:
        sys.exit(result.stderr)
    target_name = "sim" if has_tests else "dimora-sim"
    messages = map(json.loads, result.stdout.splitlines())
    artifacts = (message for message in messages if message.get("executable"))
    return next(
        Path(artifact["executable"])
        for artifact in artifacts
        if artifact["target"]["name"] == target_name
    )


def find_failing_seed(binary: Path, seeds: range, job_count: int) -> Failure | None:
    """Returns the lowest failing seed and the property that it violates."""
    command = [str(binary), "run", f"--first={seeds.start}", f"--count={len(seeds)}"]
    command += [f"--jobs={job_count}", "--max-failures=1"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    failures = [
        (int(seed), name) for seed, name in FAILURE_PATTERN.findall(result.stdout)
    ]
    if result.returncode != 0 and not failures:
        sys.exit(f"the simulator exited with {result.returncode}: {result.stderr}")
    if not failures:
        return None
    seed, violation = min(failures)
    return Failure(f"seed {seed}", violation, ["run", f"--first={seed}", "--count=1"])


def find_failing_trial(
    binary: Path, options: SearchOptions, trial_path: Path, job_count: int
) -> Failure | None:
    """Returns the first trial with the expected violation, and writes it to `trial_path`."""
    command = [str(binary), "search", f"--nodes={options['node_count']}"]
    command += [f"--until={options['violation']}", f"--jobs={job_count}"]
    command += [f"--generations={MAX_GENERATION_COUNT}"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if not result.stdout:
        sys.exit(f"the simulator exited with {result.returncode}: {result.stderr}")
    report = json.loads(result.stdout.splitlines()[0])
    if report["violation"] is None:
        return None
    trial_path.write_text(json.dumps(report["trial"]))
    print(json.dumps(report), file=sys.stderr)
    arguments = ["attack", f"--file={trial_path}", "--checks=invariants"]
    violation = report["violation"].split()[0]
    return Failure(f"trial {report['index']}", violation, arguments)


def run_attack(binary: Path, attack: str) -> Failure | None:
    """Returns the invariant that the named attack violates at 4 nodes, if any."""
    arguments = ["attack", attack, "--nodes=4", "--checks=invariants"]
    result = subprocess.run(
        [str(binary), *arguments], capture_output=True, text=True, check=False
    )
    match = re.search(r"(\w+) is violated", result.stdout + result.stderr)
    if result.returncode != 0 and match is None:
        sys.exit(f"the simulator exited with {result.returncode}: {result.stderr}")
    return Failure(f"attack `{attack}`", match[1], arguments) if match else None


def run_test(binary: Path, test: str) -> Failure | None:
    arguments = ["--exact", test]
    result = subprocess.run([str(binary), *arguments], capture_output=True, check=False)
    return Failure(f"`{test}`", "test", arguments) if result.returncode != 0 else None


def run_bugs(bugs: list[Bug], workspace: Path, seed_count: int, job_count: int) -> bool:
    """Returns True if every bug is caught."""
    unmodified = workspace / "unmodified-simulator"
    shutil.copy(build_simulator(workspace, job_count), unmodified)
    print("| bug | first failure | violation |\n|---|---|---|")
    caught_count = 0
    for bug in bugs:
        contents = compute_edited_files(bug, workspace)
        originals = {path: path.read_text() for path in contents}
        for path, content in contents.items():
            path.write_text(content)
        binary = build_simulator(workspace, job_count, bug.test is not None)
        for path, content in originals.items():
            path.write_text(content)
        control = unmodified
        if bug.test is not None:
            failure = run_test(binary, bug.test)
            control = build_simulator(workspace, job_count, has_tests=True)
        elif bug.attack is not None:
            failure = run_attack(binary, bug.attack)
        elif bug.search is None:
            failure = find_failing_seed(binary, range(seed_count), job_count)
        else:
            trial_path = workspace / "trial.json"
            failure = find_failing_trial(binary, bug.search, trial_path, job_count)
        if failure is None:
            print(f"| {bug.summary} | MISSED | |", flush=True)
            continue
        command = [str(control), *failure.arguments]
        if subprocess.run(command, capture_output=True, check=False).returncode != 0:
            sys.exit(f"{failure.label} fails on the unmodified code too")
        print(
            f"| {bug.summary} | {failure.label} | `{failure.violation}` |", flush=True
        )
        caught_count += 1
    return caught_count == len(bugs)


def main() -> None:
    bugs = {bug.name: bug for bug in load_bugs()}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant (default: all)")
    parser.add_argument(
        "--seeds", type=int, default=5000, help="the most seeds per bug"
    )
    parser.add_argument("--jobs", type=int, default=8, help="the number of threads")
    parser.add_argument(
        "--check", action="store_true", help="only check that the edits apply"
    )
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(bugs):
        parser.error(f"bugs.toml has no {sorted(unknown_names)}")
    selected = [bugs[name] for name in arguments.names or bugs]
    for bug in selected:
        compute_edited_files(bug, WORKSPACE)
    if arguments.check:
        return
    with tempfile.TemporaryDirectory(prefix="dimora-planted-") as directory:
        workspace = Path(directory) / "workspace"
        shutil.copytree(
            WORKSPACE, workspace, ignore=shutil.ignore_patterns("target", ".git")
        )
        sys.exit(
            0 if run_bugs(selected, workspace, arguments.seeds, arguments.jobs) else 1
        )


if __name__ == "__main__":
    main()
