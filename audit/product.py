"""Runs single commands of the `dimora` binary, as one party with its own cluster file."""

import asyncio
import json
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

UNKNOWN_EXIT_CODE = 3
RETRY_DELAY_S = 0.5


def spawn_process(*arguments: object, **options: Any) -> subprocess.Popen[bytes]:
    """The kernel kills the process when the calling thread ends."""
    prefix = ["setpriv", "--pdeathsig", "KILL"]
    return subprocess.Popen([*prefix, *map(str, arguments)], **options)


@dataclass
class Product:
    binary: Path
    directory: Path
    """Holds `cluster.toml`."""

    @property
    def cluster_path(self) -> Path:
        return self.directory / "cluster.toml"

    def get_key_path(self, bank: str) -> Path:
        return self.directory / "banks" / f"{bank}.key"

    def spawn_command(
        self, *arguments: object, stdout: IO[Any] | int, stderr: IO[Any] | int
    ) -> subprocess.Popen[bytes]:
        """Asks for JSON unless `arguments` select a format."""
        options = [] if "--format" in arguments else ["--json"]
        environment = os.environ | {"DIMORA_CLUSTER": str(self.cluster_path)}
        command = (self.binary, *arguments, *options)
        return spawn_process(*command, stdout=stdout, stderr=stderr, env=environment)

    async def run_command(self, *arguments: object) -> tuple[int, Any]:
        """Returns the exit code, and the result or else the standard error."""
        pipe = subprocess.PIPE
        process = self.spawn_command(*arguments, stdout=pipe, stderr=pipe)
        output, error_output = await asyncio.to_thread(process.communicate)
        if output and "--format" not in arguments:
            return process.returncode, json.loads(output)
        return process.returncode, (output or error_output).decode()

    async def run_until_answered(self, *arguments: object) -> tuple[int, Any]:
        """Repeats the command while the cluster is unavailable."""
        while (result := await self.run_command(*arguments))[0] == UNKNOWN_EXIT_CODE:
            await asyncio.sleep(RETRY_DELAY_S)
        return result

    async def run_checked(self, *arguments: object, can_retry: bool = False) -> Any:
        run = self.run_until_answered if can_retry else self.run_command
        exit_code, output = await run(*arguments)
        if exit_code != 0:
            raise RuntimeError(f"dimora {arguments} exited with {exit_code}: {output}")
        return output
