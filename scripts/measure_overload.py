#!/usr/bin/env python3
"""Runs a workload with the validators and the load generator on separate cores, and prints JSON.

It counts the connections and bytes of the whole network namespace, so run it in one of its own:
`.ci/isolate-network scripts/measure_overload.py workloads/slow-quorum.toml`.
`--generator-percent` starves the sender, as a hypervisor does that takes the rest of its time.
"""

import argparse
import json
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any

import tomllib

THROTTLE_PERIOD_SECONDS = 0.1
ETHERTYPE_IPV4 = 0x0800
SO_RCVBUFFORCE = 33


class PayloadCounter:
    """Counts the TCP payload that the loopback device delivers to one port."""

    def __init__(self, port: int) -> None:
        self.byte_count = 0
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
        capture.bind(("lo", ETHERTYPE_IPV4))
        threading.Thread(target=self.count_packets, args=(capture, port), daemon=True).start()

    def count_packets(self, capture: socket.socket, port: int) -> None:
        while header := capture.recv(40):
            length, protocol, destination, offset = struct.unpack_from("!2xH5xB12xH8xB", header)
            if protocol == socket.IPPROTO_TCP and destination == port:
                self.byte_count += length - 20 - 4 * (offset >> 4)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--bench", default="target/release/zkpot-bench")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--cache-directory")
    parser.add_argument("--validator-cores", default="0-3")
    parser.add_argument("--generator-cores", default="4-5")
    parser.add_argument("--generator-percent", type=float, default=100)
    parser.add_argument("--startup-seconds", type=int, default=20)
    parser.add_argument("--first-port", type=int, default=7000)
    parser.add_argument("--watched-validator", type=int, help="counts the bytes that its API gets")
    parser.add_argument("--log", type=Path, help="receives the output of both processes")
    return parser.parse_args()


def read_network_counters() -> dict[str, int]:
    lines = [
        line.split()
        for name in ("snmp", "netstat")
        for line in Path("/proc/net", name).read_text().splitlines()
    ]
    pairs = zip(lines[::2], lines[1::2], strict=True)
    return {
        names[0] + name: int(value)
        for names, values in pairs
        for name, value in zip(names[1:], values[1:], strict=True)
    }


def throttle_until_exit(process: subprocess.Popen[bytes], percent: float, end_time: float) -> None:
    while percent < 100 and process.poll() is None and time.time() < end_time:
        process.send_signal(signal.SIGSTOP)
        time.sleep(THROTTLE_PERIOD_SECONDS * (1 - percent / 100))
        process.send_signal(signal.SIGCONT)
        time.sleep(THROTTLE_PERIOD_SECONDS * percent / 100)
    process.wait()


def compute_throughput(trace: list[dict[str, Any]]) -> float:
    """Returns the receipts per second from the first submission to the last receipt."""
    saved = [row for row in trace if row["outcome"] == "saved"]
    if not saved:
        return 0.0
    start_us: float = min(row["scheduled_unix_us"] for row in trace)
    end_us: float = max(row["scheduled_unix_us"] + 1000 * row["end_ms"] for row in saved)
    return round(1e6 * len(saved) / (end_us - start_us), 1)


def run_workload(arguments: argparse.Namespace, directory: Path) -> dict[str, Any]:
    workload = tomllib.loads(arguments.workload.read_text()) | tomllib.loads(
        "\n".join(arguments.set)
    )
    options = [str(arguments.workload), *(f"--set={setting}" for setting in arguments.set)]
    cache = [f"--cache-directory={arguments.cache_directory}"] if arguments.cache_directory else []
    with (arguments.log or directory / "log").open("w") as log:
        subprocess.run(
            [arguments.bench, "prepare", *options, *cache], check=True, stdout=log, stderr=log
        )

        def start_bench(cores: str, *words: str) -> subprocess.Popen[bytes]:
            command = ["taskset", "-c", cores, arguments.bench, *words, *options]
            return subprocess.Popen(command, stdout=log, stderr=log)

        first_arrival = min(arrivals["from"] for arrivals in workload["arrivals"])
        first_event = min([first_arrival, *(fault["at"] for fault in workload.get("faults", []))])
        deadline = int(time.time() + arguments.startup_seconds - first_event)
        start_time = deadline - workload["round_seconds"]
        options += [
            "--hosts=127.0.0.1",
            f"--start-time={start_time}",
            f"--first-port={arguments.first_port}",
        ]
        host = start_bench(
            arguments.validator_cores, "host", "--host-index=0", f"--directory={directory}/host"
        )
        outputs = [f"--summary={directory}/summary", f"--trace={directory}/trace"]
        generator = start_bench(arguments.generator_cores, "run", *cache, *outputs)
        try:
            index = arguments.watched_validator
            counter = (
                None if index is None else PayloadCounter(arguments.first_port + 2 * index + 1)
            )
            before = read_network_counters()
            time.sleep(max(0, deadline + first_arrival - time.time()))
            throttle_until_exit(generator, arguments.generator_percent, deadline + 60)
            after = read_network_counters()
        finally:
            for process in (generator, host):
                process.terminate()
                process.send_signal(signal.SIGCONT)
                process.wait()
    summary = json.loads((directory / "summary").read_text())
    trace = [json.loads(line) for line in (directory / "trace").read_text().splitlines()]
    return {
        "submissions": len(trace),
        "on_time_missing": summary["on_time_missing"],
        "receipt_ms": summary["receipt_ms"],
        "finality_ms": summary["finality_ms"],
        "receipts_per_second": compute_throughput(trace),
        "connections": after["Tcp:ActiveOpens"] - before["Tcp:ActiveOpens"],
        "bytes_per_submission": counter and counter.byte_count // len(trace),
        "violations": len(summary["violations"]),
        "generator_errors": summary.get("generator_errors", []),
    }


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        print(json.dumps(run_workload(parse_arguments(), Path(directory))))


if __name__ == "__main__":
    main()
