"""Imports generated graphs with zkpot and compares its predictions with onnxruntime's.

The label of each row is onnxruntime's prediction. So an imported graph's float score must have no
error, and its changed rows must be exactly the errors of the integer model.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from graphs import FEATURE_COUNT, Case, generate_case

ROW_COUNT = 400
MIN_IMPORTED_SHARE = 0.6


@dataclass
class Result:
    seed: int
    operators: set[str]
    refusal: str | None = None
    failure: str | None = None


def generate_rows(seed: int, case: Case) -> Any:
    rng = np.random.default_rng(seed)
    rows = rng.integers(-3, 4, (ROW_COUNT, FEATURE_COUNT)).astype(float)
    if not np.issubdtype(case.input_type, np.integer):
        rows += rng.integers(0, 2, rows.shape) / 2
    if case.has_imputer:
        rows[rng.random(rows.shape) < 0.01] = np.nan
    return rows


def predict_labels(case: Case, rows: Any) -> Any:
    """Applies the decision rules of docs/models.md to onnxruntime's output."""
    options = onnxruntime.SessionOptions()
    options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
    options.intra_op_num_threads = 1
    options.log_severity_level = 3
    session = onnxruntime.InferenceSession(
        case.model.SerializeToString(), options, providers=["CPUExecutionProvider"]
    )
    (output,) = session.run(None, {"x": rows.astype(case.input_type)})
    if isinstance(output, list):
        output = np.array([[row[0], row[1]] for row in output], np.float32)
    output = output.reshape(ROW_COUNT, -1)
    if case.output_kind == "label":
        labels = output[:, 0] if output.dtype == object else output[:, 0].astype(int).astype(str)
        return labels == (case.positive_label or "1")
    if output.shape[1] == 2 and case.threshold is None:
        return output[:, 1] >= output[:, 0]
    threshold = case.threshold or 0.5
    if case.output_kind == "logit":
        logits = np.diff(output)[:, 0] if output.shape[1] == 2 else output[:, 0]
        return logits >= np.log(threshold / (1 - threshold))
    probabilities = np.exp(output) if case.output_kind == "log_probability" else output
    return probabilities[:, -1] >= threshold


def compare_case(zkpot: Path, seed: int) -> Result:
    case = generate_case(seed)
    result = Result(seed, {node.op_type for node in case.model.graph.node})
    rows = generate_rows(seed, case)
    table = np.column_stack([rows, predict_labels(case, rows)])
    options = [f"--threshold={case.threshold}"] if case.threshold else []
    options += [f"--positive-label={case.positive_label}"] if case.positive_label else []
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "graph").write_bytes(case.model.SerializeToString())
        np.savetxt(Path(directory, "rows"), table, "%g", ",", header="a,b,c,d,label", comments="")
        run_command = partial(subprocess.run, cwd=directory, capture_output=True, text=True)
        arguments = "benchmark create rows --label-column label --output benchmark"
        run_command([zkpot, *arguments.split(), *["--fill-missing"] * (seed % 2)], check=True)
        arguments = "model import graph --benchmark benchmark --output model --json"
        process = run_command([zkpot, *arguments.split(), "--benchmark-column-order", *options])
    if process.returncode == 1:
        result.refusal = re.sub(r'"[^"]*"|\d+', "_", process.stderr.splitlines()[0].split(";")[0])
    elif process.returncode != 0:
        result.failure = f"exit status {process.returncode}: {process.stderr}"
    else:
        report = json.loads(process.stdout)
        source_error_count, integer_error_count = (
            score["false_positives"] + score["false_negatives"]
            for score in [report["float"], report]
        )
        if source_error_count > 0 or report["changed_row_count"] != integer_error_count:
            result.failure = (
                f"the float model differs from onnxruntime on {source_error_count} rows and the "
                f"integer model on {integer_error_count}; {report['changed_row_count']} reported"
            )
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("zkpot", type=Path)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--graph-count", type=int, default=2000)
    arguments = parser.parse_args()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.graph_count)
    with ProcessPoolExecutor(4) as executor:
        results = list(executor.map(partial(compare_case, arguments.zkpot.resolve()), seeds))

    for refusal, count in Counter(item.refusal for item in results if item.refusal).most_common():
        print(f"{count:6} refused: {refusal}")
    matches = [item for item in results if not item.refusal and not item.failure]
    failures = [f"seed {item.seed}: {item.failure}" for item in results if item.failure]
    print(f"{len(matches)} of {len(results)} graphs match onnxruntime, and {len(failures)} differ")
    # An importer that refuses everything must not pass.
    if len(matches) < MIN_IMPORTED_SHARE * len(results):
        failures.append(f"fewer than {MIN_IMPORTED_SHARE:.0%} of the graphs were imported")
    operators = {name for item in results for name in item.operators}
    if refused_operators := operators.difference(*(item.operators for item in matches)):
        failures.append(f"no graph with {sorted(refused_operators)} was imported")
    if failures:
        sys.exit("\n".join(failures))


if __name__ == "__main__":
    main()
