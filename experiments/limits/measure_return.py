"""Measures a validator that returns to a round full of registrations, and the bytes between peers.

Usage: measure_return.py BINARY_DIRECTORY RUN_DIRECTORY BANK_COUNT COUNT_PER_BANK LOAD_SECONDS

Validator 3 is down while the banks register. It returns 12 s before the deadline, and validator 2
fails 2 s later. 500 further banks then register, so each of their quorums needs validator 3.
"""

import re
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from validator_metrics import fetch_metrics

FIRST_PORT = 7000
ROUND_SECONDS = 600
LOAD_END_SECONDS = -24
RETURN_SECONDS = -12
PROBE_BANK_COUNT = 500
WORKLOAD = """
name = "return"
seed = 1
validators = 4
banks = {bank_count}
rounds = 1
round_seconds = {round_seconds}
benchmark_rows = 64
feature_count = 4
round_trip_ms = 250
models = [{{ hidden = [], share = 1.0 }}]
arrivals = [{{ share = 1.0, from = -2.0, to = -1.0 }}]
faults = [
  {{ kind = "kill", round = 1, at = {kill_at}, select = [3], duration = {duration} }},
  {{ kind = "kill", round = 1, at = -10.0, select = [2], duration = 60.0 }},
]
"""
API_URLS = [f"https://127.0.0.1:{FIRST_PORT + 2 * index + 1}" for index in range(4)]


def sleep_until(seconds: float) -> None:
    time.sleep(max(0, deadline + seconds - time.time()))


def wait_for_metric(
    index: int, name: str, is_met: Callable[[float], bool], start_seconds: float
) -> float:
    """Returns the seconds from `start_seconds` until `is_met` holds for the metric."""
    while (value := fetch_metrics(API_URLS[index]).get(name)) is None or not is_met(value):
        if time.time() > deadline + 60:
            raise TimeoutError(f"{name} of validator {index} is {value}")
        time.sleep(0.05)
    return round(time.time() - deadline - start_seconds, 2)


def start_load(name: str, *arguments: int) -> subprocess.Popen[bytes]:
    command = [binaries / "send_registrations", directory / "host/genesis.zkc", *arguments]
    with open(directory / f"{name}.txt", "w") as output:
        return subprocess.Popen([str(word) for word in command], stdout=output)


binaries, directory = map(Path, sys.argv[1:3])
bank_count, count_per_bank, load_seconds = map(int, sys.argv[3:6])
load_start = LOAD_END_SECONDS - load_seconds
deadline = int(time.time()) - load_start + 10
directory.mkdir(parents=True)
workload = WORKLOAD.format(
    bank_count=bank_count + PROBE_BANK_COUNT,
    round_seconds=ROUND_SECONDS,
    kill_at=load_start - 2,
    duration=RETURN_SECONDS - load_start + 2,
)
(directory / "return.toml").write_text(workload)
options = f"--hosts 127.0.0.1 --host-index 0 --start-time {deadline - ROUND_SECONDS}".split()
host_command = [str(binaries / "zkpot-bench"), "host", str(directory / "return.toml"), *options]
processes = [subprocess.Popen([*host_command, "--directory", str(directory / "host")])]
try:
    sleep_until(load_start - 1)
    processes.append(
        start_load("bulk", 0, bank_count, count_per_bank, load_start, LOAD_END_SECONDS)
    )
    processes.append(start_load("probe", bank_count, PROBE_BANK_COUNT, 1, -9, -1))
    sleep_until(RETURN_SECONDS - 1)
    samples = [fetch_metrics(url) for url in API_URLS[:3]]
    admitted_count = samples[0]["admitted_transactions"]
    sent_megabytes = [round(sample["peer_sent_bytes_total"] / 1e6, 1) for sample in samples]
    print(f"{admitted_count:.0f} admissions; MB sent to peers: {sent_megabytes}")
    sleep_until(RETURN_SECONDS)
    seconds = wait_for_metric(3, "recovering", lambda value: value == 0, RETURN_SECONDS)
    print(f"validator 3 votes after {seconds} s")
    seconds = wait_for_metric(3, "admitted_transactions", admitted_count.__le__, RETURN_SECONDS)
    print(f"it has the admissions after {seconds} s")
    seconds = wait_for_metric(0, "reported_round", lambda value: value == 1, 0)
    print(f"the round is reported {seconds} s after its deadline")
    config = directory / "host/operator-0/operator.toml"
    show_command = [str(binaries / "zkpot"), "--json", "ledger", "show", "--config", str(config)]
    recorded_ids = set(
        re.findall(r"[0-9a-f]{64}", subprocess.check_output(show_command, text=True))
    )
    for name in ["bulk", "probe"]:
        rows = [line.split() for line in (directory / f"{name}.txt").read_text().splitlines()]
        saved_rows = [row for row in rows if row[1] == "saved"]
        missing_count = sum(row[2] not in recorded_ids for row in saved_rows)
        latencies = sorted(int(row[0]) for row in saved_rows)
        print(
            f"{name}: {len(saved_rows)} of {len(rows)} saved, {missing_count} not recorded,"
            f" p99 {latencies[len(latencies) * 99 // 100]} ms"
        )
finally:
    for process in processes:
        process.terminate()
        process.wait()
