"""A directory, and the `zkpot` commands and processes that run in it."""

import json
import os
import random
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from .waiting import HarnessError


class Workspace:
    """Leaving the context kills the processes.

    A method with the parameter `program` runs that binary instead of `self.program`.
    """

    def __init__(self, program: Path | str, directory: Path | str) -> None:
        self.program = Path(program).resolve()
        self.directory = Path(directory)
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.public_keys: dict[str, str] = {}
        self.command_timeout_seconds = 90
        # The size of each process's thread pool. All processes share this machine's cores.
        self.thread_count = 1

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self.processes):
            self.stop_process(name, signal.SIGKILL)

    def write_file(self, name: str, text: str) -> None:
        (self.directory / name).write_text(text + "\n")

    def write_rows(
        self, name: str, row_count: int, feature_count: int, seed: int, threshold: float = 1.5
    ) -> None:
        """Writes labelled rows, of which a linear model classifies about nine tenths correctly.

        A row is positive if the sum of its first four features and some noise exceeds `threshold`.
        """
        generator = random.Random(seed)
        with (self.directory / name).open("w") as file:
            print(*(f"f{index}" for index in range(feature_count)), "label", sep=",", file=file)
            for _ in range(row_count):
                features = [round(generator.gauss(), 3) for _ in range(feature_count)]
                label = int(sum(features[:4]) + generator.gauss() > threshold)
                print(*features, label, sep=",", file=file)

    def try_command(self, arguments: str, program: Path | None = None) -> tuple[int, Any]:
        """Returns the exit status and the JSON report."""
        result = subprocess.run(
            [program or self.program, "--json", *arguments.split()],
            cwd=self.directory,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=self.command_timeout_seconds,
        )
        if not result.stdout:
            # Not a `HarnessError`, which callers may catch as the command's refusal.
            raise ChildProcessError(f"`{arguments}` printed no report: {result.stderr}")
        return result.returncode, json.loads(result.stdout.splitlines()[-1])

    def run_command(self, arguments: str, program: Path | None = None) -> Any:
        """Returns the JSON report of a command that must succeed."""
        exit_status, report = self.try_command(arguments, program)
        if exit_status != 0:
            raise HarnessError(f"`{arguments}` exited with status {exit_status}: {report}")
        return report

    def create_key(self, name: str) -> str:
        """Returns the public key of NAME.key, which the first call generates."""
        if name not in self.public_keys:
            report = self.run_command(f"key generate --output {name}.key")
            self.public_keys[name] = report["public_key"]
        return self.public_keys[name]

    def create_client(self, name: str, key_name: str | None = None, settings: str = "") -> str:
        """Writes NAME.toml with the state directory NAME, and returns the client's public key."""
        self.write_file(
            f"{name}.toml",
            f'genesis = "genesis.zkc"\nkey = "{key_name or name}.key"\n'
            f'state_directory = "{name}"\n{settings}',
        )
        return self.create_key(key_name or name)

    def start_program(self, name: str, command: Sequence[str | Path], **options: Any) -> None:
        """Appends the standard output to NAME.out, and the standard error to NAME.log.

        `options` are those of `subprocess.Popen`.
        """
        with (
            (self.directory / f"{name}.out").open("ab") as output_file,
            (self.directory / f"{name}.log").open("ab") as log_file,
        ):
            self.processes[name] = subprocess.Popen(
                command,
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=log_file,
                **options,
            )

    def start_process(
        self,
        name: str,
        arguments: str,
        program: Path | None = None,
        environment: Mapping[str, str] | None = None,
        **options: Any,
    ) -> None:
        """Like `start_program`, for a `zkpot` command."""
        variables = {
            **os.environ,
            "RAYON_NUM_THREADS": str(self.thread_count),
            **(environment or {}),
        }
        command: list[str | Path] = [program or self.program, "--json", *arguments.split()]
        self.start_program(name, command, env=variables, **options)

    def stop_process(self, name: str, signal_number: int) -> int:
        """Returns the exit status."""
        self.processes[name].send_signal(signal_number)
        exit_status = self.processes[name].wait(self.command_timeout_seconds)
        del self.processes[name]
        return exit_status

    def read_events(self, name: str, kind: str | None = None) -> list[Any]:
        """Returns the complete lines of NAME.out, or only the events of `kind`."""
        lines = (self.directory / f"{name}.out").read_text().split("\n")[:-1]
        return [event for event in map(json.loads, lines) if kind in (None, event.get("event"))]
