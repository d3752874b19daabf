"""Fits the prices in `crates/zkpot-proof/src/resources` to runs of the example `profile_prover`.

Usage: fit_prices.py LOG. Each line of LOG has a label, `::`, and the two output lines of one run.
"""

import json
import re
import sys
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from scipy.optimize import nnls

# For each count, in the order of `list_terms`, the phases that it can explain. `*` stands for all.
FOREST_COUNTS = {
    "proofs": "*",
    "levels": "*",
    "code tables": "codes",
    "uncached code tables": "codes",
    "columns": "witness commit opening",
    "table rows": "opening",
    "digit samples": "witness commit digits opening leaves slots",
    "leaf factors": "leaves",
    "long products": "leaves",
    "slot polynomials": "slots",
    "branches": "witness row_lists low_codes high_codes low_features middle_features high_features",
    "slots": "low_codes high_codes",
    "list visits": "low_codes high_codes low_features middle_features high_features",
    "list builds": "row_lists",
    "bitmaps": "witness",
    "rows": "*",
    "row factors": "merges lookups high_features leaves low_codes witness",
    "leaf lookups": "witness",
    "cells": "witness codes indicators opening",
    "stored lookups": "lookups",
    "bucket additions": "low_codes high_codes",
    "listed additions": "low_features middle_features high_features",
    "code products": "high_codes",
    "first dense lookups": "low_features",
    "first sparse lookups": "low_features",
    "middle dense lookups": "middle_features",
    "middle sparse lookups": "middle_features",
    # Only `check_prover_bounds` has forests with many of these, and gives their price.
    "further terms": "",
}
NETWORK_COUNTS = {
    "proofs": "*",
    "columns": "witness commit opening",
    "planes": "witness commit lanes samples",
    "rows": "*",
    "samples": "*",
    "cells": "witness lanes opening",
    "products": "witness",
}


@dataclass
class Run:
    label: str
    seconds: float
    phases: dict[str, float]
    speeds: list[float]
    counts: list[float]


def parse_run(line: str) -> Run:
    label, output = line.split("::")
    phases = {name: float(time) for name, time in re.findall(r"(\w+) ([\d.]+)/\d+", output)}
    speeds, counts = map(json.loads, re.findall(r"\[.*?\]", output))
    if len(counts) == len(FOREST_COUNTS):
        # One count covers the product sumchecks of both phases.
        phases["leaves"] += phases.pop("samples")
    return Run(label, sum(phases.values()), phases, speeds, counts)


def fit_prices(runs: list[Run], count_phases: dict[str, str]) -> None:
    """Minimizes each phase's errors relative to the whole proofs' times."""
    prices = np.zeros((len(count_phases), 2))
    seconds = np.array([run.seconds for run in runs])
    operations = np.array([np.outer(run.counts, run.speeds) / 1e9 for run in runs])
    for phase in {phase for run in runs for phase in run.phases}:
        mask = [names == "*" or phase in names.split() for names in count_phases.values()]
        matrix = operations[:, mask].reshape(len(runs), -1) / seconds[:, None]
        scales = np.linalg.norm(matrix, axis=0) + 1e-30
        times = np.array([run.phases.get(phase, 0) for run in runs]) / seconds
        prices[mask] += (nnls(matrix / scales, times)[0] / scales).reshape(-1, 2)
    for name, (vector_price, scalar_price) in zip(count_phases, prices, strict=True):
        print(f"{name}: [{vector_price:.2g}, {scalar_price:.2g}]")
    for run, estimate in zip(runs, (operations * prices).sum(axis=(1, 2)), strict=True):
        print(f"{run.label}{run.seconds:.2f} s, estimate {estimate / run.seconds - 1:+.0%}")


def main() -> None:
    runs = [parse_run(line) for line in Path(sys.argv[1]).read_text().splitlines()]
    for count_phases in (FOREST_COUNTS, NETWORK_COUNTS):
        fit_prices([run for run in runs if len(run.counts) == len(count_phases)], count_phases)


if __name__ == "__main__":
    main()
