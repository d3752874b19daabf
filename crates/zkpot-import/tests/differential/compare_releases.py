"""Compares imports with whichever releases of LightGBM, XGBoost and CatBoost are installed.

Every case must predict exactly as the library does. A case whose file leaves something open must
first be refused, with the option that states it.
"""

import argparse
import importlib
import itertools
import json
import subprocess
import sys
import tempfile
import unicodedata
import warnings
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import scipy.sparse

ROW_COUNT = 1500
CODES = [742, 763, 780, 1520, 200, 4829, 5411]
TEXTS = ["NA", "web", "Zürich", "unknown", "None", "東京", "zzzzzzzzzzzz"]


@dataclass
class Case:
    """A trained model, the benchmark's rows, and the library's predictions for them."""

    save_model: Callable[[str], object]
    rows: Any
    predictions: Any
    # The options without which the import must be refused.
    statement: list[str] = field(default_factory=list)
    # The options of both imports, with and without the statement.
    options: list[str] = field(default_factory=list)
    # The content of the file for --categories, which the import must ask for.
    categories: dict[str, Any] | None = None
    # A part of the error, if the import must be refused even with the statement.
    expected_error: str | None = None
    # The benchmark's positive class.
    positive_label: int = 1


def generate_rows(codes: list[Any], sentinel: float = np.nan) -> tuple[Any, Any]:
    rng = np.random.default_rng(0)
    indexes, is_missing = rng.integers(0, len(codes), ROW_COUNT), rng.random(ROW_COUNT) < 0.1
    amounts, hours = rng.integers(1, 200, ROW_COUNT), rng.integers(1, 24, ROW_COUNT)
    logits = amounts / 60 + 2.5 * (hours < 5) + 3.5 * (indexes % 3 == 0) + 4 * is_missing - 5
    columns = {"amount": amounts, "hour": np.where(is_missing, sentinel, hours)}
    features = pd.DataFrame({**columns, "code": [codes[index] for index in indexes]})
    return features, (rng.logistic(size=ROW_COUNT) < logits).astype(int)


def get_version(library: Any) -> tuple[int, ...]:
    return tuple(map(int, library.__version__.split(".")[:2]))


def compute_gradients(margins: Any, labels: Any) -> tuple[Any, Any]:
    probabilities = 1 / (1 + np.exp(-margins))
    return probabilities - labels, probabilities * (1 - probabilities)


def list_order_cases(rows: Any, fit_model: Callable[[Any], Case]) -> Iterator[tuple[str, Case]]:
    """Trains on an array with each order of the columns."""
    for names in itertools.permutations(rows.columns):
        case, order = fit_model(rows[list(names)].to_numpy(float)), ",".join(names)
        is_reordered = list(names) != list(rows.columns)
        case.statement = [
            f"--input-columns={order}" if is_reordered else "--benchmark-column-order"
        ]
        yield f"array of {order}", case


def list_lightgbm_cases(lightgbm: Any) -> Iterator[tuple[str, Case]]:
    def fit_model(rows: Any, features: Any, settings: dict[str, Any], **options: Any) -> Case:
        model = lightgbm.LGBMClassifier(n_estimators=12, learning_rate=0.4, n_jobs=1, verbose=-1)
        model.set_params(**settings).fit(features, labels, **options)
        return Case(model.booster_.save_model, rows, model.predict(features))

    rows, labels = generate_rows(CODES)
    features = rows.astype({"code": "category"})
    variants: dict[str, dict[str, Any]] = {
        "default": {},
        "dart": {"boosting_type": "dart", "sigmoid": 1.7},
        "forest": {"boosting_type": "rf", "subsample": 0.6, "subsample_freq": 1},
        "two classes": {"objective": "multiclass", "num_class": 2},
        "monotone": {"monotone_constraints": [1, 0, 0]},
    }
    if get_version(lightgbm) < (4, 7):
        del variants["two classes"]
    for name, settings in variants.items():
        yield name, fit_model(rows, features, settings)
    yield from list_order_cases(rows, lambda features: fit_model(rows, features, {}))
    yield "integers", fit_model(rows, rows, {}, categorical_feature=["code"])
    yield "padded", fit_model(rows.assign(code=rows["code"].map("{:05d}".format)), features, {})
    # The only list belongs to the ordered column, and not to the categorical feature.
    mixed = rows.assign(hour=pd.Categorical(rows["hour"], ordered=True))
    yield "ordered beside integers", fit_model(rows, mixed, {}, categorical_feature=["code"])

    rows, _ = generate_rows(TEXTS)
    rows["code"] = rows["code"].mask(rows["code"] == "web")
    features = rows.astype({"code": "category"})
    yield "markers beside missing cells", fit_model(rows, features, {})
    decomposed = rows["code"].map(partial(unicodedata.normalize, "NFD"), na_action="ignore")
    yield "decomposed", fit_model(rows, rows.assign(code=decomposed.astype("category")), {})
    case = fit_model(rows, features, {})
    is_kept = (rows["code"] != "unknown").to_numpy()
    statement = ["--missing-category", "code"]
    yield "absent word", Case(case.save_model, rows[is_kept], case.predictions[is_kept], statement)
    case = fit_model(rows, rows.fillna({"code": ""}).astype({"code": "category"}), {})
    case.statement = ["--missing-category", "code="]
    yield "placeholder", case


def list_xgboost_cases(xgboost: Any) -> Iterator[tuple[str, Case]]:
    version = get_version(xgboost)

    def fit_model(rows: Any, features: Any, stops_early: bool = False, **settings: Any) -> Case:
        settings = {"n_estimators": 12, "max_depth": 3, "tree_method": "hist"} | settings
        model = xgboost.XGBClassifier(n_jobs=1, enable_categorical=True, **settings)
        # The validation score is best before the last iteration.
        noisy_labels = np.where(np.arange(ROW_COUNT) % 4 == 0, 1 - labels, labels)
        options = {"eval_set": [(features, noisy_labels)], "verbose": False} if stops_early else {}
        predictions = model.fit(features, labels, **options).predict(features)
        predictions = predictions.argmax(axis=1) if predictions.ndim == 2 else predictions
        return Case(model.save_model, rows, predictions)

    def state_categories(case: Case, features: Any) -> Case:
        with tempfile.NamedTemporaryFile(suffix=".json") as file:
            case.save_model(file.name)
            booster = json.loads(Path(file.name).read_bytes())["learner"]["gradient_booster"]
        if not booster.get("gbtree", booster)["model"].get("cats", {}).get("enc"):
            case.categories = {"code": features["code"].cat.categories.tolist()}
        return case

    rows, labels = generate_rows(CODES)
    variants: dict[str, dict[str, Any]] = {
        "default": {},
        "dart": {"booster": "dart", "rate_drop": 0.3},
        "forest": {"num_parallel_tree": 3, "subsample": 0.7},
        "early stopping": {"stops_early": True, "early_stopping_rounds": 5, "num_parallel_tree": 2},
        "two classes": {"objective": "multi:softprob", "num_class": 2},
        "raw": {"objective": "binary:logitraw"},
        "hinge": {"objective": "binary:hinge"},
        "pruned": {"tree_method": "approx", "gamma": 3},
    }
    for name, settings in variants.items():
        yield name, fit_model(rows, rows, **settings)
    yield from list_order_cases(rows, partial(fit_model, rows))
    for data_type in ["int16", "int64", *(["uint16"] if version >= (3, 4) else [])]:
        codes = rows.assign(code=rows["code"] * (12 if data_type == "uint16" else 1))
        features = codes.astype({"code": data_type}).astype({"code": "category"})
        yield f"{data_type} categories", state_categories(fit_model(codes, features), features)
    features = rows.astype({"code": "category"})
    callbacks = [xgboost.callback.EarlyStopping(3, save_best=True)]
    yield "sliced", state_categories(fit_model(rows, features, True, callbacks=callbacks), features)
    if not (3, 1) <= version <= (3, 4):
        texts, _ = generate_rows(TEXTS)
        features = texts.astype({"code": "category"})
        yield "texts", state_categories(fit_model(texts, features), features)

    for sentinel in [-999, -1, 9999]:
        sentinels, _ = generate_rows(CODES, sentinel)
        case = fit_model(sentinels, sentinels)
        case.statement = ["--missing-value=nan"] if version >= (2, 0) else []
        yield f"number {sentinel}", case
    # A model that reads the sentinel as a number differs only if it goes to the other side.
    sentinels, _ = generate_rows(CODES, -999)
    sentinels["hour"] = sentinels["hour"].where(sentinels["hour"] < 0, 24 - sentinels["hour"])
    case = fit_model(sentinels, sentinels, missing=-999)
    case.statement = ["--missing-value=-999"] if version >= (2, 0) else []
    yield "missing -999", case
    zeros = sentinels.replace(-999, 0)
    case = fit_model(zeros, scipy.sparse.csr_matrix(zeros.to_numpy(float)))
    case.statement, case.options = ["--missing-value=0"], ["--benchmark-column-order"]
    yield "sparse", case

    matrix, settings = xgboost.DMatrix(rows, labels), {"max_depth": 3, "nthread": 1}
    booster = xgboost.train(
        settings, matrix, 12, obj=lambda margins, _: compute_gradients(margins, labels)
    )
    predictions = booster.predict(matrix, output_margin=True) > 0
    yield "custom objective", Case(booster.save_model, rows, predictions, ["--threshold=0.5"])
    booster = xgboost.train(settings | {"objective": "binary:logistic"}, matrix, 12)
    booster.set_attr(best_iteration="1", best_ntree_limit="2")
    predictions = booster.predict(matrix) > 0.5
    yield "booster", Case(booster.save_model, rows, predictions, ["--iterations=12"])


def list_catboost_cases(catboost: Any) -> Iterator[tuple[str, Case]]:
    def fit_model(features: Any, **settings: Any) -> Any:
        model = catboost.CatBoostClassifier(
            12, 0.5, 3, thread_count=1, verbose=0, allow_writing_files=False, **settings
        )
        return model.fit(features, labels)

    def create_case(model: Any, rows: Any, features: Any) -> Case:
        return Case(partial(model.save_model, format="json"), rows, model.predict(features).ravel())

    rows, labels = generate_rows(CODES)
    one_hot: dict[str, Any] = {"cat_features": ["code"], "one_hot_max_size": 255}
    for loss in ["Logloss", "CrossEntropy", "MultiClass", "MultiClassOneVsAll"]:
        for policy in ["SymmetricTree", "Depthwise"]:
            model = fit_model(rows, loss_function=loss, grow_policy=policy, nan_mode="Max")
            model.set_probability_threshold(0.2)
            yield f"{loss} {policy}", create_case(model, rows, rows)
    padded = rows.assign(code=rows["code"].map("{:05d}".format))
    yield "padded model", create_case(fit_model(padded, **one_hot), rows, padded)
    for spelling in ["{:<12}", "{:>12}", "+{}", "{:.18f}"]:
        spelled = rows.assign(code=rows["code"].map(spelling.format))
        # The other codes match, so the column as a whole is not refused.
        spelled["code"] = spelled["code"].where(rows["code"] == 742, rows["code"].astype(str))
        yield f"spelling {spelling}", create_case(fit_model(spelled, **one_hot), rows, spelled)
    spelled = rows.assign(code=rows["code"].map("{}\t".format).replace("742\t", "742"))
    case = create_case(fit_model(spelled, **one_hot), rows, spelled)
    case.categories = {"code": spelled["code"].unique().tolist()}
    yield "unknown spelling", case
    spelled = rows.assign(code=rows["code"].astype(str).replace("742", "1e-07"))
    yield "exponent", create_case(fit_model(spelled, **one_hot), spelled, spelled)
    for spelling in ["7.42E2", "\u00a0742 "]:
        spelled = rows.assign(code=rows["code"].astype(str).replace("742", spelling))
        case = create_case(fit_model(spelled, **one_hot), spelled, spelled)
        case.categories = {"code": spelled["code"].unique().tolist()}
        yield f"one unknown spelling {spelling}", case
    case = create_case(fit_model(spelled, **one_hot), spelled, spelled)
    case.categories = {"code": rows["code"].unique().tolist()}
    case.expected_error = "that --categories does not list"
    yield "other spelling stated", case
    model, is_kept = fit_model(rows, **one_hot), rows["code"] != 742
    yield "absent category", create_case(model, rows[is_kept], rows[is_kept])
    yield from list_order_cases(
        rows, lambda features: create_case(fit_model(features), rows, features)
    )
    case = create_case(fit_model(rows), rows, rows)
    case.predictions, case.positive_label = 1 - case.predictions, 0
    case.statement = ["--positive-label=0"]
    yield "first class positive", case
    yield "padded rows", create_case(fit_model(rows, **one_hot), padded, rows)
    model = catboost.sum_models([fit_model(rows), fit_model(rows, random_seed=1)], [0.3, 0.7])
    predictions = model.predict(rows, prediction_type="RawFormulaVal") > 0
    yield "sum", Case(partial(model.save_model, format="json"), rows, predictions)

    rows, _ = generate_rows(["web", "pos", "atm", None, "moto", "app", "card"])
    features = rows.fillna({"code": "?"})
    case = create_case(fit_model(features, **one_hot), rows, features)
    case.statement = ["--missing-category", "code=?"]
    yield "unknown placeholder", case

    rows, _ = generate_rows(["web", "Zürich", "atm", None, "東京", "app"])
    features = rows.fillna({"code": "missing"})
    model = fit_model(features, **one_hot)
    yield "placeholder", create_case(model, rows, features)
    # R writes NA, which pandas reads as missing.
    case = create_case(model, rows.fillna({"code": "NA"}), features)
    case.categories = {"code": features["code"].unique().tolist()}
    yield "marker", case


def check_case(zkpot: Path, case: Case) -> str | None:
    """Returns the failure, if there is one."""

    def run_zkpot(*arguments: object) -> Any:
        command = [str(zkpot), "--json", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, check=False, cwd=directory)
        return json.loads(result.stdout)

    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        labels = generate_rows(CODES)[1][case.rows.index]
        case.rows.assign(label=labels).to_csv(directory / "rows.csv", index=False)
        case.save_model(str(directory / "model.json"))
        options = ["--label-column", "label", "--categorical-column", "code", "--output", "rows"]
        options.append(f"--positive-label={case.positive_label}")
        run_zkpot("benchmark", "create", "rows.csv", *options)
        command = ["model", "import", "model.json", "--benchmark", "rows", "--output", "model"]
        statement = case.statement
        if case.categories:
            (directory / "categories.json").write_text(json.dumps(case.categories))
            statement = ["--categories", "categories.json"]
        if statement:
            error = run_zkpot(*command, *case.options).get("error", "no error")
            if statement[0].split("=")[0] not in error:
                return f"expected a request for {statement[0]}, found: {error}"
        error = run_zkpot(*command, *statement, *case.options).get("error", "")
        if case.expected_error:
            return None if case.expected_error in error else f"expected a refusal, found {error!r}"
        if error:
            return str(error)
        run_zkpot("model", "evaluate", "model", "--benchmark", "rows", "--predictions", "actual")
        actual = np.loadtxt(directory / "actual", skiprows=1)
    changed_count, flagged_count = np.sum(actual != case.predictions), np.sum(case.predictions)
    if changed_count > 0 or not 0 < flagged_count < len(actual):
        return f"{changed_count} predictions differ; the library flags {flagged_count}"
    return None


CASE_LISTS = {
    "lightgbm": list_lightgbm_cases,
    "xgboost": list_xgboost_cases,
    "catboost": list_catboost_cases,
}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("zkpot", type=Path)
    parser.add_argument("libraries", nargs="+", choices=CASE_LISTS)
    arguments = parser.parse_args()
    warnings.simplefilter("ignore")
    failure_count = 0
    for library_name in arguments.libraries:
        library = importlib.import_module(library_name)
        title = f"{library_name} {library.__version__}"
        results = {
            name: check_case(arguments.zkpot.resolve(), case)
            for name, case in CASE_LISTS[library_name](library)
        }
        failures = {name: text for name, text in results.items() if text}
        for name, text in failures.items():
            print(f"FAILED {title}, {name}: {text}")
        print(f"{title}: {len(results) - len(failures)} of {len(results)} models passed")
        failure_count += len(failures)
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
