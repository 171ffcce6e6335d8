"""One node's process: the production binary, or the testbed's node with its fault hooks.

The testbed's node is the production library behind a pipe. Its messages are the Borsh values of
`crates/dimora-testbed/src/node/protocol.rs`, each with a 4-byte length prefix.
"""

import asyncio
import json
import signal
import struct
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from .history import Json
from .network import get_host
from .product import Product, spawn_process

NODE_PORT, HTTP_PORT = 7400, 9640
SET_FAULTS, RESET_LINKS, CUT_POWER = b"\0", b"\1", b"\2"


def encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


@dataclass
class NodeFaults:
    sync_delay_ms: int = 0
    clock_offset_ms: int = 0
    behaviors: list[Json] = field(default_factory=list)
    """Each is a `BehaviorSpec` of the simulator."""
    colluders: list[int] = field(default_factory=list)

    def encode(self) -> bytes:
        parts = [
            struct.pack("<Q?q", self.sync_delay_ms * 1000, 0, self.clock_offset_ms)
        ]
        parts.append(struct.pack("<I", len(self.behaviors)))
        for index, behavior in enumerate(self.behaviors):
            parts += [struct.pack("<Q", index), encode_string(json.dumps(behavior))]
        parts += [struct.pack("<I", len(self.colluders)), bytes(self.colluders)]
        return b"".join(parts)


class Node:
    def __init__(self, index: int, owner: Product, prefix: tuple[str, ...]) -> None:
        """`prefix` runs a command in the node's network namespace."""
        self.index = index
        self.owner = owner
        self.prefix = prefix
        self.address = f"{get_host(index)}:{NODE_PORT}"
        self.http_address = f"{get_host(index)}:{HTTP_PORT}"
        self.key_path = owner.directory / "node.key"
        self.config_path = owner.directory / "node.toml"
        self.log_path = owner.directory / "node.log"
        self.data_directory = owner.directory / "data"
        self.process: subprocess.Popen[bytes] | None = None
        self.faults = NodeFaults()

    async def initialize(self, *options: object) -> None:
        await self.owner.run_checked(
            *("node", "init", "--key", self.key_path, "--dir", self.owner.directory),
            *("--http", self.http_address, *options),
        )
        self.initial_config = self.config_path.read_text()

    def set_config(self, settings: str) -> None:
        """Replaces the optional settings. They take effect at the next start."""
        self.config_path.write_text(f"{self.initial_config}\n{settings}\n")

    def start(self, testbed_binary: Path | None, seed: int) -> None:
        """Runs the testbed's node if `testbed_binary` is given, and else the production one."""
        production = (self.owner.binary, "node", "run", "--config", self.config_path)
        with self.log_path.open("a") as log:
            self.process = spawn_process(
                *self.prefix,
                *((testbed_binary, "node") if testbed_binary else production),
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )
        if testbed_binary:
            setup = encode_string(str(self.config_path)) + encode_string(self.address)
            # No core count; the node can lose power, and can be hostile.
            setup += struct.pack("<Q???", seed, False, True, True)
            self.send_message(setup + self.faults.encode())

    def send_message(self, message: bytes) -> None:
        assert self.process and self.process.stdin
        self.process.stdin.write(struct.pack("<I", len(message)) + message)
        self.process.stdin.flush()

    def set_faults(self, faults: NodeFaults) -> None:
        """The faults stay in force across restarts."""
        was_hostile, self.faults = bool(self.faults.behaviors), faults
        if self.process:
            self.send_message(SET_FAULTS + faults.encode())
            if was_hostile:
                self.send_message(RESET_LINKS)

    def cut_power(self, seed: int) -> None:
        self.send_message(CUT_POWER + struct.pack("<Q", seed))

    def send_signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    async def wait_for_exit(self) -> int | None:
        """Returns the exit code, or `None` if the node was not running."""
        process, self.process = self.process, None
        if not process:
            return None
        while process.poll() is None:
            await asyncio.sleep(0.005)
        return process.returncode
