"""Generated rows and local consortia. The package must be installed, with its command."""

import itertools
import json
import signal
import subprocess
import sysconfig
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest
from sklearn.linear_model import LogisticRegression
from zkpot import Bank, Benchmark, Model

COMMAND = Path(sysconfig.get_path("scripts")) / "zkpot"
LONG_ROUND_SECONDS = 3600


def run_command(*arguments: object) -> Any:
    """Returns the JSON output of a successful command."""
    return json.loads(subprocess.check_output([COMMAND, "--json", *map(str, arguments)]))


def generate_rows(row_count: int, seed: int) -> pd.DataFrame:
    """Returns columns of different scales, on which the label `fraud` depends unequally."""
    rng = np.random.default_rng(seed)
    values = rng.normal(size=(row_count, 4))
    risk = values @ [2.0, -1.0, 0.5, 0.0] + 0.3 * rng.normal(size=row_count)
    columns = ["amount", "account age", "hour", "noise"]
    frame = pd.DataFrame(values * [3, 2, 1, 1] + [5, 0, -2, 0], columns=columns)
    return frame.assign(fraud=(risk > 1.5).astype(int))


def split_labels(rows: pd.DataFrame) -> tuple[pd.DataFrame, pd.Series]:
    return rows.drop(columns="fraud"), rows["fraud"]


def create_model(benchmark: Benchmark, seed: int = 1) -> Model:
    classifier = LogisticRegression().fit(*split_labels(generate_rows(500, seed)))
    return Model.from_estimator(classifier, benchmark)


class Devnet:
    """A running `zkpot devnet`, which gives each caller an unused bank."""

    def __init__(self, directory: Path, process_ids: list[int]) -> None:
        self.directory = directory
        self.process_ids = process_ids
        self.bank_indexes = itertools.count()

    def allocate_config(self) -> Path:
        return self.directory / f"bank-{next(self.bank_indexes)}" / "bank.toml"

    def open_bank(self, retry_seconds: int = 10) -> Bank:
        return Bank(self.allocate_config(), retry_seconds=retry_seconds)


@contextmanager
def run_process(*arguments: object) -> Iterator["subprocess.Popen[str]"]:
    """Runs a command until the block ends, and then interrupts it."""
    command = [str(argument) for argument in (COMMAND, "--json", *arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.send_signal(signal.SIGINT)


@contextmanager
def run_devnet(
    directory: Path, benchmark: Benchmark, round_seconds: int, *options: str
) -> Iterator[Devnet]:
    benchmark.save(directory / "benchmark.zkb")
    paths = "--directory", directory / "devnet", "--benchmark", directory / "benchmark.zkb"
    sizes = "--validators", 4, "--banks", 40, "--round-seconds", round_seconds
    with run_process("devnet", *paths, *sizes, *options) as process:
        assert process.stdout is not None
        validators = json.loads(process.stdout.readline())["validators"]
        yield Devnet(directory / "devnet", [validator["process_id"] for validator in validators])


@pytest.fixture(scope="session")
def benchmark_rows() -> pd.DataFrame:
    return generate_rows(2000, seed=0)


@pytest.fixture(scope="session")
def benchmark(benchmark_rows: pd.DataFrame) -> Benchmark:
    return Benchmark.from_rows(benchmark_rows, "fraud")


@pytest.fixture(scope="session")
def devnet(tmp_path_factory: pytest.TempPathFactory, benchmark: Benchmark) -> Iterator[Devnet]:
    """Round 1 stays open."""
    with run_devnet(tmp_path_factory.mktemp("long"), benchmark, LONG_ROUND_SECONDS) as devnet:
        yield devnet


@pytest.fixture(scope="session")
def fast_devnet(tmp_path_factory: pytest.TempPathFactory, benchmark: Benchmark) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("fast"), benchmark, 2) as devnet:
        yield devnet
