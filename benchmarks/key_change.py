"""Measures what a node's key change and address change cost banks that take no step.

Usage: key_change.py DIMORA DIRECTORY [BASE_PORT]

It starts a 4-node cluster in DIRECTORY, which must not exist. Each of 6 banks pays 50 times per
second through its own gateway and its own copy of the cluster file.
"""

import json
import shutil
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

BANK_COUNT = 6
INTERVAL_S = 0.02
SETTLE_S = 4.0
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Sample:
    phase: str
    wait_s: float
    is_error: bool
    is_duplicate: bool


class Cluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program, self.directory = program, directory

    def run(self, arguments: str, check: bool = True) -> Any:
        command = [str(self.program), "--json", *arguments.split()]
        environment = {"DIMORA_CLUSTER": "cluster.toml"}
        result = subprocess.run(
            command,
            cwd=self.directory,
            env=environment,
            capture_output=True,
            check=check,
        )
        return json.loads(result.stdout or "null")

    def execute(self, action: str) -> Any:
        key = "--key operators/operator-{}.key"
        sequence = self.run(f"admin sequence {key.format(1)}")["sequence"]
        self.run(f"admin create --sequence {sequence} -o {sequence}.json {action}")
        for operator in (1, 2):
            self.run(f"admin sign {sequence}.json {key.format(operator)}")
        return self.run(f"admin submit {sequence}.json {key.format(1)}")

    def start_nodes(self) -> None:
        while self.run("status", check=False)["voting_node_count"] < 4:
            self.run("local start --dir .", check=False)

    def hand_over(self, node: int) -> None:
        self.run(f"node handover --config node-{node}/node.toml")

    def start_gateway(self, bank: int) -> "subprocess.Popen[bytes]":
        shutil.copy(
            self.directory / "cluster.toml", self.directory / f"bank-{bank}.toml"
        )
        access = f"--cluster bank-{bank}.toml --key banks/bank-{bank}.key"
        arguments = f"gateway --json --threads 1 --listen 127.0.0.1:0 {access}".split()
        return subprocess.Popen(
            [self.program, *arguments],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )


class Load:
    def __init__(self) -> None:
        self.phase, self.is_running = "warm-up", True
        self.samples: list[Sample] = []

    def pay(self, url: str, token: str, payee: int) -> None:
        body = {
            "id": str(uuid.uuid4()),
            "payee": f"bank-{payee}",
            "amount": "1",
            "currency": "EUR",
        }
        headers = {
            "Authorization": f"Bearer {token}",
            "Content-Type": "application/json",
        }
        request = urllib.request.Request(
            f"{url}/v1/transfers", json.dumps(body).encode(), headers
        )
        phase, start = self.phase, time.monotonic()
        try:
            answer = json.load(OPENER.open(request))
        except urllib.error.HTTPError:
            answer = {}
        is_error, is_duplicate = (
            answer.get("status") != "settled",
            answer.get("is_duplicate"),
        )
        self.samples.append(
            Sample(phase, time.monotonic() - start, is_error, bool(is_duplicate))
        )

    def run_bank(self, url: str, token: str, payee: int) -> None:
        with ThreadPoolExecutor(256) as pool:
            while self.is_running:
                pool.submit(self.pay, url, token, payee)
                time.sleep(INTERVAL_S)

    def begin_phase(self, phase: str) -> None:
        time.sleep(SETTLE_S)
        self.phase = phase

    def print_report(self) -> None:
        print(
            f"{'phase':16} {'count':>6} {'max_ms':>7} {'errors':>7} {'duplicates':>11}"
        )
        for phase in dict.fromkeys(sample.phase for sample in self.samples):
            samples = [sample for sample in self.samples if sample.phase == phase]
            max_ms = 1000 * max(sample.wait_s for sample in samples)
            error_count = sum(sample.is_error for sample in samples)
            duplicate_count = sum(sample.is_duplicate for sample in samples)
            print(
                f"{phase:16} {len(samples):6} {max_ms:7.0f} {error_count:7} {duplicate_count:11}"
            )


def change_nodes(cluster: Cluster, load: Load, spare_port: int) -> None:
    """Follows docs/administration.md, for the node that comes second in the succession."""
    load.begin_phase("steady")
    load.begin_phase("set-node-key")
    cluster.run("keygen --output new.key")
    cluster.hand_over(1)
    height = cluster.execute("set-node-key --node 1 --public-key new.key.pub")["height"]
    status = cluster.run("status")
    load.begin_phase("restart")
    (cluster.directory / "new.key").rename(cluster.directory / "node-1/node.key")
    cluster.start_nodes()
    load.begin_phase("handover")
    cluster.hand_over(status["master_primary"])
    load.begin_phase("revoke-node-key")
    cluster.execute(
        f"revoke-node-key --node 1 --last-height {height} --last-view {status['view']}"
    )
    load.begin_phase("set-node-address")
    cluster.hand_over(2)
    cluster.execute(f"set-node-address --node 2 --address 127.0.0.1:{spare_port}")
    load.begin_phase("move")
    subprocess.run(
        ["kill", (cluster.directory / "node-2/node.pid").read_text().strip()],
        check=True,
    )
    time.sleep(2)
    cluster.start_nodes()
    time.sleep(SETTLE_S)


def main() -> None:
    cluster = Cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
    base_port = int(sys.argv[3]) if len(sys.argv) > 3 else 7600
    cluster.directory.mkdir(parents=True)
    cluster.run(
        f"local start --dir . --nodes 4 --banks {BANK_COUNT} --base-port {base_port}"
    )
    load, threads = Load(), []
    gateways = [cluster.start_gateway(bank) for bank in range(1, BANK_COUNT + 1)]
    try:
        for bank, gateway in enumerate(gateways, 1):
            assert gateway.stdout is not None
            announcement = json.loads(gateway.stdout.readline())
            token = (cluster.directory / announcement["token_file"]).read_text().strip()
            arguments = (announcement["url"], token, bank % BANK_COUNT + 1)
            threads.append(threading.Thread(target=load.run_bank, args=arguments))
            threads[-1].start()
        change_nodes(cluster, load, base_port + 20)
    finally:
        load.is_running = False
        for thread in threads:
            thread.join()
        for gateway in gateways:
            gateway.terminate()
        cluster.run("local stop --dir .")
    load.print_report()


if __name__ == "__main__":
    main()
