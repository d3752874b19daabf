"""Four validator processes that serve only members over TLS, and commands that use them."""

import json
import os
import random
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

Report = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = os.environ.get("ZKPOT_PROGRAM", REPOSITORY / "target/release/zkpot")
ROWS = REPOSITORY / "crates/zkpot-import/tests/fixtures/rows.csv"
TIMEOUT_SECONDS = 60
VALIDATOR_COUNT = 4
LONG_NAME = "Landesgenossenschaftszentralbank_Nordwesttovarra_AG1"
MARKUP_NAME = "<img src=x onerror=alert(1)>"
BANK_NAMES = [LONG_NAME, MARKUP_NAME, "Occasional Bank", "Idle Bank"]
SETTINGS = """
version = 1
round_seconds = 2
reward_rule = { metric = "balanced_accuracy", reward_pool = 250000000 }
benchmarks = [{ first_round = 1, evaluation = "public", file = "benchmark" }]
"""


class Network:
    def __init__(self, directory: Path, exit_stack: ExitStack) -> None:
        self.directory = directory
        self.exit_stack = exit_stack
        self.validators: list[subprocess.Popen[bytes]] = []

    def run_command(self, arguments: str, check: bool = True) -> Report:
        command = [PROGRAM, "--json", *arguments.split()]
        result = subprocess.run(
            command, cwd=self.directory, stdout=subprocess.PIPE, timeout=TIMEOUT_SECONDS
        )
        assert result.returncode == 0 or not check, result.stdout
        report: Report = json.loads(result.stdout)
        return report

    def send_transaction(self, arguments: str) -> Report:
        """Repeats the command while it misses the deadline of its round."""
        end_time = time.monotonic() + TIMEOUT_SECONDS
        while not (report := self.run_command(arguments, check=False)).get("receipt_file"):
            assert "outcome" in report and time.monotonic() < end_time, report
        return report

    def start_process(self, arguments: str) -> subprocess.Popen[bytes]:
        command = [PROGRAM, "--json", *arguments.split()]
        process = subprocess.Popen(command, cwd=self.directory, stdout=subprocess.DEVNULL)
        self.exit_stack.enter_context(process)
        self.exit_stack.callback(process.kill)
        return process

    @contextmanager
    def start_explorer(self, participant: str) -> Iterator[tuple[str, subprocess.Popen[bytes]]]:
        """Yields the URL and the process."""
        command = [PROGRAM, "--json", "explorer", f"--config={participant}.toml", "--port=0"]
        with subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                yield json.loads(process.stdout.readline())["url"], process
            finally:
                process.kill()

    def wait_for_record(self, first_round: int, is_match: Callable[[Report], object]) -> Report:
        for number in range(first_round, first_round + 30):
            record = self.run_command(f"ledger show --config=curator.toml --round={number} --wait")
            if is_match(record):
                return record
        raise TimeoutError(f"no record matches in 30 rounds from round {first_round}")

    def start_validators(self) -> None:
        self.validators = [
            self.start_process(f"validator --config=validator-{index}.toml")
            for index in range(VALIDATOR_COUNT)
        ]
        end_time = time.monotonic() + TIMEOUT_SECONDS
        arguments = "status --config=curator.toml"
        while self.run_command(arguments, check=False)["ready_count"] < VALIDATOR_COUNT:
            assert time.monotonic() < end_time, "the validators are not ready"
            time.sleep(0.1)

    def create_genesis(self, extra_bank_keys: dict[str, str] | None = None) -> None:
        """`extra_bank_keys` maps the names of further banks to their public keys."""
        sections = [SETTINGS, *map(self.create_validator, range(VALIDATOR_COUNT))]
        members = [("banks", name, f"bank-{index}") for index, name in enumerate(BANK_NAMES)]
        for table, name, participant in [*members, ("curators", "Curator", "curator")]:
            public_key = self.create_participant(participant)
            sections.append(f'[[{table}]]\nname = "{name}"\npublic_key = "{public_key}"')
        for name, public_key in (extra_bank_keys or {}).items():
            sections.append(f'[[banks]]\nname = "{name}"\npublic_key = "{public_key}"')
        (self.directory / "genesis.toml").write_text("\n".join(sections))
        self.run_command("genesis create genesis.toml --output=genesis.zkc")

    def generate_key(self, name: str) -> str:
        return str(self.run_command(f"key generate --output={name}.key")["public_key"])

    def create_participant(self, name: str) -> str:
        """Writes `name`.toml and its key, and returns the public key."""
        config = f'genesis = "genesis.zkc"\nkey = "{name}.key"\nstate_directory = "{name}"'
        (self.directory / f"{name}.toml").write_text(config)
        return self.generate_key(name)

    def create_validator(self, index: int) -> str:
        """Writes the validator's files, and returns its section of the genesis description."""
        name = f"validator-{index}"
        peer_address, api_address = self.lease_address(), self.lease_address()
        (self.directory / f"{name}.toml").write_text(f"""
            genesis = "genesis.zkc"
            secret_key = "{name}.key"
            data_directory = "data/{name}"
            peer_listen_address = "{peer_address}"
            api_listen_address = "{api_address}"
            benchmarks = ["benchmark"]
            allow_late_start = true
        """)
        return f"""
            [[validators]]
            name = "{name}"
            public_key = "{self.generate_key(name)}"
            operator_key = "{self.create_participant(f"operator-{index}")}"
            peer_address = "{peer_address}"
            api_url = "https://{api_address}"
        """

    def lease_address(self) -> str:
        """Reserves a loopback port as a devnet does, with a UDP socket of the same number."""
        for port in random.sample(range(10_000, 16_000), k=1000):
            with suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as lease:
                lease.bind(("127.0.0.1", port))
                socket.create_server(("127.0.0.1", port)).close()
                self.exit_stack.enter_context(lease.dup())
                return f"127.0.0.1:{port}"
        raise OSError("no sampled port from 10000 to 15999 is free")
