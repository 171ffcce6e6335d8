"""One bank's `dimora gateway` process, and a pool of HTTP connections to it."""

import asyncio
import json
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from .history import Json
from .product import Product

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]
CONNECTION_ERRORS = (OSError, asyncio.IncompleteReadError)


class Event(NamedTuple):
    """A server-sent event."""

    name: str
    cursor: str
    data: str


class Gateway:
    def __init__(self, product: Product, bank: str) -> None:
        self.product = product
        self.bank = bank
        self.process: subprocess.Popen[bytes] | None = None
        self.port = 0
        self.token = ""
        self.idle_connections: list[Connection] = []

    async def start(self) -> None:
        with (self.product.directory / f"audit-{self.bank}.log").open("a") as log:
            self.process = self.product.spawn_command(
                *("gateway", "--key", self.product.get_key_path(self.bank)),
                *("--listen", "127.0.0.1:0", "--threads", 1),
                stdout=subprocess.PIPE,
                stderr=log,
            )
        assert self.process.stdout
        banner = json.loads(await asyncio.to_thread(self.process.stdout.readline))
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

    async def send_bytes(self, path: str, payload: bytes) -> tuple[int, bytes]:
        """Returns the HTTP status, or 0 if the connection fails, and the response's body."""
        method = "POST" if payload else "GET"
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
            body = await reader.readexactly(length)
        except CONNECTION_ERRORS:
            if writer:
                writer.close()
            return 0, b""
        self.idle_connections.append((reader, writer))
        return int(head.split()[1]), body

    async def send_request(self, path: str, body: Json | None = None) -> Json:
        """Returns the response's body with an `http_status`, or an `error` if there is none."""
        payload = b"" if body is None else json.dumps(body).encode()
        http_status, response = await self.send_bytes(path, payload)
        fields: Json = json.loads(response) if response else {"error": "disconnected"}
        return fields | {"http_status": http_status}

    async def stream_events(self, path: str) -> AsyncIterator[Event]:
        """Yields a feed's complete events. An HTTP error is yielded as a `failure`."""
        reader, writer = await self.open_connection()
        try:
            # HTTP/1.0 avoids the chunked encoding.
            writer.write(self.encode_request(f"GET {path} HTTP/1.0"))
            if (await reader.readuntil(b"\r\n\r\n")).split()[1] != b"200":
                yield Event("failure", "", (await reader.read()).decode())
            while not reader.at_eof():
                lines = (await reader.readuntil(b"\n\n")).decode().splitlines()
                fields = dict(line.partition(": ")[::2] for line in lines)
                yield Event(*(fields.get(it, "") for it in ("event", "id", "data")))
        finally:
            writer.close()
