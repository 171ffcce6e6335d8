"""Runs the `dimora` binary: single commands, and one gateway process per bank."""

import asyncio
import json
import re
import shutil
import subprocess
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .history import Json

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)


@dataclass
class Product:
    binary: Path
    directory: Path

    def build_arguments(self, *arguments: object) -> list[str]:
        cluster_path = self.directory / "cluster.toml"
        has_cluster_option = arguments[0] not in ("local", "node")
        options = ["--cluster", cluster_path] if has_cluster_option else []
        return [str(part) for part in (self.binary, *arguments, "--json", *options)]

    def get_key_path(self, bank: str) -> Path:
        return self.directory / "banks" / f"{bank}.key"

    async def run_command(self, *arguments: object) -> tuple[int, Any]:
        """Returns the exit code, and the JSON result or else the standard error."""
        result = await asyncio.to_thread(
            subprocess.run,
            self.build_arguments(*arguments),
            capture_output=True,
            text=True,
        )
        output = json.loads(result.stdout) if result.stdout else result.stderr
        return result.returncode, output

    async def run_checked(self, *arguments: object) -> Any:
        exit_code, output = await self.run_command(*arguments)
        if exit_code != 0:
            raise RuntimeError(f"dimora {arguments} exited with {exit_code}: {output}")
        return output

    async def execute_command(self, *action: object) -> None:
        """Creates the next administration command, has all operators sign it, and submits it."""
        keys = sorted(self.directory.glob("operators/*.key"))
        answer = await self.run_checked("admin", "sequence", "--key", keys[0])
        path = self.directory / f"command-{answer['sequence']}.json"
        create = ["admin", "create", "--sequence", answer["sequence"], "--output", path]
        cluster = ["--cluster", self.directory / "cluster.toml"]
        arguments = [str(part) for part in (self.binary, *create, *cluster, *action)]
        await asyncio.to_thread(
            subprocess.run, arguments, capture_output=True, check=True
        )
        for key in keys:
            await self.run_checked("admin", "sign", path, "--key", key)
        await self.run_checked("admin", "submit", path, "--key", keys[0])

    async def create_cluster(self, id_window_s: int, *options: object) -> None:
        """Leaves a stopped cluster without data. `local start` has no option for the id window."""
        await self.run_checked("local", "start", "--dir", self.directory, *options)
        await self.run_checked("local", "stop", "--dir", self.directory)
        for data_directory in self.directory.glob("node-*/data"):
            shutil.rmtree(data_directory)
        path = self.directory / "cluster.toml"
        setting = f"id_window_s = {id_window_s}"
        path.write_text(re.sub(r"id_window_s = \d+", setting, path.read_text()))


class Gateway:
    """One bank's `dimora gateway` process and a pool of HTTP connections to it."""

    def __init__(self, product: Product, bank: str) -> None:
        self.product = product
        self.bank = bank
        self.process: subprocess.Popen[bytes] | None = None
        self.port = 0
        self.token = ""
        self.idle_connections: list[Connection] = []

    def start(self) -> None:
        arguments = self.product.build_arguments(
            *("gateway", "--key", self.product.get_key_path(self.bank)),
            *("--listen", "127.0.0.1:0", "--threads", 1),
        )
        with (self.product.directory / f"audit-{self.bank}.log").open("a") as log:
            self.process = subprocess.Popen(
                arguments, stdout=subprocess.PIPE, stderr=log
            )
        assert self.process.stdout
        banner = json.loads(self.process.stdout.readline())
        self.token = Path(banner["token_file"]).read_text().strip()
        self.port = int(banner["url"].rsplit(":", 1)[1])

    def kill(self) -> None:
        self.port = 0
        while self.idle_connections:
            self.idle_connections.pop()[1].close()
        if self.process:
            self.process.kill()
            self.process.wait()

    async def open_connection(self) -> Connection:
        if not self.port:
            raise ConnectionError(f"the gateway of {self.bank} is stopped")
        return await asyncio.open_connection("127.0.0.1", self.port)

    def encode_request(self, request_line: str, body: bytes = b"") -> bytes:
        return (
            f"{request_line}\r\nHost: localhost\r\nAuthorization: Bearer {self.token}\r\n"
            f"Content-Length: {len(body)}\r\n\r\n"
        ).encode() + body

    async def send_request(self, path: str, body: Json | None = None) -> Json:
        """Returns the response's body, or only an `error` field if the connection fails."""
        method = "GET" if body is None else "POST"
        payload = b"" if body is None else json.dumps(body).encode()
        writer = None
        # The gateway closes a connection that has been idle for 75 s.
        while self.idle_connections and self.idle_connections[-1][0].at_eof():
            self.idle_connections.pop()[1].close()
        try:
            reader, writer = (
                self.idle_connections.pop()
                if self.idle_connections
                else await self.open_connection()
            )
            writer.write(self.encode_request(f"{method} {path} HTTP/1.1", payload))
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            length = int(head.split(b"content-length:")[1].split(b"\r")[0])
            response: Json = json.loads(await reader.readexactly(length))
        except CONNECTION_ERRORS:
            if writer:
                writer.close()
            return {"error": "disconnected"}
        self.idle_connections.append((reader, writer))
        return response

    async def stream_credits(self, after: int) -> AsyncIterator[int]:
        """Yields the sequence number of each entry in the feed, until the stream ends."""
        reader, writer = await self.open_connection()
        try:
            # HTTP/1.0 avoids the chunked encoding.
            request_line = f"GET /v1/credits?cursor=EUR:{after} HTTP/1.0"
            writer.write(self.encode_request(request_line))
            async for line in reader:
                if line.startswith(b'data: {"sequence"') and line.endswith(b"\n"):
                    yield json.loads(line[6:])["sequence"]
        finally:
            writer.close()
