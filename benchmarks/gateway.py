#!/usr/bin/env python3
"""Measures the gateway, statement pages and a large import on a fresh cluster.

cargo build --release -p dimora -p dimora-gateway --bins --examples
python3 benchmarks/gateway.py
"""

import argparse
import http.client
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

RELEASE_DIRECTORY = Path(__file__).resolve().parent.parent / "target" / "release"
DIMORA = str(RELEASE_DIRECTORY / "dimora")
LOAD_GENERATOR = str(RELEASE_DIRECTORY / "examples" / "gateway_load")
BANK_OPTIONS = ["--cluster", "cluster.toml", "--key", "banks/bank-1.key"]
TOKEN_FILE = "banks/bank-1.token"
PAGE_ENTRY_COUNT = 1000
PAGE_SAMPLE_COUNT = 100


def get_json(address: str, path: str) -> tuple[Any, float]:
    """Returns the response and its latency in milliseconds."""
    headers = {"Authorization": f"Bearer {Path(TOKEN_FILE).read_text().strip()}"}
    connection = http.client.HTTPConnection(address)
    start = time.perf_counter()
    connection.request("GET", path, headers=headers)
    response = connection.getresponse()
    body = response.read()
    latency_ms = (time.perf_counter() - start) * 1000
    connection.close()
    assert response.status == 200, body
    return json.loads(body), latency_ms


def get_account(address: str) -> Any:
    return get_json(address, "/v1/accounts")[0]["accounts"][0]


def measure_statement_pages(address: str) -> None:
    """A page costs one ordered read, as a balance does, and then the page itself."""
    entry_count = get_account(address)["entry_count"]
    read_ms, page_ms = [], []
    for _ in range(PAGE_SAMPLE_COUNT):
        read_ms.append(get_json(address, "/v1/accounts")[1])
        after = random.randint(0, entry_count - PAGE_ENTRY_COUNT)
        path = f"/v1/accounts/EUR/statement?after={after}&limit={PAGE_ENTRY_COUNT}"
        page, latency_ms = get_json(address, path)
        assert page["entries"][-1]["sequence"] == after + PAGE_ENTRY_COUNT
        page_ms.append(latency_ms)
    print(
        f"page of {entry_count} entries: p50 {statistics.median(page_ms):.1f} ms,"
        f" max {max(page_ms):.1f} ms; ordered read p50 {statistics.median(read_ms):.1f} ms"
    )


def measure_paging(address: str) -> None:
    """Compares the JSON pages of the whole account with one CSV export."""
    start = time.perf_counter()
    after, page_count = 0, 0
    while after is not None:
        path = f"/v1/accounts/EUR/statement?after={after}&limit={PAGE_ENTRY_COUNT}"
        after = get_json(address, path)[0]["next_after"]
        page_count += 1
    paging_end = time.perf_counter()
    export = [DIMORA, "account", "statement", "--format=csv", *BANK_OPTIONS]
    subprocess.run(export, stdout=subprocess.DEVNULL, check=True)
    export_s = time.perf_counter() - paging_end
    print(f"{page_count} pages: {paging_end - start:.1f} s; as CSV: {export_s:.1f} s")


def measure_import(address: str, row_count: int, kill_after_s: float | None) -> None:
    """Checks that the balance falls by exactly the file's total."""
    total = Decimal(0)
    with open("payments.csv", "w") as file:
        file.write("id,payee,amount,currency,reference\n")
        for index in range(row_count):
            amount = Decimal(random.randint(1, 20)) / 100
            total += amount
            payee = f"bank-{random.randint(2, 8)}"
            file.write(f"{row_count}-{index},{payee},{amount},EUR,{index:032}\n")
    balance = Decimal(get_account(address)["balance"])
    command = [DIMORA, "transfer", "import", "payments.csv", *BANK_OPTIONS]
    if kill_after_s is not None:
        with subprocess.Popen(command) as process:
            time.sleep(kill_after_s)
            process.kill()
    start = time.perf_counter()
    with subprocess.Popen(command) as process:
        _, status, usage = os.wait4(process.pid, 0)
    elapsed_s = time.perf_counter() - start
    print(f"import: {elapsed_s:.1f} s, peak memory {usage.ru_maxrss // 1024} MiB")
    assert status == 0
    assert Decimal(get_account(address)["balance"]) == balance - total


def measure_load(address: str, pid: int, rate: int, duration_s: int) -> None:
    def read_cpu_s() -> float:
        user, system = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    options = [f"--transfers-per-s={rate}", f"--duration-s={duration_s}"]
    options += [f"--address={address}", f"--token-file={TOKEN_FILE}"]
    start, start_cpu_s = time.perf_counter(), read_cpu_s()
    subprocess.run([LOAD_GENERATOR, *options], check=True)
    cores = (read_cpu_s() - start_cpu_s) / (time.perf_counter() - start)
    print(f"gateway CPU: {cores:.2f} cores")


def run_measurements(arguments: argparse.Namespace) -> None:
    command = [DIMORA, "gateway", "--json", "--listen=127.0.0.1:0", *BANK_OPTIONS]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as gateway:
        try:
            assert gateway.stdout is not None
            url = json.loads(gateway.stdout.readline())["url"]
            address = url.removeprefix("http://")
            measure_import(address, 2 * PAGE_ENTRY_COUNT, None)
            measure_statement_pages(address)
            for rate in arguments.rates:
                measure_load(address, gateway.pid, rate, arguments.duration_s)
            if arguments.rows > 0:
                measure_import(address, arguments.rows, arguments.kill_after_s)
                measure_statement_pages(address)
                measure_paging(address)
        finally:
            gateway.terminate()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rates", type=int, nargs="*", default=[20_000])
    parser.add_argument("--duration-s", type=int, default=20)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--kill-after-s", type=float, help="of a first import")
    parser.add_argument("--nodes", default="13")
    parser.add_argument("--base-port", default="12400")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        start = [DIMORA, "local", "start", "--dir=.", f"--nodes={arguments.nodes}"]
        try:
            subprocess.check_output([*start, f"--base-port={arguments.base_port}"])
            run_measurements(arguments)
        finally:
            subprocess.check_output([DIMORA, "local", "stop", "--dir=."])


if __name__ == "__main__":
    main()
