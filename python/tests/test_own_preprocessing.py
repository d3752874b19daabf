"""Imports are compared with a bank's own preprocessing and `predict`."""

import json
from subprocess import CalledProcessError

import numpy as np
import pandas as pd
import polars as pl
import pytest
import skl2onnx
from conftest import run_command, split_labels
from sklearn.base import clone
from sklearn.compose import make_column_transformer
from sklearn.ensemble import RandomForestClassifier
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, OrdinalEncoder, StandardScaler
from test_categories import CLASSIFIERS, check_refusal, generate_coded_rows
from test_estimators import BOOSTERS
from zkpot import Benchmark, InputError, Model

MERCHANT_CODES = [742, 4511, 5411, 5812, 7995]


def fit_classifier(name, rows):
    return clone(CLASSIFIERS[name]).fit(*split_labels(rows))


def remove_code(rows, code):
    """Returns `rows` as a benchmark has them, with empty cells instead of `code`."""
    return rows.assign(code=rows["code"].cat.remove_categories(code))


def import_file(booster, benchmark, directory, *options):
    """Returns the predictions of the command's import, which does not run the library."""
    booster.save_model(directory / "model.txt")
    benchmark.save(directory / "model.zkb")
    arguments = ["--benchmark", directory / "model.zkb", "--output", directory / "model.zkm"]
    run_command("model", "import", directory / "model.txt", *arguments, *options)
    return Model.load(directory / "model.zkm").predict(benchmark)


@pytest.mark.parametrize("other_values", [[0], range(7)], ids=["constant", "weekday"])
@pytest.mark.parametrize("grades", [range(1, 7), range(2, 8), range(2, 7)])
def test_ordered_categories_with_unused_levels_are_requested(grades, other_values):
    rows = generate_coded_rows(grades).astype({"code": int})
    rows["fraud"] = (rows["code"] + rows["amount"] > 9).astype(int)
    rows["other"] = np.resize(other_values, len(rows))
    levels = list(range(1, 8))
    features = split_labels(rows)[0].astype({"code": pd.CategoricalDtype(levels, ordered=True)})
    classifier = clone(BOOSTERS["lightgbm"]).fit(features, rows["fraud"])
    benchmark = Benchmark.from_rows(rows, "fraud")
    with pytest.raises(InputError, match="categories"):
        Model.from_estimator(classifier, benchmark)
    model = Model.from_estimator(classifier, benchmark, categories={"code": levels, "other": None})
    assert (model.predict(benchmark) == classifier.predict(features)).all()


def test_unordered_categories_beside_a_flag_need_no_statement(tmp_path):
    rows = generate_coded_rows([1, 2, 3, 4])
    rows["flag"] = rows["amount"] % 2
    classifier = fit_classifier("lightgbm", rows)
    benchmark = Benchmark.from_rows(rows.astype({"code": int}), "fraud")
    actual = import_file(classifier.booster_, benchmark, tmp_path)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("is_categorical", [False, True])
@pytest.mark.parametrize("codes", [np.float32([15.6, 10.1, 20.3]), np.arange(1, 9) / 11])
def test_fractional_categories_are_parsed_exactly(codes, is_categorical, tmp_path):
    rows = generate_coded_rows(codes)
    rows["fraud"] = (rows["code"].cat.codes + rows["amount"] // 5) % 2
    classifier = fit_classifier("lightgbm", rows)
    benchmark_rows = rows if is_categorical else rows.astype({"code": codes.dtype})
    actual = import_file(
        classifier.booster_, Benchmark.from_rows(benchmark_rows, "fraud"), tmp_path
    )
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("name", ["lightgbm", "xgboost", "catboost", "encoded lightgbm"])
@pytest.mark.parametrize("code", [-999, 0, 9999])
def test_code_for_empty_cells_of_a_numeric_column_is_requested(name, code):
    rows = generate_coded_rows([code, *MERCHANT_CODES])
    rows["fraud"] = ((rows["code"] != code) & (rows["amount"] > 4)).astype(int)
    classifier = fit_classifier(name, rows)
    benchmark = Benchmark.from_rows(remove_code(rows, code).astype({"code": float}), "fraud")
    for validation in [None, rows]:
        with pytest.raises(InputError, match="missing_categories"):
            Model.from_estimator(classifier, benchmark, validation=validation)
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": str(code)})
    assert (model.predict(benchmark) == classifier.predict(split_labels(rows)[0])).all()


def test_plain_integer_for_empty_cells_of_a_numeric_column_is_requested():
    rows = generate_coded_rows([9999, *MERCHANT_CODES]).astype({"code": int})
    classifier = clone(BOOSTERS["lightgbm"]).fit(*split_labels(rows), categorical_feature=["code"])
    Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))
    benchmark = Benchmark.from_rows(rows.replace({"code": {9999: np.nan}}), "fraud")
    with pytest.raises(InputError, match="category 9999 "):
        Model.from_estimator(classifier, benchmark)
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": 9999})
    assert (model.predict(benchmark) == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("name", ["lightgbm", "xgboost"])
@pytest.mark.parametrize("text", ["missing", "Unknown", "not provided"])
def test_word_for_empty_cells_is_requested(name, text):
    rows = generate_coded_rows([text, "pos", "web", "atm"])
    rows["fraud"] = ((rows["code"] != text) & (rows["amount"] > 4)).astype(int)
    classifier = fit_classifier(name, rows)
    benchmark = Benchmark.from_rows(remove_code(rows, text), "fraud")
    with pytest.raises(InputError, match=f"category {text} "):
        Model.from_estimator(classifier, benchmark)
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": text})
    assert (model.predict(benchmark) == classifier.predict(split_labels(rows)[0])).all()


def test_empty_cells_of_the_validation_rows_raise_the_question():
    rows = generate_coded_rows([0, 1001, 1002])
    classifier = fit_classifier("lightgbm", rows)
    benchmark = Benchmark.from_rows(generate_coded_rows(range(1000, 1511), 10_000), "fraud")
    with pytest.raises(InputError, match="category 0 "):
        Model.from_estimator(classifier, benchmark, validation=remove_code(rows, 0))


@pytest.mark.parametrize("name", CLASSIFIERS)
@pytest.mark.parametrize(("codes", "text"), [([99, 1, 2], "999"), (["?", "pos", "web"], "??")])
def test_stated_category_that_the_model_lacks_is_refused(name, codes, text):
    rows = generate_coded_rows(codes)
    rows["fraud"] = ((rows["code"] != codes[0]) & (rows["amount"] > 4)).astype(int)
    benchmark = Benchmark.from_rows(remove_code(rows, codes[0]), "fraud")
    options = {"missing_categories": {"code": text}, "missing_value": np.nan}
    with pytest.raises(InputError, match="has no category"):
        Model.from_estimator(fit_classifier(name, rows), benchmark, **options)


def generate_merchant_rows(code):
    """Returns rows with 40 merchant codes, of which only `code` means fraud."""
    return generate_coded_rows([code, *range(1000, 8800, 200)], 8000)


@pytest.mark.parametrize("name", ["lightgbm", "encoded lightgbm"])
def test_code_like_a_rare_category_is_requested_if_the_labels_favour_it(name):
    rows = generate_merchant_rows(1234)
    classifier = fit_classifier(name, rows)
    empty_rows = remove_code(rows, 1234)
    with pytest.raises(InputError, match="category 1234 "):
        Model.from_estimator(classifier, Benchmark.from_rows(empty_rows, "fraud"))
    # Here the empty cells are not that category's.
    empty_rows["fraud"] = (rows["amount"] == 9).astype(int)
    Model.from_estimator(classifier, Benchmark.from_rows(empty_rows, "fraud"))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the file equals a rare category's")
def test_code_of_a_network_like_a_rare_category_is_requested():
    rows = generate_merchant_rows(1234)
    classifier = fit_classifier("logistic", rows)
    benchmark = Benchmark.from_rows(remove_code(rows, 1234), "fraud")
    try:
        actual = Model.from_estimator(classifier, benchmark).predict(benchmark)
    except InputError:
        return
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("name", [*BOOSTERS, "logistic", "logistic without Amount"])
def test_derived_feature_does_not_get_the_column_of_another(name):
    rows = generate_coded_rows([1, 2]).astype({"code": int}).rename(columns={"amount": "Amount"})
    features, labels = split_labels(rows)
    features.insert(0, "amount", (features["Amount"] == 9) * 100.0)
    classifier = BOOSTERS.get(name, LogisticRegression())
    if name.endswith("Amount"):
        columns = make_column_transformer(("passthrough", ["amount", "code"]))
        classifier = make_pipeline(columns, classifier)
    classifier = clone(classifier).fit(features, labels)
    with pytest.raises(InputError, match="amount.* of another"):
        Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))


@pytest.mark.parametrize(("version", "margin"), [([1, 3, 0], 0.0), ([1, 3, 1], 0.5)])
def test_base_score_of_raw_margins_depends_on_the_release(version, margin, tmp_path):
    rows = generate_coded_rows([1, 2, 3]).astype({"code": int})
    classifier = clone(BOOSTERS["xgboost"]).set_params(
        objective="binary:logitraw", base_score=0.5, n_estimators=1, learning_rate=0.1
    )
    features, labels = split_labels(rows)
    document = json.loads(classifier.fit(features, labels).get_booster().save_raw("json"))
    path = tmp_path / "model.json"
    path.write_text(json.dumps({**document, "version": version}))
    benchmark = Benchmark.from_rows(rows, "fraud")
    check_refusal(path, benchmark, "", "--threshold=0.5")
    expected = classifier.predict(features, output_margin=True) - 0.5 + margin >= 0
    assert (Model.load(path.with_suffix(".zkm")).predict(benchmark) == expected).all()


def test_iterations_of_an_old_booster_need_its_parallel_trees(tmp_path):
    rows = generate_coded_rows([1, 2, 3]).astype({"code": int})
    classifier = clone(BOOSTERS["xgboost"]).set_params(num_parallel_tree=3, n_estimators=6)
    features, labels = split_labels(rows)
    classifier.set_params(base_score=0.05).fit(features, labels)
    document = json.loads(classifier.get_booster().save_raw("json"))
    del document["learner"]["gradient_booster"]["model"]["gbtree_model_param"]["num_parallel_tree"]
    path, benchmark = tmp_path / "model.json", Benchmark.from_rows(rows, "fraud")
    path.write_text(json.dumps({**document, "version": [1, 4, 2]}))
    arguments = check_refusal(path, benchmark, "num_parallel_tree", "--iterations=2")
    document["learner"]["attributes"]["num_parallel_tree"] = "3"
    path.write_text(json.dumps({**document, "version": [1, 4, 2]}))
    run_command(*arguments)
    expected = classifier.predict(features, iteration_range=(0, 2))
    assert (Model.load(path.with_suffix(".zkm")).predict(benchmark) == expected).all()


@pytest.mark.parametrize(
    ("codes", "float_type"),
    [
        pytest.param([1, 2, 3], np.float64, id="scaler"),
        pytest.param([None, 2, 3], np.float32, id="ordinal encoder"),
        pytest.param(
            [None, 2, 3],
            np.float64,
            id="float64 ordinal encoder",
            marks=pytest.mark.xfail(
                raises=CalledProcessError, strict=True, reason="the export is a binary search"
            ),
        ),
    ],
)
def test_pipeline_of_a_forest_is_imported_from_onnx(codes, float_type, tmp_path):
    rows = generate_coded_rows(codes).astype({"code": float_type, "amount": float_type})
    encoder = make_column_transformer((OrdinalEncoder(), ["code"]), ("passthrough", ["amount"]))
    forest = RandomForestClassifier(5, random_state=0)
    features, labels = split_labels(rows)
    pipeline = make_pipeline(encoder if None in codes else StandardScaler(), forest)
    graph = skl2onnx.to_onnx(pipeline.fit(features, labels), features[:1])
    path, benchmark = tmp_path / "model.onnx", Benchmark.from_rows(rows, "fraud")
    path.write_bytes(graph.SerializeToString())
    run_command(*check_refusal(path, benchmark, "")[:-1], tmp_path / "imported.zkm")
    assert (Model.load(tmp_path / "imported.zkm").predict(benchmark) == labels).all()


def test_lightgbm_with_six_digit_categories_is_imported(tmp_path):
    rng = np.random.default_rng(0)
    rows = generate_coded_rows(rng.choice(range(900_000, 999_999), 50, replace=False), 10_000)
    rows = rows.astype({"code": int}).assign(fraud=rng.integers(2, size=len(rows)))
    classifier = clone(BOOSTERS["lightgbm"]).set_params(n_estimators=40, num_leaves=31)
    classifier.fit(*split_labels(rows), categorical_feature=["code"])
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    actual = import_file(classifier.booster_, benchmark, tmp_path, "--positive-label=1")
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


def test_lightgbm_with_many_categorical_columns_is_imported(tmp_path):
    codes = np.random.default_rng(0).integers(2, size=(300, 520))
    rows = pd.DataFrame(np.array(["no code", "code"])[codes]).add_prefix("c").astype("category")
    rows = pd.concat([rows, pd.Series(codes[:, -1], name="fraud")], axis="columns")
    classifier = fit_classifier("lightgbm", rows)
    actual = import_file(classifier.booster_, Benchmark.from_rows(rows, "fraud"), tmp_path)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


def test_catboost_without_its_unused_features_is_imported():
    rows = generate_coded_rows(["pos", "web"])
    rows.insert(0, "constant", 1.0)
    rows.insert(2, "constant text", pd.Categorical(["a"] * len(rows)))
    classifier = clone(CLASSIFIERS["catboost"]).set_params(cat_features=("constant text", "code"))
    classifier.fit(*split_labels(rows))
    expected = classifier.predict(split_labels(rows)[0])
    classifier.drop_unused_features()
    benchmark = Benchmark.from_rows(rows, "fraud")
    assert (Model.from_estimator(classifier, benchmark).predict(benchmark) == expected).all()


def test_categorical_and_ignored_columns_of_any_frame_are_read():
    rows = generate_coded_rows(["pos", "web", None])
    options = {"categorical_columns": ["code"], "ignore_columns": ["id"]}
    frames = [rows.assign(id=pd.cut(rows["amount"], 3)), rows.assign(id=[1, "a"] * 1000)]
    for data_type in [pl.Categorical, pl.Enum(["web", "pos"])]:
        frames.append(pl.from_pandas(rows).cast({"code": pl.String}).cast({"code": data_type}))
        frames[-1] = frames[-1].with_columns(id=pl.col("code"))
    digests = {Benchmark.from_rows(frame, "fraud", **options).digest for frame in frames}
    assert digests == {Benchmark.from_rows(rows, "fraud").digest}


@pytest.mark.xfail(raises=InputError, strict=True, reason="its sets list each unseen integer")
def test_xgboost_with_four_digit_plain_categories_is_imported():
    rng = np.random.default_rng(0)
    rows = generate_coded_rows(rng.choice(range(9000, 9999), 200, replace=False), 10_000)
    rows = rows.astype({"code": int}).assign(fraud=rng.integers(2, size=len(rows)))
    classifier = clone(CLASSIFIERS["xgboost"])
    classifier.set_params(n_estimators=200, max_depth=6, feature_types=["q", "c"])
    features, labels = split_labels(rows)
    classifier.fit(features.to_numpy(), labels)
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    model = Model.from_estimator(classifier, benchmark, input_columns=["amount", "code"])
    assert (model.predict(benchmark) == classifier.predict(features.to_numpy())).all()


def test_ordered_categories_that_most_rows_lack_are_requested():
    rows = generate_coded_rows([0, 1, 2, 3, 4, 5]).astype({"code": int})
    rows["code"] *= rows.index % 4 == 0
    rows = rows.assign(mcc=np.resize(MERCHANT_CODES, len(rows)), constant=0)
    rows["fraud"] = (rows["code"] > 2).astype(int)
    features = split_labels(rows)[0]
    codes = features["code"].mask(features["code"] == 0)
    features["code"] = pd.Categorical(codes, range(1, 7), ordered=True)
    classifier = clone(BOOSTERS["lightgbm"])
    classifier.fit(features, rows["fraud"], categorical_feature=["mcc"])
    with pytest.raises(InputError, match="categories"):
        Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))


def test_old_random_forest_of_xgboost_that_stopped_early_keeps_all_trees(tmp_path):
    rows = generate_coded_rows([1, 2, 3]).astype({"code": int})
    classifier = clone(BOOSTERS["xgboost"])
    classifier.set_params(num_parallel_tree=8, n_estimators=1, learning_rate=1, base_score=0.3)
    features, labels = split_labels(rows)
    document = json.loads(classifier.fit(features, labels).get_booster().save_raw("json"))
    del document["learner"]["gradient_booster"]["model"]["gbtree_model_param"]["num_parallel_tree"]
    wrapper = json.dumps({"type": "XGBRFClassifier", "n_estimators": 8})
    document["learner"]["attributes"] = {"best_iteration": "0", "scikit_learn": wrapper}
    path, benchmark = tmp_path / "model.json", Benchmark.from_rows(rows, "fraud")
    path.write_text(json.dumps({**document, "version": [1, 3, 3]}))
    check_refusal(path, benchmark, "")
    assert (Model.load(path.with_suffix(".zkm")).predict(benchmark) == labels).all()


def write_onnx(pipeline, features, directory):
    path = directory / "model.onnx"
    path.write_bytes(skl2onnx.to_onnx(pipeline, features[:1]).SerializeToString())
    return path


def test_float64_export_that_differs_from_its_forest_is_refused(tmp_path):
    rng = np.random.default_rng(0)
    rows = pd.DataFrame(rng.integers(100, size=(4000, 3)), columns=["a", "b", "c"], dtype=float)
    rows["fraud"] = (np.sin(rows["a"]) + rng.logistic(size=len(rows)) > 0).astype(int)
    features, labels = split_labels(rows[:2000])
    pipeline = make_pipeline(StandardScaler(), RandomForestClassifier(9, random_state=0))
    path = write_onnx(pipeline.fit(features, labels), features, tmp_path)
    check_refusal(path, Benchmark.from_rows(rows, "fraud"), "rounds them to float32")


def test_stated_category_that_only_an_encoder_lists_is_accepted(tmp_path):
    rows = generate_coded_rows([0, 1, 2, 7]).astype({"code": np.float32, "amount": np.float32})
    rows["fraud"] |= (rows["code"] == 7) & (rows["amount"] > 4)
    encoder = OrdinalEncoder(handle_unknown="use_encoded_value", unknown_value=-1)
    columns = make_column_transformer((encoder, ["code"]), ("passthrough", ["amount"]))
    pipeline = make_pipeline(columns, RandomForestClassifier(5, random_state=0))
    path = write_onnx(pipeline.fit(*split_labels(rows)), split_labels(rows)[0], tmp_path)
    rows = rows[rows["code"] != 7].replace({"code": {0: np.nan}})
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    check_refusal(path, benchmark, "", "--missing-category=code=0", "--missing-value=nan")
    assert (Model.load(path.with_suffix(".zkm")).predict(benchmark) == rows["fraud"]).all()


@pytest.mark.xfail(raises=InputError, strict=True, reason="the file lacks the last features")
def test_catboost_without_its_last_feature_takes_all_input_columns():
    rows = generate_coded_rows([1, 2]).astype({"code": int}).assign(constant=1)
    features, labels = split_labels(rows)
    classifier = clone(BOOSTERS["catboost"]).fit(features.to_numpy(), labels)
    classifier.drop_unused_features()
    benchmark = Benchmark.from_rows(rows, "fraud")
    Model.from_estimator(classifier, benchmark, input_columns=list(features))


@pytest.mark.xfail(raises=InputError, strict=True, reason="all columns are converted")
def test_validation_rows_may_have_an_extra_column_of_any_type():
    rows = generate_coded_rows(["pos", "web"])
    validation = rows.assign(band=pd.cut(rows["amount"], 3))
    benchmark = Benchmark.from_rows(rows, "fraud")
    Model.from_estimator(fit_classifier("lightgbm", rows), benchmark, validation=validation)


@pytest.mark.xfail(raises=InputError, strict=True, reason="the export casts NaN to an integer")
def test_one_encoder_may_read_a_categorical_column_with_nan_and_a_numeric_one():
    rows = generate_coded_rows([None, 1, 2]).astype({"code": float})
    pipeline = make_pipeline(OneHotEncoder(handle_unknown="ignore"), LogisticRegression())
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    Model.from_estimator(pipeline.fit(*split_labels(rows)), benchmark)
