"""Shared by the scripts: argument parsing, exit statuses, commands and a generated table."""

import json
import os
import subprocess
import sys
import tempfile
import traceback
import warnings

import numpy as np
import pandas as pd

CATEGORICAL_COLUMNS = ["country", "mcc"]
NUMERIC_COLUMNS = ["amount", "hour", "velocity", "distance"]
BINARY = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else ""


def run_script(check_behaviour):
    """Runs `check_behaviour(is_control)`, which returns (is_bug_shown, message), and exits."""
    warnings.simplefilter("ignore")
    try:
        with tempfile.TemporaryDirectory() as directory:
            os.chdir(directory)
            is_bug_shown, message = check_behaviour("--control" in sys.argv[2:])
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS FAILURE: {error!r}")
        sys.exit(2)
    print(("BUG: " if is_bug_shown else "OK: ") + " ".join(message.split()))
    sys.exit(int(is_bug_shown))


def run_command(*arguments, may_fail=False):
    """Returns the command's JSON, which has the key `error` only if `may_fail` is set."""
    result = subprocess.run([BINARY, "--json", *map(str, arguments)], capture_output=True, text=True, timeout=120)
    if result.returncode not in ((0, 1) if may_fail else (0,)):
        raise RuntimeError(f"{arguments}: {result.stdout} {result.stderr}")
    return json.loads(result.stdout)


def create_benchmark(features, labels, categorical_columns=(), path="public.zkb"):
    """Writes the benchmark `path` and its `.values` file, and returns the report."""
    features.assign(Class=labels).to_csv(f"{path}.csv", index=False)
    options = [item for name in categorical_columns for item in ("--categorical-column", name)]
    return run_command("benchmark", "create", f"{path}.csv", "--label-column", "Class", *options, "--output", path)


def read_predictions(model_path, benchmark_path):
    """Returns the integer model's prediction for each row of the benchmark."""
    path = f"{model_path}.csv"
    run_command("model", "evaluate", model_path, "--benchmark", benchmark_path, "--predictions", path)
    return pd.read_csv(path)["prediction"].to_numpy(bool)


def compare_predictions(actual, expected):
    """Returns the changed rows, the flagged rows, and whether they exceed the limit of an import."""
    expected = np.ravel(expected).astype(bool)
    changed_count, flagged_count = int((actual != expected).sum()), int((actual | expected).sum())
    return changed_count, flagged_count, changed_count > 5 and 10 * changed_count > flagged_count


def generate_table(row_count, seed):
    """Returns the features and the labels of `row_count` transactions."""
    rng = np.random.default_rng(seed)
    country_risks = {"CH": -1, "DE": 0, "FR": 1.5, "GB": -1.5, "IT": 2}
    mcc_risks = {742: 1.5, 4829: -1.5, 5411: -1, 5812: 0, 7995: 2}
    features = pd.DataFrame(
        {
            "amount": rng.lognormal(3.5, 1, row_count).round(2),
            "hour": rng.integers(0, 24, row_count),
            "velocity": rng.normal(size=row_count).round(2),
            "distance": rng.normal(size=row_count).round(2),
            "country": rng.choice(list(country_risks), row_count),
            "mcc": rng.choice(list(mcc_risks), row_count),
        }
    )
    scores = (
        0.6 * np.log(features["amount"])
        + 1.2 * (features["hour"] < 6)
        + 2 * features["velocity"]
        - features["distance"]
        + features["country"].map(country_risks)
        + features["mcc"].map(mcc_risks)
    )
    return features, (scores + 0.4 * rng.logistic(size=row_count) > 5.5).astype(int)


def check_estimators(cases):
    """Imports each (name, estimator, benchmark, expected predictions) with the Python package."""
    import zkpot

    failed_names = []
    for name, estimator, benchmark, expected in cases:
        try:
            actual = zkpot.Model.from_estimator(estimator, benchmark).predict(benchmark)
            changed_count, flagged_count, has_failed = compare_predictions(actual, expected)
            print(f"{name}: {changed_count} of {flagged_count} flagged rows differ")
        except zkpot.ZkpotError as error:
            has_failed = True
            print(f"{name}: {type(error).__name__}: {str(error)[:220]}")
        if has_failed:
            failed_names.append(name)
    return bool(failed_names), f"{len(failed_names)} of {len(cases)} imports failed: {failed_names}"
