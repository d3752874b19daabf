"""Sets up and drives a consortium with only the `zkpot` binary, as the manual describes.

`create` writes the keys, benchmarks and models, and `genesis` the configuration files. Each host
then needs a copy of the directory. Start `zkpot validator --config validator-INDEX.toml` on the
validators' hosts, `banks` once for each shard, and `curator` and `observer` once. They write what
they see to --output-directory, for check_deployment.py. Faults come from outside, and `banks` can
be killed and started again.

Rounds 1 and 2 are public, 3 and 4 begin scheduled holdouts, and `zkpot curator` supplies those
from 6 on. Agents submit as a round opens. In addition, 80% of the banks deploy a second model in
the last 30 s of round 2, and their agents are down in round 4 until its last 30 s.
"""

import argparse
import gzip
import hashlib
import json
import os
import random
import ssl
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from threading import Lock, Timer
from typing import Any

HOLDOUT_ROW_COUNT = 20_000
SCHEDULED_HOLDOUT_ROUNDS = (3, 4)
ROLLING_HOLDOUT_COUNT = 2
REPLACEMENT_ROUND = 2
RESTART_ROUND = 4
# Bank i trains kind i modulo their number. The last two kinds take no part in the bursts.
MODEL_KINDS = [*["--hidden 16"] * 6, *["--hidden="] * 2, "--hidden 32,16", "--trees 100"]
BURST_KIND_COUNT = 8
# The last seconds are left for the agent to read its model, connect and prove.
BURST_OFFSET_SECONDS = (-30, -6)
# Of these many banks, one also sends a valid proof after each deadline.
LATE_BANK_INTERVAL = 25


def run_command(arguments: str) -> Any:
    result = subprocess.run(["./zkpot", "--json", *arguments.split()], capture_output=True)
    if result.returncode != 0:
        raise RuntimeError(f"`{arguments}` failed: {result.stdout!r}, {result.stderr!r}")
    return json.loads(result.stdout.splitlines()[-1])


def run_concurrently(tasks: list[Callable[[], object]], thread_count: int | None = None) -> None:
    with ThreadPoolExecutor(thread_count or len(tasks)) as pool:
        for future in [pool.submit(task) for task in tasks]:
            future.result()


def sleep_until(unix_seconds: float) -> None:
    time.sleep(max(0, unix_seconds - time.time()))


def create_members(options: argparse.Namespace) -> None:
    """Divides the training file into the holdouts, and the rows from which each bank samples."""
    data_directory = options.card_data_directory
    source = data_directory / "creditcard_benchmark.csv.gz"
    run_command(f"benchmark create {source} --label-column Class --output public.zkb")
    with gzip.open(data_directory / "creditcard_train.csv.gz", "rt") as file:
        column_names, *rows = file
    random.Random(options.seed).shuffle(rows)

    def write_holdout(path: str) -> None:
        Path(path).write_text("".join([column_names, *rows[:HOLDOUT_ROW_COUNT]]))
        del rows[:HOLDOUT_ROW_COUNT]

    def train_model(bank: int, version: int) -> None:
        name, kind = f"bank-{bank}-{version}", MODEL_KINDS[bank % len(MODEL_KINDS)]
        sample = random.Random(f"{options.seed}/{name}").sample(rows, len(rows) // 4)
        Path(f"{name}.csv").write_text("".join([column_names, *sample]))
        run_command(f"model train {name}.csv --benchmark public.zkb {kind} --output {name}.zkm")
        os.remove(f"{name}.csv")

    digests = {}
    for number in SCHEDULED_HOLDOUT_ROUNDS:
        write_holdout("holdout.csv")
        arguments = f"--schema-from public.zkb --holdout --output holdout-{number}.zkb"
        digests[number] = run_command(f"benchmark create holdout.csv {arguments}")["digest"]
    os.remove("holdout.csv")
    os.mkdir("incoming")
    for index in range(ROLLING_HOLDOUT_COUNT):
        write_holdout(f"incoming/{index}.csv")
    banks, validators = range(options.banks), range(options.validators)
    run_concurrently([partial(train_model, bank, v) for bank in banks for v in (1, 2)], 8)
    names = ["curator", "auditor", *(f"bank-{bank}" for bank in banks)]
    names += [f"{role}-{index}" for role in ("validator", "operator") for index in validators]
    keys = {name: run_command(f"key generate --output {name}.key")["public_key"] for name in names}
    run_command("key export-pem auditor.key --output auditor.pem")
    Path("members.json").write_text(json.dumps({"keys": keys, "holdout_digests": digests}))


def create_genesis(options: argparse.Namespace) -> None:
    members = json.loads(Path("members.json").read_text())
    keys = members["keys"]
    tables = [
        f"start_time = {datetime.fromtimestamp(options.start_time, UTC).isoformat()}",
        f"round_seconds = {options.round_seconds}",
        '[[benchmarks]]\nfirst_round = 1\nevaluation = "public"\nfile = "public.zkb"',
    ]
    for number, digest in members["holdout_digests"].items():
        tables.append(
            f'[[benchmarks]]\nfirst_round = {number}\nevaluation = "holdout"\ndigest = "{digest}"\n'
            f'cutoff_round = {int(number) - 2}\ncurator = "{keys["curator"]}"'
        )
    for name, key in keys.items():
        role, _, index = name.partition("-")
        if role == "operator":
            continue
        tables.append(f'[[{role}s]]\nname = "{name}"\npublic_key = "{key}"')
        settings = 'version = 1\ngenesis = "genesis.zkc"\n'
        if role == "validator":
            host, port = options.hosts[int(index)], options.peer_port
            listen_host = host if host.startswith("127.") else "0.0.0.0"
            tables.append(
                f'operator_key = "{keys[f"operator-{index}"]}"\n'
                f'peer_address = "{host}:{port}"\napi_url = "https://{host}:{port + 1}"'
            )
            settings += (
                f'secret_key = "{name}.key"\ndata_directory = "{name}"\n'
                f'peer_listen_address = "{listen_host}:{port}"\n'
                f'api_listen_address = "{listen_host}:{port + 1}"\n'
            )
        else:
            settings += f'key = "{name}.key"\n'
            Path(f"late-{name}.toml").write_text(f'{settings}state_directory = "late-{name}"\n')
            settings += f'state_directory = "{name}"\n'
        Path(f"{name}.toml").write_text(settings)
    Path("genesis.toml").write_text("\n".join(tables))
    run_command("genesis create genesis.toml --output genesis.zkc")


class Participant:
    """Runs commands on one host, and appends each line of their output to one file of events."""

    def __init__(self, options: argparse.Namespace, name: str) -> None:
        self.last_round: int = options.last_round
        self.path: Path = options.output_directory / f"{name}.jsonl"
        self.lock = Lock()
        self.genesis = run_command("genesis show genesis.zkc")

    def get_deadline(self, number: int) -> float:
        timing = self.genesis["timing"]
        return float(timing["start_time_ms"] + number * timing["round_duration_ms"]) / 1000

    def record_event(self, source: str, report: Any, **fields: object) -> None:
        line = json.dumps({"time": time.time(), "source": source, "report": report, **fields})
        with self.lock, self.path.open("a") as file:
            file.write(line + "\n")

    def record_command(self, source: str, arguments: str, kill_time: float | None = None) -> None:
        start_time, command = time.time(), ["./zkpot", "--json", *arguments.split()]
        with (
            self.path.with_suffix(".log").open("ab") as log,
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process,
        ):
            if kill_time:
                Timer(kill_time - time.time(), process.kill).start()
            for line in process.stdout or []:
                self.record_event(source, json.loads(line), start_time=start_time)
        if not kill_time or time.time() < kill_time:
            self.record_event(source, {"event": "exit", "status": process.returncode})

    def run_agent(self, bank: int) -> None:
        name, offset = f"bank-{bank}", random.Random(bank).uniform(*BURST_OFFSET_SECONDS)
        arguments = f"agent --config {name}.toml --model {name}-1.zkm"
        if bank % len(MODEL_KINDS) < BURST_KIND_COUNT:
            if os.path.exists(f"{name}-2.zkm"):
                delay = self.get_deadline(REPLACEMENT_ROUND) + offset - time.time()
                Timer(delay, os.rename, [f"{name}-2.zkm", f"{name}-1.zkm"]).start()
            kill_time = self.get_deadline(RESTART_ROUND - 1) - 1
            if time.time() < kill_time:
                self.record_command(name, arguments, kill_time)
            sleep_until(self.get_deadline(RESTART_ROUND) + offset)
        self.record_command(name, f"{arguments} --last-round {self.last_round}")

    def submit_late(self, bank: int, number: int) -> None:
        deadline, name = self.get_deadline(number), f"late-bank-{bank}"
        proving_time = (self.get_deadline(number - 1) + deadline) / 2
        if time.time() < proving_time:
            sleep_until(proving_time)
            config, path = f"--config {name}.toml", f"{name}-{number}.submission"
            run_command(
                f"prove {config} --model bank-{bank}-1.zkm --round {number} --output {path}"
            )
            sleep_until(deadline + random.uniform(0.3, 3))
            self.record_command(name, f"submit {config} --submission {path}")

    def observe_validator(self, index: int) -> None:
        """Reads the latest header twice a second, and each record once a minute and at the end."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.load_cert_chain("auditor.pem")
        address = self.genesis["validators"][index]["api_url"].removeprefix("https://")
        connection = HTTPSConnection(address, context=context, timeout=5)

        def read_record(number: int | None) -> int:
            start_time = time.time()
            try:
                connection.request("GET", f"/v1/records/{number or 'latest/header'}")
                body = connection.getresponse().read()
            except (OSError, HTTPException):
                connection.close()
                body = b'{"code": "unreachable"}'
            report = json.loads(body)
            if record := report.pop("record", None):
                entries = json.dumps(record["entries"]).encode()
                report.update(header=record["header"], entries=self.store_answer(entries))
            digest = self.store_answer(json.dumps(report).encode())
            self.record_event("read", digest, start_time=start_time, validator=index, round=number)
            return int(report["header"]["round"]) if "header" in report else 0

        latest_round, next_scan_time = 0, 0.0
        while latest_round < self.last_round:
            if time.time() > self.get_deadline(self.last_round) + 60:
                return
            time.sleep(0.5)
            latest_round = max(latest_round, read_record(None))
            if time.time() > next_scan_time or latest_round >= self.last_round:
                next_scan_time = time.time() + 60
                for number in range(1, latest_round + 1):
                    read_record(number)

    def store_answer(self, text: bytes) -> str:
        """Equal answers share one file, whose name this returns."""
        path = self.path.with_name("answers") / hashlib.sha256(text).hexdigest()[:16]
        with self.lock:
            if not path.exists():
                path.parent.mkdir(exist_ok=True)
                path.write_bytes(text)
        return path.name


def run_banks(options: argparse.Namespace) -> None:
    host = Participant(options, f"banks-{options.shard_index}")
    # The agents share this machine's cores.
    os.environ.update(RAYON_NUM_THREADS="2", TOKIO_WORKER_THREADS="2")
    count, index = len(host.genesis["banks"]), options.shard_index
    banks = range(count * index // options.shard_count, count * (index + 1) // options.shard_count)
    tasks: list[Callable[[], object]] = [partial(host.run_agent, bank) for bank in banks]
    for number in range(1, host.last_round + 1):
        late_banks = (bank for bank in banks if bank % LATE_BANK_INTERVAL == 0)
        tasks += [partial(host.submit_late, bank, number) for bank in late_banks]
    run_concurrently(tasks)
    receipts = [str(path) for bank in banks for path in Path(f"bank-{bank}").rglob("*.receipt")]
    host.record_event("receipt_files", [Path(path).stem for path in receipts])
    arguments = f"--config bank-{banks[0]}.toml --last-round {host.last_round}"
    host.record_command("audit", f"audit {arguments} --receipt {' '.join(receipts)}")


def run_curator(options: argparse.Namespace) -> None:
    host, config = Participant(options, "curator"), "--config curator.toml"
    host.record_command("release", f"benchmark release public.zkb {config}")
    paths = [f"holdout-{number}.zkb" for number in SCHEDULED_HOLDOUT_ROUNDS]
    schemas = " ".join(f"--schema-from {path}" for path in ["public.zkb", *paths])
    arguments = f"curator {config} --directory incoming {schemas} --last-round {host.last_round}"
    commands = [("release", f"benchmark release {path} {config} --wait") for path in paths]
    commands.append(("curator", arguments))
    run_concurrently([partial(host.record_command, *command) for command in commands])


def run_observer(options: argparse.Namespace) -> None:
    host = Participant(options, "observer")
    host.record_event("genesis", host.genesis, last_round=host.last_round)
    indexes = range(len(host.genesis["validators"]))
    run_concurrently([partial(host.observe_validator, index) for index in indexes])
    host.record_command("balances", "ledger balances --config auditor.toml")
    host.record_command("status", "status --config auditor.toml")


def parse_options() -> argparse.Namespace:
    def parse_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="has the binary `zkpot`, and gets all files")
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("create")
    command.set_defaults(run=create_members)
    command.add_argument("--card-data-directory", type=parse_path, required=True)
    command.add_argument("--seed", type=int, required=True)
    command.add_argument("--validators", type=int, default=31)
    command.add_argument("--banks", type=int, default=600)
    command = commands.add_parser("genesis")
    command.set_defaults(run=create_genesis)
    command.add_argument("--hosts", nargs="+", required=True, help="one for each validator")
    command.add_argument("--start-time", type=int, required=True, help="in Unix seconds")
    command.add_argument("--round-seconds", type=int, default=600)
    command.add_argument("--peer-port", type=int, default=7000, help="the API has the next one")
    for name, run in ("banks", run_banks), ("curator", run_curator), ("observer", run_observer):
        command = commands.add_parser(name)
        command.set_defaults(run=run)
        command.add_argument("--output-directory", type=parse_path, required=True)
        command.add_argument("--last-round", type=int, default=7)
        if run is run_banks:
            command.add_argument("--shard-count", type=int, default=1)
            command.add_argument("--shard-index", type=int, default=0)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    os.chdir(parsed_options.directory)
    parsed_options.run(parsed_options)
