"""The genesis, validators, rounds and configuration changes of a consortium."""

import json
import shutil
import signal
import ssl
import time
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

from .waiting import HarnessError, poll_until, wait_until
from .workspace import Workspace

AUDITOR = "--config auditor.toml"
PUBLIC_BENCHMARK = 'benchmarks = ["public.zkb"]\n'
PUBLIC_SCHEDULE = '[[benchmarks]]\nfirst_round = 1\nevaluation = "public"\nfile = "public.zkb"\n'


def format_time(unix_seconds: int) -> str:
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def create_tls_context(protocol: str = "http/1.1") -> ssl.SSLContext:
    """Returns a client context with the ALPN `protocol`, which accepts any certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([protocol])
    return context


class Consortium(Workspace):
    """Validator i is `validator-i`, has the operator `operator-i`, and listens on the two ports
    from `base_port + 2 * i`. Bank i is `bank-i`.
    """

    def __init__(
        self,
        program: Path | str,
        directory: Path | str,
        base_port: int = 7000,
        host: str = "127.0.0.1",
    ) -> None:
        super().__init__(program, directory)
        self.base_port, self.host = base_port, host
        # The end of each validator's configuration file.
        self.validator_settings = PUBLIC_BENCHMARK
        # The counts and the timing of the genesis.
        self.validator_count = self.bank_count = self.start_time = self.round_seconds = 0
        self.change_count = 0

    def get_peer_port(self, index: int) -> int:
        return self.base_port + 2 * index

    def get_api_port(self, index: int) -> int:
        return self.get_peer_port(index) + 1

    def get_public_addresses(self, index: int) -> tuple[str, str]:
        """Returns the `peer_address` and the `api_url` of a validator."""
        host = self.host
        return f"{host}:{self.get_peer_port(index)}", f"https://{host}:{self.get_api_port(index)}"

    def get_data_directory(self, index: int) -> Path:
        return self.directory / f"validator-{index}"

    def configure_validator(
        self, index: int, settings: str = "", port_index: int | None = None
    ) -> None:
        """Writes the configuration file. With `port_index`, it has that validator's ports."""
        name, port_index = f"validator-{index}", index if port_index is None else port_index
        self.write_file(
            f"{name}.toml",
            f'genesis = "genesis.zkc"\nsecret_key = "{name}.key"\ndata_directory = "{name}"\n'
            f'peer_listen_address = "{self.host}:{self.get_peer_port(port_index)}"\n'
            f'api_listen_address = "{self.host}:{self.get_api_port(port_index)}"\n'
            f"{settings}\n{self.validator_settings}",
        )

    def create_validator(self, index: int) -> None:
        """Writes the keys and the configuration files of a validator and its operator."""
        self.create_key(f"validator-{index}")
        self.create_client(f"operator-{index}")
        self.configure_validator(index)

    def describe_validator(
        self, index: int, name: str | None = None, port_index: int | None = None
    ) -> str:
        """Returns the entry of a created validator, as an inline TOML table."""
        peer_address, api_url = self.get_public_addresses(
            index if port_index is None else port_index
        )
        return (
            f'{{ name = "{name or f"validator-{index}"}", '
            f'public_key = "{self.public_keys[f"validator-{index}"]}", '
            f'operator_key = "{self.public_keys[f"operator-{index}"]}", '
            f'peer_address = "{peer_address}", api_url = "{api_url}" }}'
        )

    def create_member(self, table: str, name: str) -> str:
        """Creates a client, and returns its entry in `table` of the genesis, such as `curators`."""
        return f'[[{table}]]\nname = "{name}"\npublic_key = "{self.create_client(name)}"\n'

    def create_public_benchmark(
        self, row_count: int, feature_count: int, seed: int = 0, threshold: float = 1.5
    ) -> Any:
        """Writes public.csv, public.zkb, and model.zkm, which is trained on the same rows.

        Returns the report of `benchmark create`.
        """
        self.write_rows("public.csv", row_count, feature_count, seed, threshold)
        report = self.run_command(
            "benchmark create public.csv --label-column label --output public.zkb"
        )
        self.run_command("model train public.csv --benchmark public.zkb --output model.zkm")
        return report

    def create_genesis(
        self,
        validator_count: int,
        bank_count: int,
        round_seconds: int,
        settings: str = "",
        tables: str = PUBLIC_SCHEDULE,
        start_delay_seconds: int = 5,
    ) -> None:
        """Writes all members' files, and a genesis with the keys `settings` and with `tables`.

        Round 1 opens `start_delay_seconds` later.
        """
        self.validator_count, self.bank_count = validator_count, bank_count
        for index in range(validator_count):
            self.create_validator(index)
        validators = ",\n".join(map(self.describe_validator, range(validator_count)))
        members = [self.create_member("auditors", "auditor")]
        members += [self.create_member("banks", f"bank-{index}") for index in range(bank_count)]
        self.start_time, self.round_seconds = int(time.time()) + start_delay_seconds, round_seconds
        header = (
            f"start_time = {format_time(self.start_time)}\nround_seconds = {round_seconds}\n"
            f"validators = [\n{validators}\n]"
        )
        self.write_file("genesis.toml", "\n".join([header, settings, tables, *members]))
        self.run_command("genesis create genesis.toml --output genesis.zkc")

    def start_validator(
        self, index: int, program: Path | None = None, environment: Mapping[str, str] | None = None
    ) -> None:
        name = f"validator-{index}"
        self.start_process(name, f"validator --config {name}.toml", program, environment)

    def start_validators(self, indexes: Sequence[int]) -> None:
        """Starts the validators, and waits until all of them are ready."""
        for index in indexes:
            self.start_validator(index)
        self.wait_until_ready(indexes)

    def signal_validator(self, index: int, signal_number: int) -> None:
        self.processes[f"validator-{index}"].send_signal(signal_number)

    def stop_validator(self, index: int, signal_number: int = signal.SIGKILL) -> int:
        return self.stop_process(f"validator-{index}", signal_number)

    def delete_data(self, index: int) -> None:
        shutil.rmtree(self.get_data_directory(index), ignore_errors=True)

    def start_agent(
        self, index: int, model: str = "model.zkm", options: str = "", program: Path | None = None
    ) -> None:
        name = f"bank-{index}"
        self.start_process(name, f"agent --config {name}.toml --model {model} {options}", program)

    def start_curator(self, options: str = "", **process_options: Any) -> None:
        """Starts the client `curator` on the directory `incoming`."""
        (self.directory / "incoming").mkdir(exist_ok=True)
        arguments = "curator --config curator.toml --directory incoming --schema-from public.zkb"
        self.start_process("curator", f"{arguments} {options}", **process_options)

    def fetch_path(
        self, index: int, path: str, timeout_seconds: float = 5, accept: str = "*/*"
    ) -> tuple[int, bytes]:
        """Returns the HTTP status and the body, or 0 and the connection's error."""
        connection = HTTPSConnection(
            self.host,
            self.get_api_port(index),
            timeout=timeout_seconds,
            context=create_tls_context(),
        )
        try:
            connection.request("GET", path, headers={"Accept": accept})
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def fetch_json(self, index: int, path: str) -> Any:
        """Returns `None` unless the status is 200."""
        status, body = self.fetch_path(index, path)
        return json.loads(body) if status == 200 else None

    def fetch_metrics(self, index: int) -> dict[str, float]:
        """Returns the metrics without their prefix `zkpot_`, or none if the request fails."""
        status, body = self.fetch_path(index, "/metrics", 10)
        lines = body.decode().splitlines() if status == 200 else []
        samples = (line.rsplit(" ", 1) for line in lines if line.startswith("zkpot_"))
        return {name.removeprefix("zkpot_"): float(value) for name, value in samples}

    def fetch_metric(self, index: int, name: str) -> int:
        """Repeats a failed request for up to 30 s."""
        description = f"validator {index} serves its metrics"
        return int(wait_until(description, lambda: self.fetch_metrics(index), 30)[name])

    def is_ready(self, index: int) -> bool:
        return self.fetch_path(index, "/ready")[0] == 200

    def wait_until_ready(self, indexes: Iterable[int], timeout_seconds: float = 60) -> None:
        """Fails at once if any process has exited."""
        index_list = list(indexes)

        def are_ready() -> bool:
            for name, process in list(self.processes.items()):
                if process.poll() is not None:
                    log = (self.directory / f"{name}.log").read_text()
                    raise HarnessError(f"{name} exited with status {process.poll()}: {log[-300:]}")
            return all(map(self.is_ready, index_list))

        if not poll_until(are_ready, timeout_seconds):
            responses = {index: self.fetch_path(index, "/ready") for index in index_list}
            raise TimeoutError(f"not ready after {timeout_seconds} s: {responses}")

    def wait_until_reported(
        self, round_number: int, index: int = 0, timeout_seconds: float = 90
    ) -> None:
        wait_until(
            f"validator {index} reports round {round_number}",
            lambda: self.fetch_metrics(index).get("reported_round", 0) >= round_number,
            timeout_seconds,
        )

    def get_open_round(self) -> int:
        return int((time.time() - self.start_time) // self.round_seconds) + 1

    def sleep_until_open(self, round_number: int, offset_seconds: float = 0) -> None:
        open_time = self.start_time + (round_number - 1) * self.round_seconds
        time.sleep(max(0, open_time + offset_seconds - time.time()))

    def submit_change(
        self,
        edits: Iterable[str],
        operator_indexes: Sequence[int],
        tables: str = "",
        waits_for_record: bool = True,
    ) -> int:
        """Proposes, signs and submits a change, and returns the round in which it takes effect."""
        self.change_count += 1
        name = f"change-{self.change_count}"
        operator = f"--config operator-{operator_indexes[0]}.toml"
        self.write_file(f"{name}.toml", "".join(f"[[edits]]\n{edit}\n" for edit in edits) + tables)
        self.run_command(f"change propose {name}.toml {operator} --output {name}.0")
        for count, index in enumerate(operator_indexes):
            options = f"--key operator-{index}.key --output {name}.{count + 1}"
            self.run_command(f"change sign {name}.{count} {options}")
        arguments = f"change submit {name}.{len(operator_indexes)} {operator}"
        if waits_for_record:
            return int(self.run_command(f"{arguments} --wait")["activation_round"])
        return int(self.run_command(arguments)["round"]) + 2
