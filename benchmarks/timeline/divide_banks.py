"""Divides a scenario's banks among machines, each bank at its rate in the whole scenario.

Writes banks-N.toml for each machine, and prints the arguments of `dimora-testbed run --attach`.
The largest bank has machine 0, with the smallest as its payee, and the others go round the other
machines by rank. The files have neither the scenario's events nor its expectations.
"""

import argparse
import json
import tomllib
from pathlib import Path
from typing import Any

DEFAULT_BANK_COUNT = 2400
DEFAULT_ZIPF = 1.2


def list_ranks(machine: int, machine_count: int, bank_count: int) -> list[int]:
    if machine == 0:
        return [1, bank_count]
    return list(range(machine + 1, bank_count, machine_count - 1))


def scale_rate(rate: float | list[float], factor: float) -> float | list[float]:
    return [it * factor for it in rate] if isinstance(rate, list) else rate * factor


def format_table(header: str, table: dict[str, Any]) -> str:
    """The values are numbers, strings, booleans and lists of those, which TOML writes as JSON does."""
    return "\n".join(
        [header, *(f"{k} = {json.dumps(v)}" for k, v in table.items()), ""]
    )


def format_scenario(scenario: dict[str, Any], machine: int, ranks: list[int]) -> str:
    banks = scenario.get("banks", {})
    weights = [
        rank ** -banks.get("payer_zipf", DEFAULT_ZIPF)
        for rank in range(1, banks.get("count", DEFAULT_BANK_COUNT) + 1)
    ]
    total_weight = sum(weights)
    shares = [weights[rank - 1] / total_weight for rank in ranks]
    settings = {key: scenario[key] for key in ["drain_s"] if key in scenario}
    tables = [
        format_table("", settings | {"seed": scenario.get("seed", 0) + machine}),
        format_table("[cluster]", scenario.get("cluster", {})),
        format_table("[network]", scenario["network"]),
        format_table("[banks]", banks | {"count": len(ranks)}),
    ]
    start_s = 0
    for phase in scenario["phase"]:
        end_s = start_s + phase["duration_s"]
        reads_per_s = scale_rate(phase.get("reads_per_s", 0), sum(shares))
        own_phase = phase | {"transfers_per_s": 0, "reads_per_s": reads_per_s}
        tables.append(format_table("[[phase]]", own_phase))
        for payer, share in enumerate(shares, start=1):
            event = {
                "at_s": start_s,
                "until_s": end_s,
                "kind": "traffic",
                "payers": payer,
                "transfers_per_s": scale_rate(phase["transfers_per_s"], share),
            }
            tables.append(format_table("[[event]]", event))
        start_s = end_s
    return "\n".join(tables)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--machine-count", type=int, default=8)
    arguments = parser.parse_args()
    scenario = tomllib.loads(arguments.scenario.read_text())
    machine_count = arguments.machine_count
    bank_count = scenario.get("banks", {}).get("count", DEFAULT_BANK_COUNT)
    if not 2 <= machine_count <= bank_count // 2:
        parser.error(
            f"--machine-count is {machine_count}, expected 2 to {bank_count // 2}"
        )
    region_count = len(scenario["network"]["nodes_per_region"])
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    first_bank = 1
    for machine in range(machine_count):
        ranks = list_ranks(machine, machine_count, bank_count)
        path = arguments.output_directory / f"banks-{machine}.toml"
        path.write_text(format_scenario(scenario, machine, ranks))
        region = machine * region_count // machine_count
        print(f"{path} --region {region} --first-bank {first_bank}")
        first_bank += len(ranks)


if __name__ == "__main__":
    main()
