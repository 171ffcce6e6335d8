"""Follows `ledger watch` under an auditor's key. It is killed and resumed every few seconds."""

import asyncio
import json
import random
import subprocess
import time

from .history import History, parse_outcome
from .product import RETRY_DELAY_S, UNKNOWN_EXIT_CODE, Product

ROLLED_BACK_EXIT_CODE = 2
MAX_SESSION_S = 30


class Regulator:
    def __init__(self, product: Product, history: History, seed: int) -> None:
        self.product = product
        self.history = history
        self.random = random.Random(seed)
        self.key_path = product.directory / "auditor.key"
        self.output_path = product.directory / "outcomes.jsonl"
        self.output_path.write_bytes(b"")

    def truncate_output(self, removed_byte_count: int) -> str | None:
        """Removes the last bytes and any partial line. Returns the last line's cursor."""
        with self.output_path.open("rb+") as file:
            end = max(0, self.output_path.stat().st_size - removed_byte_count)
            start = file.seek(max(0, end - 16384))
            *lines, partial_line = file.read(end - start).split(b"\n")
            file.truncate(end - len(partial_line))
        return json.loads(lines[-1])["cursor"] if lines else None

    async def run_session(self, duration_s: float, *options: object) -> bool:
        """Returns whether the command has succeeded within `duration_s`."""
        cursor = self.truncate_output(0)
        with self.output_path.open("ab") as output:
            process = self.product.spawn_command(
                *("ledger", "watch", "--key", self.key_path, *options),
                *(("--cursor", cursor) if cursor else ()),
                stdout=output,
                stderr=subprocess.PIPE,
            )
        try:
            deadline_s = time.monotonic() + duration_s
            while process.poll() is None and time.monotonic() < deadline_s:
                await asyncio.sleep(0.1)
        finally:
            process.kill()
            error_output = process.communicate()[1].decode()
        if (
            process.returncode == ROLLED_BACK_EXIT_CODE
            and "rolled back" in error_output
        ):
            self.history.cursor_refusal_times.append(time.monotonic())
            self.truncate_output(1 << 20)
        elif process.returncode > 0 and process.returncode != UNKNOWN_EXIT_CODE:
            raise RuntimeError(
                f"ledger watch exited with {process.returncode}: {error_output}"
            )
        await asyncio.sleep(RETRY_DELAY_S)
        return process.returncode == 0

    async def follow_ledger(self) -> None:
        while True:
            await self.run_session(self.random.uniform(1, MAX_SESSION_S))

    async def read_through(self, height: int) -> None:
        """Completes the stream up to block `height`, and adds it to the history."""
        while not await self.run_session(MAX_SESSION_S, "--to-height", height):
            pass
        with self.output_path.open() as file:
            rows = map(json.loads, file)
            self.history.outcomes = [parse_outcome(row, row["kind"]) for row in rows]
