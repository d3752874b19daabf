"""A consortium of `zkpot` processes on loopback with TLS."""

import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from datetime import datetime, timezone
from http.client import HTTPException, HTTPSConnection
from pathlib import Path


def create_tls_context(protocol):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([protocol])
    return context


BUILD_SCRIPT = Path(__file__).resolve().parents[3] / "scripts/build-old-release.sh"
OLD_PROGRAM = subprocess.check_output([BUILD_SCRIPT, "642c637"], text=True).strip()
HTTP_CONTEXT = create_tls_context("http/1.1")
PUBLIC_SCHEDULE = '[[benchmarks]]\nevaluation = "public"\nfile = "public.zkb"\nfirst_round = 1\n'


def poll_until(is_met, timeout_seconds):
    """Returns whether `is_met` became true within `timeout_seconds`."""
    end_time = time.monotonic() + timeout_seconds
    while not is_met():
        if time.monotonic() > end_time:
            return False
        time.sleep(0.2)
    return True


def wait_until(condition, is_met, timeout_seconds=60):
    if not poll_until(is_met, timeout_seconds):
        raise TimeoutError(f"waited {timeout_seconds} s until {condition}")


def write_rows(path, row_count, seed, feature_count=8):
    generator = random.Random(seed)
    with open(path, "w") as file:
        print(*(f"f{index}" for index in range(feature_count)), "label", sep=",", file=file)
        for _ in range(row_count):
            features = [round(generator.gauss(0, 1), 3) for _ in range(feature_count)]
            label = int(sum(features[:4]) + generator.gauss(0, 1) > 1.5)
            print(*features, label, sep=",", file=file)


class Cluster:
    def __init__(self, program, directory, base_port):
        self.program, self.directory, self.base_port = program, Path(directory), base_port
        self.processes = {}
        self.creation_time = time.monotonic()
        self.operator_indexes = []
        self.change_count = 0

    def log_message(self, *values):
        print(f"[{time.monotonic() - self.creation_time:6.1f} s]", *values, flush=True)

    def try_command(self, arguments, timeout_seconds=90):
        """Returns the exit status and the JSON report."""
        result = subprocess.run(
            [self.program, "--json", *arguments.split()],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=timeout_seconds,
        )
        if not result.stdout:
            raise RuntimeError(f"`{arguments}` printed no report: {result.stderr}")
        return result.returncode, json.loads(result.stdout.splitlines()[-1])

    def run_command(self, arguments):
        exit_status, report = self.try_command(arguments)
        if exit_status != 0:
            raise RuntimeError(f"`{arguments}` failed: {report}")
        return report

    def write_file(self, name, text):
        (self.directory / name).write_text(text + "\n")

    def create_key(self, name):
        return self.run_command(f"key generate --output {name}.key")["public_key"]

    def create_client(self, name):
        text = f'genesis = "genesis.zkc"\nkey = "{name}.key"\nstate_directory = "{name}"\nproxy = ""'
        self.write_file(f"{name}.toml", text)
        return self.create_key(name)

    def create_benchmark(self, name, seed, options="--label-column label", row_count=300):
        write_rows(self.directory / "rows.csv", row_count, seed)
        return self.run_command(f"benchmark create {options} rows.csv --output {name}.zkb")

    def describe_validator(self, index):
        """Creates the keys of validator `index`, and returns the fields of its entry."""
        port = self.base_port + 2 * index
        return [
            f'name = "validator-{index}"',
            f'public_key = "{self.create_key(f"validator-{index}")}"',
            f'operator_key = "{self.create_client(f"operator-{index}")}"',
            f'peer_address = "127.0.0.1:{port + 1}"',
            f'api_url = "https://127.0.0.1:{port}"',
        ]

    def configure_validator(self, index, settings):
        name, port = f"validator-{index}", self.base_port + 2 * index
        self.write_file(
            f"{name}.toml",
            f'genesis = "genesis.zkc"\nsecret_key = "{name}.key"\ndata_directory = "{name}"\n'
            f'peer_listen_address = "127.0.0.1:{port + 1}"\n'
            f'api_listen_address = "127.0.0.1:{port}"\napi_access = "public"\n'
            f"api_threads = 1\nverifier_threads = 1\n{settings}",
        )

    def create_genesis(
        self,
        validator_count,
        bank_count,
        round_seconds,
        period_round_count,
        settings,
        schedule=PUBLIC_SCHEDULE,
        start_offset_seconds=7,
        header="",
    ):
        """Needs public.zkb. Round 1 opens `start_offset_seconds` after this call ends."""
        tables = [schedule, f'[[auditors]]\nname = "a"\npublic_key = "{self.create_client("auditor")}"']
        for index in range(validator_count):
            tables.append("\n".join(["[[validators]]", *self.describe_validator(index)]))
            self.configure_validator(index, settings)
        self.operator_indexes = list(range(validator_count))
        for index in range(bank_count):
            name = f"bank-{index}"
            tables.append(f'[[banks]]\nname = "{name}"\npublic_key = "{self.create_client(name)}"')
            write_rows(self.directory / "rows.csv", 300, 1000 + index)
            self.run_command(f"model train --benchmark public.zkb rows.csv --output {name}.zkm")
        self.start_time, self.round_seconds = int(time.time()) + start_offset_seconds, round_seconds
        start_time = datetime.fromtimestamp(self.start_time, timezone.utc).isoformat()
        header += (
            f"\nstart_time = {start_time}\nround_seconds = {round_seconds}\nperiod_round_count = {period_round_count}"
        )
        self.write_file("genesis.toml", "\n".join([header, *tables]))
        self.run_command("genesis create genesis.toml --output genesis.zkc")

    def submit_change(self, edits, wait_option="--wait"):
        """Returns the round in which the change takes effect."""
        self.change_count += 1
        name, operator = f"change-{self.change_count}", f"--config operator-{self.operator_indexes[-1]}.toml"
        self.write_file(f"{name}.toml", edits)
        self.run_command(f"change propose {name}.toml {operator} --output {name}.0")
        for count, index in enumerate(self.operator_indexes):
            self.run_command(f"change sign {name}.{count} --key operator-{index}.key --output {name}.{count + 1}")
        report = self.run_command(f"change submit {name}.{len(self.operator_indexes)} {operator} {wait_option}")
        return report["round"] + 2

    def start_process(self, name, arguments, environment=None):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.program, *arguments.split()],
                cwd=self.directory,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, "RAYON_NUM_THREADS": "1", **(environment or {})},
            )

    def stop_process(self, name, signal_number=signal.SIGTERM):
        self.processes[name].send_signal(signal_number)
        exit_status = self.processes[name].wait(60)
        del self.processes[name]
        return exit_status

    def stop_all(self):
        for name in list(self.processes):
            self.stop_process(name, signal.SIGKILL)

    def start_validator(self, index, environment=None):
        self.start_process(f"validator-{index}", f"validator --config validator-{index}.toml", environment)

    def start_validators(self, indexes):
        for index in indexes:
            self.start_validator(index)
        for index in indexes:
            wait_until(f"validator {index} is ready", lambda: self.fetch_path(index, "/ready")[0] == 200)

    def start_agent(self, index):
        self.start_process(f"bank-{index}", f"agent --config bank-{index}.toml --model bank-{index}.zkm")

    def get_data_directory(self, index):
        return self.directory / f"validator-{index}"

    def get_open_round(self):
        return int((time.time() - self.start_time) // self.round_seconds) + 1

    def fetch_path(self, index, path, timeout_seconds=15):
        """Returns the HTTP status and the body. The status is 0 after a connection error."""
        connection = HTTPSConnection(
            "127.0.0.1", self.base_port + 2 * index, timeout=timeout_seconds, context=HTTP_CONTEXT
        )
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, HTTPException) as error:
            return 0, repr(error).encode()
        finally:
            connection.close()

    def fetch_json(self, index, path):
        status, body = self.fetch_path(index, path)
        return json.loads(body) if status == 200 else None

    def fetch_metrics(self, index):
        """Returns the metrics without their prefix `zkpot_`."""
        status, body = self.fetch_path(index, "/metrics")
        lines = body.decode().splitlines() if status == 200 else []
        pairs = (line.rsplit(" ", 1) for line in lines if line.startswith("zkpot_"))
        return {name.removeprefix("zkpot_"): float(value) for name, value in pairs}

    def fetch_metric(self, index, name):
        return int(self.fetch_metrics(index).get(name, -1))

    def describe_storage(self, index):
        metrics = self.fetch_metrics(index)
        names = [
            "reported_round",
            "first_stored_round",
            "backfilled_round",
            "pruned_round",
            "damaged_rounds",
            "history_incomplete_periods",
            "history_spare_shards",
        ]
        return ", ".join(f"{name}={int(metrics.get(name, -1))}" for name in names)

    def describe_history(self):
        """Returns the exit status of `zkpot status`, its line `History:` and its last line."""
        result = subprocess.run(
            [self.program, "status", "--config", "auditor.toml"],
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=60,
        )
        prefixes = ("History:", "Keep running", "Healthy", "Unhealthy")
        lines = [" ".join(line.split()) for line in result.stdout.splitlines() if line.startswith(prefixes)]
        return f"exit status {result.returncode}: " + " / ".join(lines)


def run_script(run_scenario, default_port):
    """Calls `run_scenario(cluster, is_control)`, which returns (has_bug, summary), and exits.

    If KEEP_DIRECTORY is set in the environment, the temporary directory is not removed.
    """
    program, is_control = os.path.abspath(sys.argv[1]), "--control" in sys.argv[2:]
    directory = tempfile.mkdtemp(prefix=Path(sys.argv[0]).stem + "-")
    cluster = Cluster(program, directory, int(os.environ.get("BASE_PORT", default_port)))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug, summary = run_scenario(cluster, is_control)
        exit_status, summary = int(has_bug), ("BUG: " if has_bug else "OK: ") + summary
    except Exception as error:
        traceback.print_exc()
        exit_status, summary = 2, f"HARNESS FAILURE: {error!r}"
    finally:
        cluster.stop_all()
        if os.environ.get("KEEP_DIRECTORY"):
            print("kept", directory)
        else:
            shutil.rmtree(directory, ignore_errors=True)
    print(summary, flush=True)
    sys.exit(exit_status)
