#!/usr/bin/env python3
"""Builds zkpot, Plonky3 and Groth16 provers for a 30-16-1 model and prints a Markdown comparison.

Every prover and verifier runs on one thread. The systems alternate within each pass.
"""

import argparse
import json
import math
import os
import statistics
import subprocess
from collections.abc import Callable
from pathlib import Path

EXPERIMENT_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY_DIRECTORY = EXPERIMENT_DIRECTORY.parents[1]
PLONKY3_MIN_HEIGHT = 4096
COLUMNS = {
    "prove_cpu_seconds": ("Prove, CPU s", ".2f"),
    "verify_ms": ("Verify, ms", ".1f"),
    "proof_bytes": ("Proof, bytes", ",.0f"),
    "peak_rss_mib": ("Peak RSS, MiB", ",.0f"),
}

Report = dict[str, float]


def run_cargo(directory: Path, arguments: list[str]) -> Report:
    """Runs a measuring program, after building it with the Cargo configuration of `directory`."""
    command = ["cargo", "run", "--release", "--locked", "--quiet", *arguments]
    environment = os.environ | {"RAYON_NUM_THREADS": "1"}
    report: Report = json.loads(subprocess.check_output(command, cwd=directory, env=environment))
    return report


def run_library(name: str, row_count: int, *options: str) -> Report:
    arguments = [f"--bin={name}", f"--features={name}", "--", f"--rows={row_count}", *options]
    return run_cargo(EXPERIMENT_DIRECTORY, arguments)


def run_zkpot(row_count: int) -> Report:
    arguments = ["--package=zkpot-bench", "--", "proof", f"--rows={row_count}", "--json"]
    return run_cargo(REPOSITORY_DIRECTORY, arguments)


def run_plonky3(row_count: int, neuron_count: int, max_sample_count: int) -> Report:
    """Uses the number of samples per trace row that gives the smallest trace."""

    def compute_area(sample_count: int) -> int:
        used_height = math.ceil(row_count / sample_count) * (16 // neuron_count)
        height = max(PLONKY3_MIN_HEIGHT, 1 << (used_height - 1).bit_length())
        # The weights take about as many columns as eight samples.
        return height * (sample_count + 8)

    sample_count = min(range(1, max_sample_count + 1), key=compute_area)
    options = [f"--neurons={neuron_count}", f"--samples={sample_count}"]
    return run_library("plonky3", row_count, *options)


SYSTEMS: dict[str, Callable[[int], Report]] = {
    "zkpot": run_zkpot,
    "plonky3-fast": lambda row_count: run_plonky3(row_count, 16, 16),
    "plonky3-balanced": lambda row_count: run_plonky3(row_count, 4, 8),
    "groth16": lambda row_count: run_library("groth16", row_count),
}


def format_cell(reports: list[Report], field: str) -> str:
    """Returns the median, and for a time also the range."""
    values = [report[field] for report in reports]
    style = COLUMNS[field][1]
    median = f"{statistics.median(values):{style}}"
    if len(values) == 1 or field not in ("prove_cpu_seconds", "verify_ms"):
        return median
    return f"{median} ({min(values):{style}} to {max(values):{style}})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[1_000, 10_000, 50_000, 500_000])
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--passes", type=int, default=3)
    parser.add_argument(
        "--max-groth16-rows",
        type=int,
        default=1_000,
        help="Groth16 needs about 10 CPU-seconds and 0.5 GB per 1,000 rows (default: %(default)s)",
    )
    arguments = parser.parse_args()

    print("| Rows | System |", " | ".join(title for title, _ in COLUMNS.values()), "|")
    print("| ---: | --- |" + " ---: |" * len(COLUMNS))
    for row_count in arguments.rows:
        reports: dict[str, list[Report]] = {
            name: []
            for name in arguments.systems
            if name != "groth16" or row_count <= arguments.max_groth16_rows
        }
        for _ in range(arguments.passes):
            for name, system_reports in reports.items():
                system_reports.append(SYSTEMS[name](row_count))
        for name, system_reports in reports.items():
            cells = " | ".join(format_cell(system_reports, field) for field in COLUMNS)
            print(f"| {row_count:,} | {name} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
