#!/usr/bin/env python3
"""Counts the ids that a cluster pays twice after LibreOffice Calc has rewritten them.

It generates ids that resemble numbers and dates, has Calc open and save them in several locales,
and imports each changed id after its original. It needs `soffice`.

cargo build --release -p dimora
python3 benchmarks/id_rewrites.py
"""

import argparse
import csv
import random
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

DIMORA = Path(__file__).resolve().parent.parent / "target" / "release" / "dimora"
# Windows language ids: en-US, en-GB, de, fr, es, it, pl, nl, ru, ja, en-ZA and sv.
LOCALE_IDS = [1033, 2057, 1031, 1036, 3082, 1040, 1045, 1043, 1049, 1041, 7177, 1053]
WORDS = (
    "JAN FEB MAR MAY JUN AUG SEP OCT DEC MÄR MAI OKT DEZ janv févr mars août ENE AGO GEN OTT "
    "STY PAŹ MEI Januar Oktober March September janvier octubre январь окт INV REF"
)
DECORATIONS = "({})|{}-|{}.|.{}|,{}|{}%|${}|{} €|R{}|EUR {}|kr {}|#{}|+{}|-{}"
YEARS = ["2026", "2027", "26", "27", "2031", "1999"]
BANK_COUNT = 60


def generate_id(generator: random.Random) -> str:
    choose, draw = generator.choice, generator.randint

    def draw_number(limit: int) -> str:
        return str(draw(1, limit)).zfill(draw(1, 2))

    def draw_digits(min_count: int, max_count: int) -> str:
        return "".join(generator.choices("0123456789", k=draw(min_count, max_count)))

    day, month, year = draw_number(28), draw_number(12), choose(YEARS)
    word, separator = choose(WORDS.split()), choose("-/. ")
    orders = [(year, month, day), (day, month, year), (month, day, year)]
    date = choose("-/.").join(choose(orders))
    seconds = f":{draw(0, 59):02}"
    suffix = choose(["", ":00", seconds, f"{seconds}.{draw_digits(3, 3)}", " PM"])
    time = f"{draw_number(23)}:{draw(0, 59):02}{suffix}"
    builders: list[Callable[[], str]] = [
        lambda: "0" * draw(0, 6) + draw_digits(1, 9),
        lambda: draw_digits(13, 24),
        lambda: draw_digits(1, 5) + choose(".,") + draw_digits(1, 4) + "0" * draw(0, 2),
        lambda: draw_digits(1, 3) + choose(["e", "E", "e-"]) + draw_number(14),
        lambda: separator.join(generator.sample([day, month, year], 2)),
        lambda: separator.join([word, *generator.sample([day, year], draw(1, 2))]),
        lambda: separator.join(
            choose([(day, word), (day, word, year), (year, word, day)])
        ),
        lambda: choose([date, date, time, date + choose(" T") + time]),
        lambda: choose("-:").join(draw_digits(1, 4) for _ in range(draw(2, 3))),
        lambda: choose(DECORATIONS.split("|")).format(draw_digits(1, 5)),
        lambda: f"{draw(1, 9)} {draw(1, 9)}/{draw(2, 16)}" if draw(0, 9) == 0 else date,
    ]
    return choose(builders)()


def list_rewrites(ids: list[str], directory: Path) -> list[tuple[str, str]]:
    """Returns each distinct pair of an id and what Calc has saved in its place."""
    source = directory / "ids.csv"
    source.write_text("".join(f"{text}\n" for text in ids))
    rewrites: set[tuple[str, str]] = set()
    for locale_id in LOCALE_IDS:
        for detects_dates in ("true", "false"):
            command = [
                "soffice",
                f"-env:UserInstallation={(directory / 'profile').as_uri()}",
                "--headless",
                f"--infilter=CSV:9,34,76,1,,{locale_id},false,{detects_dates}",
                *("--convert-to", "csv:Text - txt - csv (StarCalc):9,34,76"),
                *("--outdir", str(directory / "saved"), str(source)),
            ]
            subprocess.run(command, check=True, capture_output=True)
            with (directory / "saved" / "ids.csv").open() as file:
                saved_ids = [row[0].strip() for row in csv.reader(file, delimiter="\t")]
            rewrites.update(zip(ids, saved_ids, strict=True))
    return sorted(pair for pair in rewrites if pair[0] != pair[1])


@dataclass(frozen=True)
class Case:
    original: str
    saved: str
    bank_number: int
    amount_cents: int


def assign_payers(rewrites: list[tuple[str, str]]) -> list[Case]:
    """Gives each case its own amount, and a payer that uses neither id in another case."""
    used_ids: dict[int, set[str]] = {
        number: set() for number in range(2, BANK_COUNT + 1)
    }
    cases = []
    for index, pair in enumerate(rewrites):
        number = next(key for key, ids in used_ids.items() if ids.isdisjoint(pair))
        used_ids[number].update(pair)
        cases.append(Case(*pair, number, index + 1))
    return cases


def run_case(case: Case, dimora: Path, directory: Path) -> str:
    def import_id(cell: str) -> int:
        path = directory / f"{case.amount_cents}.csv"
        amount = f"{case.amount_cents / 100:.2f}"
        path.write_text(f"payee\tid\tamount\tcurrency\nbank-1\t{cell}\t{amount}\tEUR\n")
        key = f"banks/bank-{case.bank_number}.key"
        command = [
            str(dimora),
            "transfer",
            "import",
            path.name,
            "--cluster",
            "cluster.toml",
            "--key",
            key,
        ]
        return subprocess.run(
            command, cwd=directory, capture_output=True, check=False
        ).returncode

    if (exit_code := import_id(f'"{case.original}"')) != 0:
        assert exit_code == 2, case
        return "the original is refused"
    return {0: "paid twice", 2: "the file is refused", 4: "conflict"}[
        import_id(case.saved)
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dimora", type=Path, default=DIMORA)
    parser.add_argument("--id-count", type=int, default=2000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", default="7100")
    arguments = parser.parse_args()
    dimora = arguments.dimora.resolve()
    generator = random.Random(arguments.seed)
    ids = sorted({generate_id(generator) for _ in range(arguments.id_count)})
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        cases = assign_payers(list_rewrites(ids, directory))
        directory /= "cluster"
        options = [
            "--nodes",
            "4",
            "--banks",
            str(BANK_COUNT),
            "--base-port",
            arguments.base_port,
        ]
        start = [dimora, "local", "start", "--dir", directory, *options]
        subprocess.run(start, check=True, capture_output=True)
        try:
            with ThreadPoolExecutor(8) as pool:
                results = list(
                    pool.map(lambda case: run_case(case, dimora, directory), cases)
                )
        finally:
            subprocess.run([dimora, "local", "stop", "--dir", directory], check=True)
    for case, result in zip(cases, results, strict=True):
        if result == "paid twice":
            print(f"paid twice: {case.original} and {case.saved}")
    print(f"{len(ids)} ids, {len(cases)} rewrites: {dict(Counter(results))}")


if __name__ == "__main__":
    main()
