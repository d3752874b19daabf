"""A consortium on a loopback address, driven only through the `zkpot` command line."""

import json
import os
import random
import signal
import ssl
import subprocess
import time
from collections.abc import Callable
from datetime import UTC, datetime
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any, Self

COMMAND_TIMEOUT_SECONDS = 600
FIRST_PEER_PORT = 7000
FIRST_API_PORT = 8000
AUDITOR = "--config auditor.toml"


def wait_until(condition: str, is_met: Callable[[], bool], timeout_seconds: float = 120) -> None:
    end_time = time.monotonic() + timeout_seconds
    while not is_met():
        if time.monotonic() > end_time:
            raise TimeoutError(f"waited {timeout_seconds} s until {condition}")
        time.sleep(0.05)


def write_rows(path: Path, row_count: int, feature_count: int, seed: int) -> None:
    """Writes labelled rows, of which a linear model classifies about nine tenths correctly."""
    generator = random.Random(seed)
    with path.open("w") as file:
        print(*(f"f{index}" for index in range(feature_count)), "label", sep=",", file=file)
        for _ in range(row_count):
            features = [round(generator.gauss(), 3) for _ in range(feature_count)]
            label = int(sum(features[:4]) + generator.gauss() > 1.5)
            print(*features, label, sep=",", file=file)


class LocalConsortium:
    """The files and processes of a consortium. Leaving the context ends the processes."""

    def __init__(self, directory: Path, validator_count: int, bank_count: int) -> None:
        self.directory = directory
        self.validator_count = validator_count
        self.bank_count = bank_count
        self.start_time = 0
        self.round_seconds = 0
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # Linux routes all of 127/8 to loopback, so concurrent runs can use the same ports.
        self.host = f"127.77.{os.getpid() // 250 % 256}.{os.getpid() % 250 + 1}"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self.processes):
            self.stop_process(name, signal.SIGKILL)

    def try_command(self, program: Path, arguments: str) -> tuple[int, Any]:
        """Returns the exit status and the JSON report."""
        result = subprocess.run(
            [program, "--json", *arguments.split()],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
        )
        if not result.stdout:
            raise RuntimeError(f"`{arguments}` printed no report: {result.stderr}")
        return result.returncode, json.loads(result.stdout.splitlines()[-1])

    def run_command(self, program: Path, arguments: str) -> Any:
        exit_status, report = self.try_command(program, arguments)
        if exit_status != 0:
            raise RuntimeError(f"`{arguments}` failed: {report}")
        return report

    def get_public_addresses(self, index: int) -> tuple[str, str]:
        """Returns the `peer_address` and the `api_url` of a validator."""
        host = self.host
        return f"{host}:{FIRST_PEER_PORT + index}", f"https://{host}:{FIRST_API_PORT + index}"

    def create_genesis(self, program: Path, round_seconds: int, schedule: str) -> None:
        """Writes all keys and configuration files. Round 1 opens 5 s later."""

        def create_key(name: str) -> str:
            report = self.run_command(program, f"key generate --output {name}.key")
            return str(report["public_key"])

        def create_client(name: str) -> str:
            self.write_file(
                f"{name}.toml",
                f'genesis = "genesis.zkc"\nkey = "{name}.key"\nstate_directory = "{name}"',
            )
            return create_key(name)

        tables = [schedule, f'[[auditors]]\nname = "a"\npublic_key = "{create_client("auditor")}"']
        for index in range(self.validator_count):
            name, (peer_address, api_url) = f"validator-{index}", self.get_public_addresses(index)
            tables.append(
                f'[[validators]]\nname = "{name}"\npublic_key = "{create_key(name)}"\n'
                f'operator_key = "{create_client(f"operator-{index}")}"\n'
                f'peer_address = "{peer_address}"\napi_url = "{api_url}"'
            )
            self.write_file(
                f"{name}.toml",
                f'genesis = "genesis.zkc"\nsecret_key = "{name}.key"\ndata_directory = "{name}"\n'
                f'benchmarks = ["public.zkb"]\n'
                f'peer_listen_address = "{self.host}:{FIRST_PEER_PORT + index}"\n'
                f'api_listen_address = "{self.host}:{FIRST_API_PORT + index}"',
            )
        for name in (f"bank-{index}" for index in range(self.bank_count)):
            tables.append(f'[[banks]]\nname = "{name}"\npublic_key = "{create_client(name)}"')
        self.start_time, self.round_seconds = int(time.time()) + 5, round_seconds
        start_time = datetime.fromtimestamp(self.start_time, UTC).isoformat()
        header = f"start_time = {start_time}\nround_seconds = {round_seconds}"
        self.write_file("genesis.toml", "\n".join([header, *tables]))
        self.run_command(program, "genesis create genesis.toml --output genesis.zkc")

    def write_file(self, name: str, text: str) -> None:
        (self.directory / name).write_text(text + "\n")

    def start_process(self, name: str, program: Path, arguments: str) -> None:
        """Appends the standard output to NAME.out, and the standard error to NAME.log."""
        with (
            (self.directory / f"{name}.out").open("ab") as output_file,
            (self.directory / f"{name}.log").open("ab") as log_file,
        ):
            self.processes[name] = subprocess.Popen(
                [program, "--json", *arguments.split()],
                cwd=self.directory,
                # All processes share this machine's cores.
                env={**os.environ, "RAYON_NUM_THREADS": "2"},
                stdout=output_file,
                stderr=log_file,
            )

    def stop_process(self, name: str, signal_number: int) -> None:
        self.processes[name].send_signal(signal_number)
        self.processes[name].wait(COMMAND_TIMEOUT_SECONDS)
        del self.processes[name]

    def start_validator(self, program: Path, index: int) -> None:
        name = f"validator-{index}"
        self.start_process(name, program, f"validator --config {name}.toml")

    def fetch_text(self, index: int, path: str) -> str | None:
        """Returns the body of a validator's response, or `None` unless its status is 200."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname = False
        context.verify_mode = ssl.CERT_NONE
        connection = HTTPSConnection(self.host, FIRST_API_PORT + index, context=context, timeout=5)
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.read().decode() if response.status == 200 else None
        except (OSError, HTTPException):
            return None
        finally:
            connection.close()

    def wait_until_ready(self, index: int) -> None:
        def is_ready() -> bool:
            if self.processes[f"validator-{index}"].poll() is not None:
                raise RuntimeError(f"validator {index} exited; see validator-{index}.log")
            return self.fetch_text(index, "/ready") is not None

        wait_until(f"validator {index} is ready", is_ready)

    def get_open_round(self) -> int:
        return int((time.time() - self.start_time) // self.round_seconds) + 1

    def sleep_until_open(self, round_number: int, offset_seconds: float = 0) -> None:
        open_time = self.start_time + (round_number - 1) * self.round_seconds
        time.sleep(max(0, open_time + offset_seconds - time.time()))
