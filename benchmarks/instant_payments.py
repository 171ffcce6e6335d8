#!/usr/bin/env python3
"""Measures instant payments between two gateways on the reference network.

The testbed runs the 13 nodes and the other banks' load. Each gateway reaches the nodes
through a relay that adds the delay from its region.

cargo build --release -p dimora -p dimora-gateway -p dimora-testbed --bins --examples
python3 benchmarks/instant_payments.py
"""

import argparse
import asyncio
import contextlib
import functools
import json
import tempfile
import time
import tomllib
from pathlib import Path

RELEASE_DIRECTORY = Path(__file__).resolve().parent.parent / "target" / "release"
NODES_PER_REGION = [4, 3, 3, 3]
RTT_MS = [[2, 40, 60, 80], [40, 2, 50, 70], [60, 50, 2, 40], [80, 70, 40, 2]]
BANK_RTT_MS = 6
# The payer and the payee are in the two regions that are furthest apart.
BANK_REGIONS = {1: 0, 2: 3}
START_UP_S = 15


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        while True:
            due_time, chunk = await chunks.get()
            await asyncio.sleep(due_time - time.monotonic())
            if not chunk:
                return writer.close()
            writer.write(chunk)

    writing = asyncio.create_task(write_chunks())
    with contextlib.suppress(ConnectionError):
        while chunk := await reader.read(1 << 16):
            chunks.put_nowait((time.monotonic() + delay_s, chunk))
    chunks.put_nowait((0, b""))
    await writing


async def relay_connection(
    address: str,
    delay_s: float,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    host, port = address.rsplit(":", 1)
    node_reader, node_writer = await asyncio.open_connection(host, int(port))
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.gather(
            forward_bytes(reader, node_writer, delay_s),
            forward_bytes(node_reader, writer, delay_s),
        )


async def start_relays(cluster_text: str, bank_region: int) -> str:
    """Returns the cluster file with the address of a relay for each node."""
    regions = [it for it, count in enumerate(NODES_PER_REGION) for _ in range(count)]
    for node, region in zip(tomllib.loads(cluster_text)["node"], regions, strict=True):
        rtt_ms = BANK_RTT_MS + RTT_MS[bank_region][region]
        handler = functools.partial(relay_connection, node["address"], rtt_ms / 2000)
        server = await asyncio.start_server(handler, "127.0.0.1", 0)
        relay_address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
        cluster_text = cluster_text.replace(
            f'"{node["address"]}"', f'"{relay_address}"'
        )
    return cluster_text


def stop_process(process: asyncio.subprocess.Process) -> None:
    if process.returncode is None:
        process.terminate()


async def measure(directory: Path, arguments: argparse.Namespace) -> None:
    async with contextlib.AsyncExitStack() as processes:

        async def start_program(name: str, *options: str) -> asyncio.subprocess.Process:
            process = await asyncio.create_subprocess_exec(
                RELEASE_DIRECTORY / name,
                *options,
                cwd=directory,
                stdout=asyncio.subprocess.PIPE,
            )
            processes.push_async_callback(process.wait)
            processes.callback(stop_process, process)
            return process

        (directory / "scenario.toml").write_text(
            f"[network]\nnodes_per_region = {NODES_PER_REGION}\nrtt_ms = {RTT_MS}\n"
            f"jitter_ms = 2\nbank_rtt_ms = {BANK_RTT_MS}\nnode_mbit_s = 1000\n"
            f"[banks]\ncount = {arguments.banks}\n"
            f"[[phase]]\nduration_s = 600\ntransfers_per_s = {arguments.transfers_per_s}\n"
        )
        await start_program(
            "dimora-testbed", "run", "scenario.toml", "--quiet", "--dir=run"
        )
        await asyncio.sleep(START_UP_S)
        cluster_text = (directory / "run" / "cluster.toml").read_text()
        addresses = []
        for bank, region in BANK_REGIONS.items():
            cluster_path = directory / f"cluster-{bank}.toml"
            cluster_path.write_text(await start_relays(cluster_text, region))
            access = [f"--cluster={cluster_path}", f"--key=run/banks/bank-{bank}.key"]
            options = ["--json", "--listen=127.0.0.1:0", f"--region=region-{region}"]
            gateway = await start_program("dimora", "gateway", *options, *access)
            assert gateway.stdout is not None
            url = json.loads(await gateway.stdout.readline())["url"]
            addresses.append(url.removeprefix("http://"))
        # A plain pacs.008 takes one block, which shows how fast the cluster is.
        for payment_format in ["pacs008", "instant"]:
            load = await start_program(
                "examples/message_load",
                f"--address={addresses[0]}",
                f"--payee-address={addresses[1]}",
                "--token-directory=run/banks",
                f"--format={payment_format}",
                f"--caller-count={arguments.callers}",
                f"--duration-s={arguments.duration_s}",
            )
            output, _ = await load.communicate()
            assert load.returncode == 0
            print(f"{payment_format}: {output.decode()}", end="", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--callers", type=int, default=64)
    parser.add_argument("--duration-s", type=int, default=15)
    parser.add_argument("--banks", type=int, default=100)
    parser.add_argument(
        "--transfers-per-s", type=int, default=500, help="of the other banks"
    )
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure(Path(directory), parser.parse_args()))


if __name__ == "__main__":
    main()
