#!/usr/bin/env python3
"""Times `zkpot audit` on loopback, over a link with a delay, and on an export.

    zkpot-bench run experiments/audit/ledger.toml --directory ledger
    experiments/audit/measure_audit.py ledger

The validators run on a copy of the directory, so that one ledger serves several releases.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import resource
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import tomllib

# Behind a proxy, a validator listens on its usual port at this address.
PROXIED_HOST = "127.0.0.2"
CONFIG_PATH = "operator-0/operator.toml"
READ_LENGTH = 1 << 18
START_TIMEOUT_SECONDS = 120


async def forward_bytes(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_seconds: float
) -> None:
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

    async def write_chunks() -> None:
        while True:
            due_time, chunk = await chunks.get()
            await asyncio.sleep(due_time - time.monotonic())
            if not chunk or writer.is_closing():
                return writer.close()
            writer.write(chunk)

    write_task = asyncio.create_task(write_chunks())
    with contextlib.suppress(OSError):
        while chunk := await reader.read(READ_LENGTH):
            chunks.put_nowait((time.monotonic() + delay_seconds, chunk))
    chunks.put_nowait((0, b""))
    await write_task


def run_proxy(port: int, round_trip_seconds: float) -> None:
    async def forward_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        await asyncio.sleep(round_trip_seconds)  # The TCP handshake.
        with contextlib.closing(writer), contextlib.suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(PROXIED_HOST, port)
            await asyncio.gather(
                forward_bytes(reader, server_writer, round_trip_seconds / 2),
                forward_bytes(server_reader, writer, round_trip_seconds / 2),
            )

    async def accept_connections() -> None:
        await (await asyncio.start_server(forward_connection, "127.0.0.1", port)).serve_forever()

    asyncio.run(accept_connections())


@contextlib.contextmanager
def run_validators(program: Path, directory: Path, round_trip_ms: int) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for path in directory.glob("validator-*/validator.toml"):
            text = path.read_text()
            address = tomllib.loads(text)["api_listen_address"]
            port = int(address.rpartition(":")[2])
            # The genesis fixes the port. This fails if another process has taken it since.
            socket.create_server(("127.0.0.1", port)).close()
            if round_trip_ms:
                text = text.replace(address, f"{PROXIED_HOST}:{port}")
                proxy = multiprocessing.Process(target=run_proxy, args=(port, round_trip_ms / 1000))
                proxy.start()
                stack.callback(proxy.join)
                stack.callback(proxy.kill)
            config_path = path.with_name("measured.toml")
            config_path.write_text(text)
            command = [str(program), "validator", "--config", str(config_path)]
            process = subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            stack.enter_context(process)
            stack.callback(process.terminate)
        end_time = time.monotonic() + START_TIMEOUT_SECONDS
        command = [str(program), "status", "--config", CONFIG_PATH]
        while subprocess.run(command, cwd=directory, capture_output=True).returncode != 0:
            if time.monotonic() > end_time:
                raise TimeoutError("the validators did not become healthy")
            time.sleep(0.5)
        # The validators build their verifiers' tables in the background.
        time.sleep(8)
        yield


def time_audit(label: str, command: list[str], directory: Path, core_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))[:core_count]
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), *command]
    shutil.rmtree(directory / "operator-0/state", ignore_errors=True)
    start_usage, start_time = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    report = json.loads(subprocess.run(command, cwd=directory, stdout=subprocess.PIPE).stdout)
    seconds, usage = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
    if report.get("result") != "passed":
        raise RuntimeError(f"the audit did not pass: {report}")
    cpu_seconds = usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime
    print(
        f"{label}, {len(cores)} cores: {seconds:.2f} s, {cpu_seconds:.1f} CPU s, "
        f"{report['proof_count']} proofs",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--program", type=Path, default=Path("target/release/zkpot"))
    parser.add_argument("--last-round", default="10")
    parser.add_argument("--cores", type=int, nargs="+", default=[4, 32])
    arguments = parser.parse_args()
    program = arguments.program.resolve()
    options = ["--json", "--config", CONFIG_PATH]
    audit, selection = [str(program), "audit", *options], ["--last-round", arguments.last_round]
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = shutil.copytree(arguments.directory, Path(temporary_directory) / "ledger")
        for round_trip_ms in (0, 80):
            with run_validators(program, directory, round_trip_ms):
                for core_count in arguments.cores:
                    time_audit(f"{round_trip_ms} ms", audit + selection, directory, core_count)
                if round_trip_ms == 0:
                    export = [program, "ledger", "export", *options, *selection, "--output=export"]
                    subprocess.run(export, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        for core_count in arguments.cores:
            time_audit("export", [*audit, "--export=export"], directory, core_count)


if __name__ == "__main__":
    main()
