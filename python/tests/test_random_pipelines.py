"""Random preprocessing of a bank, whose model's import must be exact, asked about or refused.

The expected predictions come from the bank's own functions. ZKPOT_PIPELINE_SEEDS=FIRST:END selects
other seeds, and ZKPOT_PIPELINE_COMMAND another release's command.
"""

import json
import os
import subprocess
from dataclasses import dataclass, field

import catboost
import lightgbm
import numpy as np
import pandas as pd
import pytest
import skl2onnx
import xgboost
from conftest import COMMAND
from sklearn.compose import make_column_transformer
from sklearn.ensemble import RandomForestClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder
from zkpot import Benchmark, Model

SEEDS = range(*map(int, os.environ.get("ZKPOT_PIPELINE_SEEDS", "0:40").split(":")))
IMPORT_COMMAND = os.environ.get("ZKPOT_PIPELINE_COMMAND", COMMAND)
TOLERATED_CHANGE_COUNT = 5
NAMES = ["channel", "Merchant Code", "grade", "country_id", "MCC", "risk-band", "Zone"]
WORDS = ["pos", "web", "atm", "moto", "app", "Visa", "DE", "CH", "gift", "wire", "sepa", "cash"]
WORD_FILLS = ["missing", "Missing", "unknown", "__missing__", "?", "UNK", "not given", "other"]
NUMBER_FILLS = [-999, -1, 0, 99, 9999, 999_999]


@dataclass
class Column:
    """A column of categories, and how the bank and the consortium treat it."""

    name: str
    levels: list
    effects: np.ndarray = field(repr=False)
    missing_share: float
    fill: object
    is_ordered: bool
    is_categorical: bool

    def list_categories(self):
        return [*self.levels, *([] if self.fill is None else [self.fill])]


def generate_column(rng, name, library):
    count, kind = int(rng.integers(2, 12)), rng.integers(4 if library == "lightgbm" else 3)
    levels = [
        lambda: rng.choice(WORDS, count, replace=False).tolist(),
        lambda: (np.arange(count) + rng.integers(3)).tolist(),
        lambda: sorted(rng.choice(range(700, 9000), count, replace=False).tolist()),
        lambda: (np.arange(1, count + 1) * 5.1).astype(rng.choice(["f4", "f8"])).tolist(),
    ][kind]()
    fills = [fill for fill in (NUMBER_FILLS if kind else WORD_FILLS) if fill not in levels]
    missing_share = rng.choice([0, 0.15])
    is_filled = missing_share > 0 and (library in ("catboost", "onnx") or rng.random() < 0.6)
    return Column(
        name,
        levels,
        rng.normal(size=count + 1) * 1.5,
        missing_share,
        fills[rng.integers(len(fills))] if is_filled else None,
        is_ordered=library == "lightgbm" and rng.random() < 0.3,
        is_categorical=kind == 0 or rng.random() < 0.5,
    )


def generate_table(rng, columns, row_count, unused_count):
    """Returns the original rows and their labels. The last `unused_count` levels have no row."""
    rows = {"amount": rng.normal(size=row_count).round(1)}
    margins = rows["amount"] + rng.logistic(size=row_count) / 2
    for column in columns:
        indexes = rng.integers(max(len(column.levels) - unused_count, 2), size=row_count)
        indexes[rng.random(row_count) < column.missing_share] = -1
        rows[column.name] = pd.Series(np.array([*column.levels, None], object)[indexes])
        margins += column.effects[indexes]
    return pd.DataFrame(rows), margins


def preprocess_rows(rows, columns, library):
    features = rows.copy()
    for column in columns:
        cells = [column.fill if pd.isna(cell) else cell for cell in rows[column.name]]
        if library in ("catboost", "onnx"):
            features[column.name] = cells
        else:
            categories = column.list_categories()
            features[column.name] = pd.Categorical(cells, categories, ordered=column.is_ordered)
    return features


def fit_and_save(library, features, labels, names, path):
    if library == "lightgbm":
        model = lightgbm.LGBMClassifier(n_estimators=15, n_jobs=1, verbose=-1)
        model.fit(features, labels).booster_.save_model(path)
    elif library == "xgboost":
        model = xgboost.XGBClassifier(n_estimators=15, n_jobs=1, enable_categorical=True)
        model.fit(features, labels).save_model(path)
    elif library == "catboost":
        model = catboost.CatBoostClassifier(
            15, one_hot_max_size=255, thread_count=1, verbose=0, allow_writing_files=False
        )
        model.fit(features, labels, cat_features=names).save_model(str(path), format="json")
    else:
        steps = [(OneHotEncoder(handle_unknown="ignore"), [name]) for name in names]
        encoder = make_column_transformer(*steps, remainder="passthrough", sparse_threshold=0)
        model = make_pipeline(encoder, RandomForestClassifier(5, max_depth=6, random_state=0))
        graph = skl2onnx.to_onnx(model.fit(features, labels), features[:1])
        path.write_bytes(graph.SerializeToString())
    return model


def list_answers(rows, columns, library, directory):
    """Returns the options with which the bank answers a question, the fewest first."""
    fills = [
        f"--missing-category={column.name}" + ("" if column.fill is None else f"={column.fill}")
        for column in columns
    ]
    lists = dict.fromkeys(rows.columns)
    if library != "onnx":
        lists |= {column.name: column.list_categories() for column in columns}
    (directory / "categories.json").write_text(json.dumps(lists))
    fills.append("--missing-value=nan")
    return [[], fills[:-1], fills, [*fills, "--categories", directory / "categories.json"]]


@pytest.mark.parametrize("seed", SEEDS)
def test_import_has_the_predictions_of_the_banks_pipeline(seed, tmp_path, record_property):
    rng = np.random.default_rng(seed)
    library = ["lightgbm", "xgboost", "lightgbm", "catboost", "onnx"][seed % 5]
    names = rng.choice(NAMES, rng.integers(1, 4), replace=False).tolist()
    columns = [generate_column(rng, name, library) for name in names]
    unused_count = int(rng.random() < 0.3)
    training_rows, margins = generate_table(rng, columns, 2000, unused_count)
    rows, row_margins = generate_table(rng, columns, 2000, unused_count)
    other_count = rng.choice([1, 2, 7])
    order = rng.permutation(["amount", "extra", *names])
    training_rows, rows = (
        table.assign(extra=rng.integers(other_count, size=2000))[order]
        for table in (training_rows, rows)
    )
    boundary = np.quantile(margins, 0.7)
    path = tmp_path / "model.json"
    features = preprocess_rows(training_rows, columns, library)
    model = fit_and_save(library, features, (margins > boundary).astype(int), names, path)
    expected = np.ravel(model.predict(preprocess_rows(rows, columns, library))) == 1

    rows.assign(fraud=(row_margins > boundary).astype(int)).to_csv(tmp_path / "rows", index=False)
    categorical_names = [column.name for column in columns if column.is_categorical]
    benchmark = Benchmark.from_rows(
        tmp_path / "rows", "fraud", categorical_columns=categorical_names
    )
    benchmark.save(tmp_path / "benchmark")
    command = [IMPORT_COMMAND, "--json", "model", "import", path]
    command += ["--benchmark", tmp_path / "benchmark", "--output", tmp_path / "imported"]
    for answer_index, options in enumerate(list_answers(rows, columns, library, tmp_path)):
        result = subprocess.run([*command, *options], capture_output=True, text=True, check=False)
        if result.returncode == 0:
            record_property("answer_index", answer_index)
            break
    assert result.returncode == 0, f"no true statement is accepted: {result.stderr}"
    changed_count = (Model.load(tmp_path / "imported").predict(benchmark) != expected).sum()
    reported_count = json.loads(result.stdout)["changed_row_count"]
    assert changed_count <= reported_count + TOLERATED_CHANGE_COUNT, (
        library,
        answer_index,
        columns,
    )
