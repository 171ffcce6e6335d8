"""Checks that the machines' files add up to the scenario."""

import tomllib
import unittest
from pathlib import Path

from .divide_banks import format_scenario, list_ranks

SCENARIO = Path(__file__).parent / "../../scenarios/performance/national-peak.toml"


class DivideBanksTest(unittest.TestCase):
    def test_each_bank_has_one_machine_and_its_zipf_rate(self) -> None:
        scenario = tomllib.loads(SCENARIO.read_text())
        rates = []
        for machine in range(8):
            ranks = list_ranks(machine, 8, 2400)
            part = tomllib.loads(format_scenario(scenario, machine, ranks))
            rates += [
                (ranks[event["payers"] - 1], event["transfers_per_s"])
                for event in part["event"]
                if event["at_s"] == 3
            ]
        rates.sort()
        self.assertEqual([rank for rank, _ in rates], list(range(1, 2401)))
        self.assertAlmostEqual(sum(rate for _, rate in rates), 250_000, places=3)
        self.assertAlmostEqual(rates[0][1] / 250_000, 0.22, places=2)
        self.assertAlmostEqual(rates[0][1] / rates[9][1], 10**1.2)
