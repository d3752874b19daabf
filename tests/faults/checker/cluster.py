"""The processes, files and links of a consortium in a private network namespace, and its history."""

import asyncio
import hashlib
import json
import os
import random
import signal
import ssl
import struct
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path

from formats import decode_value, read_file
from nacl.signing import SigningKey

FEATURE_COUNT = 8
COMMAND_TIMEOUT_SECONDS = 90
MODEL_OPTIONS = [
    "--hidden=",
    "--hidden 4",
    "--hidden 4 --weight-bits 16",
    "--hidden= --weight-bits 16",
    "--trees 3 --leaves 4",
    "--hidden 4,3 --weight-bits 16",
    "--hidden= --threshold 0.999",
]
# Each process has its own group id, by which the rules recognize the connections that it opens. A closed socket
# has no group, but still retransmits what it had queued, so a connection that was closed during a cut stays cut.
FIREWALL = """table ip faults {
  set cuts { typeof meta skgid . tcp dport; }
  set cut_flows { typeof tcp sport . tcp dport; flags dynamic; }
  chain mark_output {
    type filter hook output priority 0;
    meta skgid . tcp dport @cuts add @cut_flows { tcp sport . tcp dport } meta mark set 1 accept
    meta skgid >= 0 tcp sport . tcp dport @cut_flows delete @cut_flows { tcp sport . tcp dport }
    tcp sport . tcp dport @cut_flows meta mark set 1
  }
  chain drop_input { type filter hook input priority 0; meta mark 1 drop; }
}"""


@dataclass(eq=False)
class Key:
    path: Path
    public_key: str
    signing_key: SigningKey
    contexts: dict
    pem_path: Path = None

    def sign_digest(self, digest):
        return self.signing_key.sign(bytes.fromhex(digest)).signature.hex()


@dataclass(eq=False)
class Member:
    name: str
    directory: Path
    group_id: int
    key: Key
    port: int = 0
    operator: "Member" = None
    process: asyncio.subprocess.Process = None
    models: list = field(default_factory=list)
    base_offset_seconds: float = 0
    is_faulty: bool = False
    is_retired: bool = False
    binary: Path = None
    settings: str = ""
    suspended_seconds: float = 0
    proxy_address: str = ""
    recovery_key: Key = None
    hosted_banks: list = field(default_factory=list)

    @property
    def config(self):
        return f"--config {self.directory}/client.toml"

    def write_fault_field(self, index, value):
        """Sets a field of `faults` in clock_offset.c."""
        with (self.directory / "clock_offset").open("r+b") as file:
            file.seek(8 * index)
            file.write(struct.pack("<q", int(value)))

    def set_clock_offset(self, seconds):
        self.write_fault_field(0, (self.base_offset_seconds + seconds) * 1000)

    def add_suspended_time(self, seconds):
        self.suspended_seconds += seconds
        self.write_fault_field(1, self.suspended_seconds * 1000)

    def set_sync_fault(self, delay_ms=0, error_number=0):
        self.write_fault_field(2, delay_ms)
        self.write_fault_field(3, error_number)

    def send_signal(self, number):
        if self.process and self.process.returncode is None:
            with suppress(ProcessLookupError):
                os.kill(self.process.pid, number)


async def sleep_until(unix_seconds):
    await asyncio.sleep(max(0, unix_seconds - time.time()))


def write_rows(path, row_count, seed):
    generator = random.Random(seed)
    lines = [",".join([*(f"x{index}" for index in range(FEATURE_COUNT)), "label"])]
    for _ in range(row_count):
        values = [round(generator.gauss(0, 1), 4) for _ in range(FEATURE_COUNT)]
        lines.append(",".join(map(str, [*values, int(sum(values[:4]) + generator.gauss() > 1)])))
    path.write_text("\n".join(lines) + "\n")


class Cluster:
    def __init__(self, binary, directory, base_port, round_seconds):
        self.binary, self.directory, self.round_seconds = binary, directory, round_seconds
        self.first_port, self.spawn_lock = base_port, asyncio.Lock()
        self.next_port, self.next_group_id, self.file_count = base_port, 40000, 0
        self.validators, self.processes, self.cuts = [], set(), Counter()
        self.configurations, self.blob_names, self.final_round = [], set(), 0
        self.history = (directory / "history.jsonl").open("w", buffering=1)
        self.benchmark, self.listen_host = directory / "public.zkb", "127.0.0.1"
        source, self.library = Path(__file__).with_name("clock_offset.c"), directory / "clock.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.library, source], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        subprocess.run(["nft", "-f", "-"], input=FIREWALL, text=True, check=True)

    def record_event(self, kind, **fields):
        self.history.write(json.dumps({"kind": kind, "time": time.time(), **fields}) + "\n")

    def record_blob(self, data):
        name = hashlib.sha256(data).hexdigest()[:20]
        if name not in self.blob_names:
            self.blob_names.add(name)
            self.record_event("blob", name=name, data=data.hex())
        return name

    def create_path(self, suffix):
        self.file_count += 1
        (self.directory / "files").mkdir(exist_ok=True)
        return self.directory / "files" / f"{self.file_count}.{suffix}"

    def get_deadline(self, round_number):
        return self.start_time + round_number * self.round_seconds

    def get_open_round(self):
        return int((time.time() - self.start_time) // self.round_seconds) + 1

    def get_configuration(self, round_number):
        return [c for c in self.configurations if c["activation_round"] <= max(1, round_number)][-1]

    def get_committee(self, round_number):
        members = {validator.key.public_key: validator for validator in self.validators}
        return [members[v["public_key"]] for v in self.get_configuration(round_number)["validators"]]

    async def start_process(self, member, arguments):
        environment = {**os.environ, "RAYON_NUM_THREADS": "1", "TOKIO_WORKER_THREADS": "2"}
        if member:
            offset_file = str(member.directory / "clock_offset")
            environment.update(LD_PRELOAD=str(self.library), CLOCK_OFFSET_FILE=offset_file)
            if member.proxy_address:
                environment.update(FAULTY_PROXY_ADDRESS=member.proxy_address)
        # A change of group in this process would force a slow fork instead of a vfork.
        prefix = ["setpriv", "--regid", str(member.group_id), "--keep-groups"] if member else []
        with ((member.directory if member else self.directory) / "stderr.log").open("ab") as log:
            # Each start blocks the event loop. Dozens in one iteration would make this process's own requests late.
            async with self.spawn_lock:
                process = await asyncio.create_subprocess_exec(
                    *prefix, member and member.binary or self.binary, "--json", *arguments.split(),
                    stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=log,
                    env=environment, limit=1 << 22,
                )  # fmt: skip
        self.processes = {other for other in self.processes if other.returncode is None} | {process}
        return process

    async def run_command(self, member, arguments, kill_delay=COMMAND_TIMEOUT_SECONDS, **fields):
        """Runs and records a command, and returns its exit status and its report."""
        start_time, process = time.time(), await self.start_process(member, arguments)
        spawn_time = time.time()

        def kill_process():
            if process.returncode is None:
                with suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGKILL)

        timer = asyncio.get_running_loop().call_later(kill_delay, kill_process)
        output, _ = await process.communicate()
        timer.cancel()
        report = {}
        with suppress(ValueError, IndexError):
            report = json.loads(output.splitlines()[-1])
        self.record_event(
            "command", member=member and member.name, arguments=arguments, start=start_time,
            spawn=spawn_time, status=process.returncode, report=report,
            is_kill_planned=kill_delay < COMMAND_TIMEOUT_SECONDS, **fields,
        )  # fmt: skip
        return process.returncode, report

    async def require_command(self, arguments, member=None):
        status, report = await self.run_command(member, arguments)
        if status:
            raise RuntimeError(f"`{arguments}` exited with status {status}: {report}")
        return report

    async def create_key(self):
        path, pem_path, contexts = self.create_path("key"), self.create_path("pem"), {}
        report = await self.require_command(f"key generate --output {path}")
        await self.require_command(f"key export-pem {path} --output {pem_path}")
        for protocol in ("http/1.1", "zkpot/3"):
            context = contexts[protocol] = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
            context.load_cert_chain(pem_path)
            context.set_alpn_protocols([protocol])
        return Key(path, report["public_key"], SigningKey(path.read_bytes()[12:-32]), contexts, pem_path)

    def install_key(self, member, key):
        member.key = key
        os.link(key.path, member.directory / "new.key")
        os.rename(member.directory / "new.key", member.directory / "member.key")

    async def create_member(self, name):
        self.next_group_id += 1
        directory = self.directory / f"{name}.{self.next_group_id}"
        member = Member(name, directory, self.next_group_id, None)
        directory.mkdir()
        self.install_key(member, await self.create_key())
        (directory / "clock_offset").write_bytes(bytes(32))
        (directory / "client.toml").write_text('genesis = "../genesis.zkc"\nkey = "member.key"\nproxy = ""\n')
        return member

    async def create_validator(self, name, settings):
        validator = await self.create_member(name)
        validator.operator = await self.create_member(f"operator-{name}")
        validator.settings = settings
        self.write_validator_config(validator, self.allocate_port())
        self.validators.append(validator)
        return validator

    def allocate_port(self):
        self.next_port += 2
        return self.next_port - 2

    def write_validator_config(self, validator, port):
        validator.port, settings = port, validator.settings
        (validator.directory / "validator.toml").write_text(
            'genesis = "../genesis.zkc"\nsecret_key = "member.key"\ndata_directory = "data"\n'
            f'api_listen_address = "{self.listen_host}:{validator.port}"\n'
            f'peer_listen_address = "{self.listen_host}:{validator.port + 1}"\n'
            f'benchmarks = ["../public.zkb"]\napi_threads = 2\nverifier_threads = 2\n{settings}'
        )

    def format_validator(self, validator):
        return (
            f'{{ name = "{validator.name}", public_key = "{validator.key.public_key}", '
            f'operator_key = "{validator.operator.key.public_key}", '
            f'peer_address = "127.0.0.1:{validator.port + 1}", '
            f'api_url = "https://127.0.0.1:{validator.port}" }}'
        )

    async def create_bank(self, name, generator):
        bank = await self.create_member(name)
        for options in generator.sample(MODEL_OPTIONS, 3):
            rows, model = self.create_path("csv"), self.create_path("zkm")
            # Few seeds give equal models, and so ties.
            write_rows(rows, 200, generator.randrange(1, 3))
            arguments = f"model train {rows} --benchmark {self.benchmark} {options}"
            await self.require_command(f"{arguments} --output {model}")
            bank.models.append(model)
        return bank

    async def create_genesis(self, settings, lead_seconds, member=None):
        """Runs the binary of `member`, which selects the rules version."""
        self.start_time = int(time.time()) + lead_seconds
        validators = ", ".join(map(self.format_validator, self.validators))
        (self.directory / "genesis.toml").write_text(
            f"start_time = {datetime.fromtimestamp(self.start_time, UTC).isoformat()}\n"
            f"round_seconds = {self.round_seconds}\nvalidators = [{validators}]\n{settings}\n"
            'benchmarks = [{ first_round = 1, evaluation = "public", file = "public.zkb" }]\n'
        )
        path = self.directory / "genesis.zkc"
        await self.require_command(f"genesis create {self.directory}/genesis.toml --output {path}", member)
        self.configurations.append(read_file("Configuration", path))
        self.record_event("genesis", configuration=self.configurations[0])

    def write_routes(self):
        faulty = {
            v.key.public_key: {"address": v.proxy_address, "pem": str(v.key.pem_path)}
            for v in self.validators
            if v.proxy_address
        }
        ports = {v.port + 1: str(v.key.pem_path) for v in self.validators}
        (self.directory / "routes.new").write_text(
            json.dumps({"first_port": self.first_port, "faulty": faulty, "ports": ports})
        )
        os.rename(self.directory / "routes.new", self.directory / "routes.json")

    async def start_validator(self, validator):
        self.write_routes()
        arguments = f"validator --config {validator.directory}/validator.toml"
        validator.process = await self.start_process(validator, arguments)
        key, offset = validator.key.public_key, validator.base_offset_seconds
        self.record_event("start", validator=key, name=validator.directory.name, offset=offset)

    async def start_latency_proxy(self, max_delay_ms):
        script, self.listen_host = Path(__file__).with_name("latency_proxy.py"), "127.0.0.2"
        arguments = map(str, (script, self.next_port, 200, max_delay_ms))
        self.processes.add(await asyncio.create_subprocess_exec(sys.executable, *arguments))
        self.record_event("latency", max_delay_ms=max_delay_ms)

    async def stop_process(self, member, signal_number=signal.SIGKILL, **fields):
        process = member.process
        if process:
            has_exited = process.returncode is not None
            member.send_signal(signal_number)
            member.send_signal(signal.SIGCONT)
            status = await asyncio.wait_for(process.wait(), COMMAND_TIMEOUT_SECONDS)
            member.process = None
            self.record_event(
                "stop", member=member.name, signal=int(signal_number), status=status,
                has_exited=has_exited, **fields,
            )  # fmt: skip

    async def stop_processes(self):
        for process in self.processes:
            if process.returncode is None:
                with suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGKILL)
        await asyncio.gather(*(process.wait() for process in self.processes))

    def update_cuts(self, links, increment):
        """Adds or removes a reference to each cut (source member, destination port)."""
        self.cuts.update({(source.group_id, port): increment for source, port in links})
        elements = ", ".join(f"{group} . {port}" for group, port in +self.cuts)
        rules = "flush set ip faults cuts\n"
        rules += f"add element ip faults cuts {{ {elements} }}\n" if elements else ""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def limit_uplink(self, member, rate_mbit_s):
        for command in (
            "tc qdisc add dev lo root handle 1: htb",
            f"tc class add dev lo parent 1: classid 1:2 htb rate {rate_mbit_s}mbit burst 70k quantum 65536",
            f'nft insert rule ip faults mark_output meta skgid {member.group_id} meta priority set "1:2"',
        ):
            subprocess.run(command.split(), check=True)

    async def open_connection(self, validator, key, protocol="http/1.1"):
        reader, writer = await asyncio.open_connection("127.0.0.1", validator.port, ssl=key.contexts[protocol])
        certificate = writer.get_extra_info("ssl_object").getpeercert(binary_form=True)
        if bytes.fromhex(validator.key.public_key) not in certificate:
            raise RuntimeError(f"the TLS key on port {validator.port} is not the validator's")
        return reader, writer


class HttpClient:
    """One keep-alive connection. The status of a failed or timed-out request is 0."""

    def __init__(self, cluster, validator, key):
        self.cluster, self.validator, self.key, self.connection = cluster, validator, key, None

    def close_connection(self):
        if self.connection:
            self.connection[1].transport.abort()
        self.connection = None

    async def send_request(self, route, body=b"", timeout_seconds=6, is_json=False):
        accept = "application/json" if is_json else "application/octet-stream"
        head = (
            f"{'POST' if body else 'GET'} {route} HTTP/1.1\r\nHost: localhost\r\n"
            f"Accept: {accept}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        try:
            async with asyncio.timeout(timeout_seconds):
                if not self.connection:
                    self.connection = await self.cluster.open_connection(self.validator, self.key)
                reader, writer = self.connection
                writer.write(head.encode() + body)
                lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().splitlines()
                fields = dict(line.split(": ", 1) for line in lines[1:] if line)
                content = await reader.readexactly(int(fields["content-length"]))
                return int(lines[0].split()[1]), content
        except (OSError, asyncio.IncompleteReadError) as error:
            self.close_connection()
            return 0, json.dumps({"code": None, "message": repr(error)}).encode()

    async def read_route(self, route, layout, timeout_seconds=6, **fields):
        """Records a read and returns its value, or None. Without a `layout`, the value is JSON."""
        start_time = time.time()
        status, body = await self.send_request(route, b"", timeout_seconds, layout is None)
        is_binary = status == 200 and layout
        fields |= {"blob": self.cluster.record_blob(body)} if is_binary else {"json": json.loads(body)}
        self.cluster.record_event(
            "read", validator=self.validator.key.public_key, key=self.key.public_key, route=route,
            layout=layout, start=start_time, status=status, **fields,
        )  # fmt: skip
        if status == 200:
            return decode_value(layout, body) if layout else fields["json"]
