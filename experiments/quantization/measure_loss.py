"""Prints the share of predictions that rounding changes, by data set and depth.

    pip install numpy pandas scikit-learn
    python measure_loss.py ZKPOT_BINARY [TRAINING_CSV BENCHMARK_CSV LABEL_COLUMN]

Each cell is the mean and the maximum over 3 seeds, with and without balanced class weights.
"""

import itertools
import json
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from sklearn.datasets import load_breast_cancer, load_digits, make_classification

ARCHITECTURES = ["", "16", "64,32", "64,32,16", "128,128,128"]
ROW_COUNT = 40_000


def generate_datasets() -> Iterator[tuple[str, Any, Any]]:
    """Yields the name, the features and the labels of each data set."""
    measurements, diagnoses = load_breast_cancer(return_X_y=True)
    yield "breast cancer", measurements, diagnoses
    pixels, digits = load_digits(return_X_y=True)
    yield "digits", pixels, digits % 2
    features, labels = make_classification(
        ROW_COUNT,
        40,
        n_informative=12,
        n_redundant=20,
        weights=[0.85],
        flip_y=0.05,
        random_state=0,
    )
    yield "correlated", features, labels
    generator = np.random.default_rng(0)
    amounts = np.exp(2.0 * features[:, :16] / features[:, :16].std(axis=0))
    categories = np.eye(12)[np.minimum(generator.geometric(0.4, ROW_COUNT) + labels, 12) - 1]
    yield (
        "heavy tails",
        np.hstack([amounts, categories, np.ones((ROW_COUNT, 1))]),
        labels,
    )


def run_zkpot(*arguments: object) -> Any:
    command = [sys.argv[1], "--json", *map(str, arguments)]
    return json.loads(subprocess.run(command, check=True, capture_output=True).stdout)


def print_losses(name: str, training_path: Path, benchmark_path: Path, label_name: str) -> None:
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(8) as pool:
        benchmark = Path(directory, "benchmark")
        summary = run_zkpot(
            "benchmark",
            "create",
            benchmark_path,
            "--label-column",
            label_name,
            "--output",
            benchmark,
        )

        def measure_loss(case: tuple[str, int, str]) -> float:
            hidden, seed, class_weight = case
            options = ["--seed", seed, "--class-weight", class_weight]
            options += ["--output", Path(directory, f"{hidden}-{seed}-{class_weight}")]
            options += ["--hidden", hidden] if hidden else []
            report = run_zkpot("model", "train", training_path, "--benchmark", benchmark, *options)
            return float(100 * report["changed_row_count"] / summary["row_count"])

        cases = itertools.product(ARCHITECTURES, range(3), ["1", "balanced"])
        losses = np.reshape(list(pool.map(measure_loss, cases)), (len(ARCHITECTURES), -1))
        print(name, *(f"{row.mean():.3f} / {row.max():.3f}" for row in losses), sep=" | ")


def main() -> None:
    print(
        "percent changed",
        *(hidden or "logistic" for hidden in ARCHITECTURES),
        sep=" | ",
    )
    if len(sys.argv) == 5:
        print_losses("given", Path(sys.argv[2]), Path(sys.argv[3]), sys.argv[4])
    for name, features, labels in generate_datasets():
        frame = pd.DataFrame(features).add_prefix("feature_").assign(label=labels)
        with tempfile.TemporaryDirectory() as directory:
            paths = Path(directory, "training.csv"), Path(directory, "benchmark.csv")
            for offset, path in enumerate(paths):
                frame[offset::2].to_csv(path, index=False)
            print_losses(name, *paths, "label")


if __name__ == "__main__":
    main()
