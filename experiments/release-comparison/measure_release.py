#!/usr/bin/env python3
"""Times proving, verification, an audit and receipts, with commands that every release has.

Run this file in the checkout of each release, alternately:

    cargo build --release --bin zkpot --bin zkpot-bench
    measure_release.py prepare    # once: caches the proofs, and exports a ledger
    measure_release.py measure    # prints one line of JSON
"""

import argparse
import json
import resource
import shutil
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
WORKLOADS = {
    "steady": SCRIPT_DIRECTORY / "steady.toml",
    "burst": SCRIPT_DIRECTORY.parent / "receipt-path/short-last-seconds.toml",
}
ZKPOT, BENCH = "target/release/zkpot", "target/release/zkpot-bench"
LEDGER_DIRECTORY = Path("target/comparison/ledger")
EXPORT_DIRECTORY = LEDGER_DIRECTORY / "export"
CACHE = "--cache-directory", "target/comparison/proofs"
CONFIG = "--config", LEDGER_DIRECTORY / "operator-0/operator.toml"


def run_command(*arguments: str | Path) -> Any:
    result = subprocess.run([*arguments, "--json"], capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments} failed: {result.stderr[-600:]} {result.stdout[-900:]}")
    return json.loads(result.stdout or "null")


def prepare_inputs() -> None:
    for path in WORKLOADS.values():
        run_command(BENCH, "prepare", path, *CACHE)
    shutil.rmtree(LEDGER_DIRECTORY, ignore_errors=True)
    workload = SCRIPT_DIRECTORY / "ledger.toml"
    run_command(BENCH, "run", workload, *CACHE, "--directory", LEDGER_DIRECTORY)
    with ExitStack() as stack:
        for path in LEDGER_DIRECTORY.glob("validator-*/validator.toml"):
            command = [ZKPOT, "validator", "--config", str(path)]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.terminate)
        # The validators recover, and build their verifiers' tables.
        time.sleep(10)
        options = "--last-round", "3", "--output", EXPORT_DIRECTORY
        run_command(ZKPOT, "ledger", "export", *CONFIG, *options)


def measure_audit() -> dict[str, float]:
    """Audits the export on four cores."""
    start_usage, start_time = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    pinning = "taskset", "--cpu-list", "0-3"
    report = run_command(*pinning, ZKPOT, "audit", *CONFIG, "--export", EXPORT_DIRECTORY)
    seconds, usage = time.monotonic() - start_time, resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu_seconds = usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime
    return {"seconds": seconds, "cpu_seconds": cpu_seconds, "proof_count": report["proof_count"]}


def measure_workload(path: Path) -> dict[str, float]:
    summary = run_command(BENCH, "run", path, *CACHE)
    return {
        "receipt_p50_ms": summary["receipt_ms"]["p50"],
        "receipt_p99_ms": summary["receipt_ms"]["p99"],
        "finality_ms": summary["finality_ms"]["max"],
        "missing_count": summary["on_time_missing"],
        "validator_cpu_seconds": summary["validator_cpu_seconds"],
        "validator_mib": summary["validator_peak_rss_mib"],
    }


def print_measurements() -> None:
    proof = run_command(BENCH, "proof", "--hidden", "16", "--threads", "1", "--repeats", "5")
    names = "prove_cpu_seconds", "verify_ms", "batch_verify_ms", "proof_bytes"
    groups = {
        "proof": {name: proof[name] for name in names if name in proof},
        "audit": measure_audit(),
        **{name: measure_workload(path) for name, path in WORKLOADS.items()},
    }
    for figures in groups.values():
        figures.update({name: round(value, 3) for name, value in figures.items()})
    print(json.dumps(groups))


def main() -> None:
    steps = {"prepare": prepare_inputs, "measure": print_measurements}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=steps)
    steps[parser.parse_args().step]()


if __name__ == "__main__":
    main()
