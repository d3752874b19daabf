"""Trains tree ensembles with each library, imports them, and compares the predictions.

On generated tables, whose values all have codes of their own, the integer model must predict as
the library does. On public tables, it may differ on 5% of the rows that either flags.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import warnings
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from tree_recipes import DEFAULT_RECIPES, REFUSED_RECIPES, THRESHOLD, VARIANT_RECIPES, Recipe
from tree_tables import LABEL, PUBLIC_TABLES, Table, generate_table

MAX_PUBLIC_CHANGED_SHARE = 0.05


@dataclass
class Case:
    name: str
    zkpot: Path
    table: Table
    benchmark: Path
    recipe: Recipe
    max_changed_share: float = 0.0
    expected_error: str | None = None


def run_zkpot(zkpot: Path, *arguments: object) -> Any:
    command = [str(zkpot), "--json", *map(str, arguments)]
    return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)


def create_benchmark(zkpot: Path, table: Table, path: Path, has_own_schema: bool) -> Path:
    """Reverses the columns. A schema from the training rows lacks some of the categories."""
    options = [
        item for name in table.categorical_columns for item in ("--categorical-column", name)
    ]
    for rows in [table.benchmark] if has_own_schema else [table.training, table.benchmark]:
        path = path.with_name(f"{path.name}_")
        rows[rows.columns[::-1]].to_csv(path.with_suffix(".csv"), index=False)
        report = run_zkpot(
            zkpot,
            "benchmark",
            "create",
            path.with_suffix(".csv"),
            "--label-column",
            LABEL,
            "--output",
            path,
            *options,
        )
        if "error" in report:
            raise RuntimeError(report["error"])
        options = ["--schema-from", str(path)]
    return path


def compare_import(case: Case, path: Path, arguments: list[str], expected: Any) -> tuple[bool, str]:
    output = path.with_suffix(f".{len(arguments)}")
    report = run_zkpot(
        case.zkpot,
        "model",
        "import",
        path,
        "--benchmark",
        case.benchmark,
        "--output",
        output,
        *arguments,
    )
    if case.expected_error or "error" in report:
        error = report.get("error", "imported")
        return case.expected_error is not None and case.expected_error in error, error
    predictions = output.with_name(f"{output.name}.csv")
    run_zkpot(
        case.zkpot,
        "model",
        "evaluate",
        output,
        "--benchmark",
        case.benchmark,
        "--predictions",
        predictions,
    )
    actual, expected = np.loadtxt(predictions, skiprows=1) == 1, np.asarray(expected, bool)
    changed_count, flagged_count = np.sum(actual != expected), np.sum(actual | expected)
    # The report compares with zkpot's own evaluation of the source, so both must be the library's.
    source_count = report["float"]["true_positives"] + report["float"]["false_positives"]
    errors = [changed_count, abs(source_count - expected.sum()), report["changed_row_count"]]
    is_valid = (
        0 < expected.sum() < len(expected) and max(errors) <= case.max_changed_share * flagged_count
    )
    return (
        is_valid,
        f"{changed_count} of {flagged_count} changed, {report['changed_row_count']} reported",
    )


def run_case(case: Case) -> tuple[bool, str]:
    """Checks the model's own decision rule, and then --threshold."""
    warnings.simplefilter("ignore")
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "source"
        export = case.recipe(case.table, path)
        path.write_bytes(export.content)
        results = [compare_import(case, path, export.arguments, export.predictions)]
        if export.probabilities is not None and case.expected_error is None:
            arguments = [*export.arguments, "--threshold", str(THRESHOLD)]
            results.append(compare_import(case, path, arguments, export.probabilities >= THRESHOLD))
    return all(is_valid for is_valid, _ in results), "; ".join(text for _, text in results)


def list_cases(zkpot: Path, directory: Path, seed_count: int) -> list[Case]:
    cases = []
    for table_name, load_table in PUBLIC_TABLES.items():
        table = load_table()
        benchmark = create_benchmark(zkpot, table, directory / table_name, has_own_schema=True)
        for name, recipe in DEFAULT_RECIPES.items():
            cases.append(
                Case(
                    f"{table_name} {name}",
                    zkpot,
                    table,
                    benchmark,
                    recipe,
                    MAX_PUBLIC_CHANGED_SHARE,
                )
            )
    for seed in range(seed_count):
        table = generate_table(seed)
        benchmark = create_benchmark(zkpot, table, directory / str(seed), seed % 2 == 0)
        for name, recipe in VARIANT_RECIPES.items():
            cases.append(Case(f"seed {seed} {name}", zkpot, table, benchmark, recipe))
    for name, (recipe, error) in REFUSED_RECIPES.items():
        cases.append(Case(f"refused {name}", zkpot, table, benchmark, recipe, expected_error=error))
    return cases


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("zkpot", type=Path)
    parser.add_argument("--seed-count", type=int, default=2)
    parser.add_argument("--process-count", type=int)
    arguments = parser.parse_args()
    failure_count = 0
    with (
        tempfile.TemporaryDirectory() as directory,
        ProcessPoolExecutor(arguments.process_count) as pool,
    ):
        cases = list_cases(arguments.zkpot.resolve(), Path(directory), arguments.seed_count)
        for case, (is_valid, text) in zip(cases, pool.map(run_case, cases), strict=True):
            failure_count += not is_valid
            if not is_valid or case.max_changed_share > 0:
                print("ok" if is_valid else "FAILED", f"{case.name}: {text}", flush=True)
    print(f"{len(cases) - failure_count} of {len(cases)} models passed")
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
