"""Categories and missing values that a table's format or a model's file could change."""

import json
import subprocess
from contextlib import suppress
from decimal import Decimal

import numpy as np
import onnxmltools
import pandas as pd
import pyarrow as pa
import pytest
import skl2onnx
import xgboost
from conftest import COMMAND, run_command, split_labels
from onnxmltools.convert.common.data_types import FloatTensorType
from sklearn.base import clone
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder
from test_estimators import BOOSTERS
from zkpot import Benchmark, FidelityError, InputError, Model

ENCODER = make_column_transformer(
    (OneHotEncoder(handle_unknown="ignore"), ["code"]), ("passthrough", ["amount"])
)
CLASSIFIERS = {
    "lightgbm": BOOSTERS["lightgbm"],
    "xgboost": clone(BOOSTERS["xgboost"]).set_params(enable_categorical=True),
    "catboost": clone(BOOSTERS["catboost"]).set_params(
        cat_features=("code",), one_hot_max_size=255
    ),
    "logistic": make_pipeline(ENCODER, LogisticRegression()),
    "encoded lightgbm": make_pipeline(ENCODER, BOOSTERS["lightgbm"]),
}


def generate_coded_rows(codes, row_count=2000):
    """Returns rows that are fraud if they have the first of `codes`, or the largest amount."""
    rng = np.random.default_rng(0)
    indexes, amounts = rng.integers(0, len(codes), row_count), rng.integers(0, 10, row_count)
    labels = ((indexes == 0) | (amounts == 9)).astype(int)
    column = pd.Categorical([codes[index] for index in indexes])
    return pd.DataFrame({"amount": amounts, "code": column, "fraud": labels})


def remove_original_values(benchmark, directory):
    """Returns `benchmark` as a validator serves it."""
    benchmark.save(directory / "rows.zkb")
    (directory / "rows.zkb.values").unlink()
    return Benchmark.load(directory / "rows.zkb")


def check_refusal(model_path, benchmark, expected, *options):
    """Returns the arguments of `model import`, after checking that it fails with `expected`."""
    benchmark_path, output_path = model_path.with_suffix(".zkb"), model_path.with_suffix(".zkm")
    benchmark.save(benchmark_path)
    arguments = ["model", "import", model_path, "--benchmark", benchmark_path]
    arguments += ["--output", output_path, *options]
    result = subprocess.run([COMMAND, *arguments], capture_output=True, text=True, check=False)
    assert expected in result.stderr
    return arguments


@pytest.mark.parametrize(
    "codes",
    [
        pd.Series(["NA", "DE", "None", None, "null", "Zu\u0308rich"]),
        pd.Series(["0742", "5411", None]),
        pd.Series([742, 5411, None], dtype="float64"),
        pd.Series([573.2, 0.1, 1e-7, None], dtype="float32"),
        pd.Series([573.5, 0.1, None], dtype="float16"),
        pd.Series([True, False, None], dtype="boolean"),
        pd.Series([2**62 + 1, 2**62 + 2, None], dtype="Int64"),
        pd.Series([Decimal(2365), Decimal(0), None], dtype=pd.ArrowDtype(pa.decimal128(38, 18))),
    ],
)
def test_every_format_gives_the_same_benchmark(codes, tmp_path):
    amounts = np.float32(0.1) * np.arange(len(codes), dtype=np.float32)
    rows = pd.DataFrame({"amount": amounts, "code": codes, "fraud": np.arange(len(codes)) % 2})
    rows.to_csv(tmp_path / "rows.csv", index=False)
    rows.to_parquet(tmp_path / "rows.parquet")
    contents = set()
    for index, source in enumerate([rows, tmp_path / "rows.csv", tmp_path / "rows.parquet"]):
        path = tmp_path / f"{index}.zkb"
        Benchmark.from_rows(source, "fraud", categorical_columns=["code"]).save(path)
        contents.add(path.read_bytes())
        assert len(contents) == 1, source


@pytest.mark.parametrize("name", CLASSIFIERS)
@pytest.mark.parametrize(
    "fitted_codes, benchmark_codes",
    [
        (["NA", "DE", "FR"], ["NA", "DE", "FR"]),
        ([742, 5411, 7995], ["0742", "5411", "7995"]),
        (["5 411", "742", "7,995"], ["5 411", "742", "7,995"]),
        (["0742", "5411", "7995"], [742.0, 5411.0, 7995.0]),
    ],
)
def test_category_is_found_in_a_csv_benchmark(name, fitted_codes, benchmark_codes, tmp_path):
    generate_coded_rows(benchmark_codes).to_csv(tmp_path / "rows.csv", index=False)
    benchmark = Benchmark.from_rows(tmp_path / "rows.csv", "fraud", categorical_columns=["code"])
    features, labels = split_labels(generate_coded_rows(fitted_codes))
    classifier = clone(CLASSIFIERS[name]).fit(features, labels)
    model = Model.from_estimator(classifier, benchmark, weight_bits=16)
    assert (model.predict(benchmark) == classifier.predict(features)).all()


@pytest.mark.parametrize("name", CLASSIFIERS)
def test_categories_that_the_schema_merges_are_refused(name):
    rows = generate_coded_rows(["7", "7.0", "8"])
    classifier = clone(CLASSIFIERS[name]).fit(*split_labels(rows))
    with pytest.raises(InputError, match="one category in the benchmark"):
        Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))


@pytest.mark.parametrize("name", CLASSIFIERS)
@pytest.mark.parametrize("codes", [["new", "pos", "web"], [7995, 742, 5411]])
def test_unnamed_category_is_refused_on_a_fetched_benchmark(name, codes, tmp_path):
    rows = generate_coded_rows(codes)
    first_benchmark = Benchmark.from_rows(rows[rows["code"] != codes[0]], "fraud")
    fetched = remove_original_values(
        Benchmark.from_rows(rows, schema_from=first_benchmark), tmp_path
    )
    classifier = clone(CLASSIFIERS[name]).fit(*split_labels(rows))
    with pytest.raises(FidelityError, match=r"code.* that the schema does not name"):
        Model.from_estimator(classifier, fetched)
    with pytest.raises(FidelityError, match=r"(?s)on the validation rows: .*code"):
        Model.from_estimator(classifier, fetched, validation=rows)


def test_rows_that_were_not_compared_are_reported(tmp_path):
    rows = generate_coded_rows(["web", "pos", "atm", "new"])
    rows["fraud"] = (rows["code"] == "web").astype(int)
    first_benchmark = Benchmark.from_rows(rows[rows["code"] != "new"], "fraud")
    fetched = remove_original_values(
        Benchmark.from_rows(rows, schema_from=first_benchmark), tmp_path
    )
    classifier = clone(CLASSIFIERS["logistic"]).fit(*split_labels(rows))
    report = Model.from_estimator(classifier, fetched, validation=rows).report
    assert report["unnamed_categories"] == {"code": ["new"]}
    assert report["uncompared_row_count"] == (rows["code"] == "new").sum()
    assert report["estimator"]["benchmark"]["row_count"] == (rows["code"] != "new").sum()
    assert report["estimator"]["validation"]["row_count"] == len(rows)


def test_missing_parameter_of_xgboost_is_kept_or_requested(tmp_path):
    rows = generate_coded_rows([-999, *range(1, 9)]).astype({"code": int})
    rows["fraud"] |= rows["code"] == 8
    features, labels = split_labels(rows)
    benchmark = Benchmark.from_rows(rows, "fraud")
    classifier = clone(BOOSTERS["xgboost"]).set_params(missing=-999).fit(features, labels)
    for estimator in [classifier, make_pipeline(classifier)]:
        assert (Model.from_estimator(estimator, benchmark).predict(benchmark) == labels).all()

    classifier.save_model(tmp_path / "model.json")
    arguments = check_refusal(tmp_path / "model.json", benchmark, "pass --missing-value=-999")
    assert run_command(*arguments, "--missing-value", -999)["true_positives"] == labels.sum()

    (tmp_path / "model.zkm").unlink()
    clone(BOOSTERS["xgboost"]).fit(features, labels).save_model(tmp_path / "model.json")
    check_refusal(tmp_path / "model.json", benchmark, "or nan for the default")
    assert run_command(*arguments, "--missing-value", "nan")["true_positives"] == labels.sum()


@pytest.mark.parametrize("codes", [[3, 1, 2, 4], [7995, 742, 5411]])
@pytest.mark.parametrize("code_type", ["category", "int"])
def test_onnx_export_of_pandas_categories_needs_their_list(codes, code_type, tmp_path):
    rows = generate_coded_rows(codes)
    benchmark = Benchmark.from_rows(rows.astype({"code": code_type}), "fraud")
    classifier = clone(BOOSTERS["lightgbm"]).fit(*split_labels(rows))
    graph = onnxmltools.convert_lightgbm(
        classifier, initial_types=[("rows", FloatTensorType([None, 2]))]
    )
    (tmp_path / "model.onnx").write_bytes(graph.SerializeToString())
    (tmp_path / "categories.json").write_text(json.dumps({"code": sorted(codes)}))
    arguments = check_refusal(
        tmp_path / "model.onnx", benchmark, "--categories", "--benchmark-column-order"
    )
    report = run_command(*arguments, "--categories", tmp_path / "categories.json")
    assert (report["true_positives"], report["false_positives"]) == (rows["fraud"].sum(), 0)


def test_onnx_export_of_categorical_histogram_boosting_is_refused(tmp_path):
    rows = generate_coded_rows([1, 0, 2])
    classifier = HistGradientBoostingClassifier(max_iter=10).fit(*split_labels(rows))
    graph = skl2onnx.to_onnx(classifier, np.zeros((1, 2), np.float32))
    (tmp_path / "model.onnx").write_bytes(graph.SerializeToString())
    check_refusal(
        tmp_path / "model.onnx",
        Benchmark.from_rows(rows, "fraud"),
        "histogram boosting",
        "--benchmark-column-order",
    )


def test_positive_class_that_sorts_first_is_requested(tmp_path):
    rows = generate_coded_rows(["web", "pos", "atm"])
    features, labels = split_labels(rows)
    classifier = clone(BOOSTERS["lightgbm"]).fit(features, labels.map({1: "fraud", 0: "genuine"}))
    classifier.booster_.save_model(tmp_path / "model.txt")
    benchmark = Benchmark.from_rows(rows, "fraud")
    arguments = check_refusal(tmp_path / "model.txt", benchmark, "pass --positive-label 0")
    assert run_command(*arguments, "--positive-label", 0)["true_positives"] == labels.sum()


@pytest.mark.parametrize("is_named", [True, False])
def test_stated_missing_value_applies_to_a_categorical_column(is_named):
    rng = np.random.default_rng(0)
    codes, amounts = rng.choice([-999, 0, 1, 2, 3, 4], 3000), rng.integers(0, 10, 3000)
    features = pd.DataFrame({"amount": amounts, "code": codes})
    labels = ((codes == -999) & (amounts > 3)) | (codes == 1) | ((codes == 4) & (amounts < 2))
    matrix = xgboost.DMatrix(features, labels, missing=-999)
    booster = xgboost.train({"objective": "binary:logistic", "nthread": 1}, matrix, 20)
    rows = features.assign(fraud=labels)
    public_rows = rows if is_named else rows[codes != -999]
    benchmark = Benchmark.from_rows(public_rows, "fraud", categorical_columns=["code"])
    stated = {} if is_named else {"code": "-999"}
    model = Model.from_estimator(booster, benchmark, missing_value=-999, missing_categories=stated)
    actual = model.predict(Benchmark.from_rows(rows, schema_from=benchmark))
    assert (actual == (booster.predict(matrix) > 0.5)).all()


def import_with_missing_category(estimator, benchmark, name, text, **options):
    """Imports `estimator` with the missing category `text`, after checking that it needs one."""
    for stated in [{}, {name: "-99"}]:
        with pytest.raises(InputError, match=f"-999 .*{name}.*missing_categories"):
            Model.from_estimator(estimator, benchmark, missing_categories=stated, **options)
    return Model.from_estimator(estimator, benchmark, missing_categories={name: text}, **options)


@pytest.mark.parametrize("kind", ["booster", "pipeline", "imputer"])
@pytest.mark.parametrize("missing_cell_count", [0, 1])
def test_unnamed_missing_value_applies_to_thresholds(kind, missing_cell_count):
    grades, amounts = np.tile([-999.0, 1, 2, 3, 4, 5], 300), np.arange(1800) // 6 % 10
    labels = (grades >= 4) | (grades == -999) & (amounts > 7) | (grades == 2)
    rows = pd.DataFrame({"amount": amounts, "grade": grades, "fraud": labels})
    classifier = xgboost.XGBClassifier(n_estimators=20, missing=-999, n_jobs=1)
    imputer = SimpleImputer(missing_values=-999.0, strategy="constant", fill_value=0)
    estimator = make_pipeline(*[imputer] * (kind == "imputer"), classifier)
    estimator.fit(*split_labels(rows))
    options = {"missing_value": -999} if kind == "booster" else {}
    estimator = classifier.get_booster() if kind == "booster" else estimator
    public_rows = rows.drop(rows.index[grades == -999][missing_cell_count:]).replace(-999, np.nan)
    benchmark = Benchmark.from_rows(public_rows, "fraud", categorical_columns=["grade"])
    model = import_with_missing_category(estimator, benchmark, "grade", "-999", **options)
    assert (model.predict(Benchmark.from_rows(rows, schema_from=benchmark)) == rows["fraud"]).all()


def test_unnamed_missing_value_applies_to_a_set_of_categories():
    rows = generate_coded_rows([-999, 0, 1, 2]).astype({"code": int})
    options = {"missing": -999, "feature_types": ["q", "c"]}
    classifier = clone(CLASSIFIERS["xgboost"]).set_params(**options).fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(rows[rows["code"] >= 0], "fraud", categorical_columns=["code"])
    model = import_with_missing_category(
        classifier, benchmark, "code", "-999", categories={"code": None}
    )
    assert (model.predict(Benchmark.from_rows(rows, schema_from=benchmark)) == rows["fraud"]).all()


def fit_sentinel_classifier(name, code_type):
    """Returns rows whose category -999 is fraud, and a classifier that was fitted on them."""
    rows = generate_coded_rows([code_type(code) for code in [-999, 1, 2, 3]])
    return rows, clone(CLASSIFIERS[name]).fit(*split_labels(rows))


def predict_codes(classifier, codes, code_type):
    """Returns the predictions of `classifier` for the rows with `codes`."""
    return classifier.predict(split_labels(generate_coded_rows(list(map(code_type, codes))))[0])


@pytest.mark.parametrize("name", ["logistic", "encoded lightgbm", "lightgbm"])
@pytest.mark.parametrize("code_type", [int, float, str])
def test_unnamed_sentinel_category_applies_to_later_rows(name, code_type, tmp_path):
    rows, classifier = fit_sentinel_classifier(name, code_type)
    # The schema names 4, which the model has not seen.
    benchmark = Benchmark.from_rows(generate_coded_rows([1, 2, 3, 4]), "fraud")
    model = import_with_missing_category(classifier, benchmark, "code", "-999", weight_bits=16)
    later = Benchmark.from_rows(rows, schema_from=benchmark)
    expected = classifier.predict(split_labels(rows)[0])
    assert (model.predict(later) == expected).all()
    assert (model.predict(benchmark) == predict_codes(classifier, [1, 2, 3, 4], code_type)).all()
    options = {"missing_categories": {"code": "-999"}, "weight_bits": 16}
    model = Model.from_estimator(classifier, remove_original_values(later, tmp_path), **options)
    assert (model.predict(later) == expected).all()
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": None})
    assert model.report["unnamed_categories"] == {"code": ["-999"]}


@pytest.mark.parametrize("name", ["logistic", "encoded lightgbm", "lightgbm"])
@pytest.mark.parametrize("code_type", [int, float, str])
def test_sentinel_category_for_empty_cells_leaves_new_categories_unseen(name, code_type):
    _, classifier = fit_sentinel_classifier(name, code_type)
    benchmark = Benchmark.from_rows(generate_coded_rows([None, 1, 2, 3]), "fraud")
    options = {"missing_categories": {"code": "-999"}, "weight_bits": 16}
    with pytest.raises(InputError, match=r"empty cells.*missing_value"):
        Model.from_estimator(classifier, benchmark, **options)
    model = Model.from_estimator(classifier, benchmark, missing_value=np.nan, **options)
    later = Benchmark.from_rows(generate_coded_rows([None, 1, 2, 7]), schema_from=benchmark)
    assert (model.predict(later) == predict_codes(classifier, [-999, 1, 2, 7], code_type)).all()


def fit_plain_classifier(name):
    """Returns rows whose code -999 is fraud, and a classifier that lists no categories."""
    rows = generate_coded_rows([-999, 0, 1, 2, 3]).astype({"code": int})
    classifier = LogisticRegression() if name == "logistic" else clone(CLASSIFIERS[name])
    return rows, classifier.fit(*split_labels(rows))


@pytest.mark.parametrize("name", ["catboost", "lightgbm"])
def test_stated_sentinel_applies_to_hashes_and_thresholds(name):
    rows, classifier = fit_plain_classifier(name)
    # The schema names 4, which the model has not seen.
    public_rows = generate_coded_rows([0, 1, 2, 3, 4]).astype({"code": int})
    benchmark = Benchmark.from_rows(public_rows, "fraud", categorical_columns=["code"])
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": "-999"})
    for table in [rows, public_rows]:
        actual = model.predict(Benchmark.from_rows(table, schema_from=benchmark))
        assert (actual == classifier.predict(split_labels(table)[0])).all()


def test_named_sentinel_applies_to_empty_cells_under_thresholds():
    rows, classifier = fit_plain_classifier("lightgbm")
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": "-999"})
    later = Benchmark.from_rows(rows.replace(-999, np.nan), schema_from=benchmark)
    assert (model.predict(later) == rows["fraud"]).all()


def test_stated_sentinel_is_refused_for_a_numeric_input_of_a_network():
    rows, classifier = fit_plain_classifier("logistic")
    benchmark = Benchmark.from_rows(rows[rows["code"] > 0], "fraud", categorical_columns=["code"])
    with pytest.raises(InputError, match=r"as a number.*-999"):
        Model.from_estimator(classifier, benchmark, missing_categories={"code": "-999"})


def test_missing_value_of_xgboost_does_not_cancel_a_stated_sentinel(tmp_path):
    rows, classifier = fit_sentinel_classifier("xgboost", int)
    classifier.save_model(tmp_path / "model.json")
    benchmark = Benchmark.from_rows(rows[rows["code"] != -999], "fraud")
    options = ["--missing-category", "code=-999", "--missing-value=nan"]
    arguments = check_refusal(tmp_path / "model.json", benchmark, "no empty cell", *options)
    run_command(*arguments[:-1])
    later = Benchmark.from_rows(rows, schema_from=benchmark)
    assert (Model.load(tmp_path / "model.zkm").predict(later) == rows["fraud"]).all()


def test_missing_value_for_another_column_does_not_cancel_a_stated_sentinel(tmp_path):
    rng, risks = np.random.default_rng(0), {-999: -4, 1: 1, 2: 0, 3: 1, 4: 0}
    rows = pd.DataFrame(rng.normal(size=(4000, 2)).round(2), columns=["amount", "distance"])
    rows["distance"] = rows["distance"].mask(rng.random(4000) < 0.2)
    rows["code"] = rng.choice(list(risks), 4000)
    scores = 2 * rows["amount"] + rows["distance"].fillna(0) + rows["code"].map(risks)
    rows = rows.astype({"code": "category"}).assign(fraud=(scores > 1).astype(int))
    classifier = clone(CLASSIFIERS["xgboost"]).fit(*split_labels(rows))
    path, options = tmp_path / "model.json", ["--missing-category", "code=-999"]
    classifier.save_model(path)
    own_rows = rows[rows["code"] != -999]
    benchmark = Benchmark.from_rows(own_rows.dropna(), "fraud")
    check_refusal(path, benchmark, 'missing values in column "distance"', *options)
    arguments = check_refusal(path, benchmark, "--schema-from", *options, "--missing-value=nan")
    assert not path.with_suffix(".zkm").exists()
    # The remedy that the second refusal names.
    Benchmark.from_rows(own_rows, schema_from=benchmark).save(tmp_path / "own.zkb")
    arguments[arguments.index("--benchmark") + 1] = tmp_path / "own.zkb"
    run_command(*arguments[:-1])
    actual = Model.load(path.with_suffix(".zkm")).predict(
        Benchmark.from_rows(rows, schema_from=benchmark)
    )
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("code_type", ["category", "int"])
def test_missing_value_of_xgboost_keeps_a_sentinel_that_the_rows_have(code_type, tmp_path):
    rows = generate_coded_rows([-999, 1, 2, 3]).astype({"code": code_type})
    rows["fraud"] |= (rows["code"] == 2) & (rows["amount"] > 5)
    classifier = clone(CLASSIFIERS["xgboost"]).fit(*split_labels(rows))
    path = tmp_path / "model.json"
    classifier.save_model(path)
    named_rows = rows[rows["code"] != -999]
    first_benchmark = Benchmark.from_rows(named_rows, "fraud", categorical_columns=["code"])
    benchmark = Benchmark.from_rows(rows, schema_from=first_benchmark)
    arguments = check_refusal(path, benchmark, "--missing-")
    run_command(*arguments, "--missing-category=code=-999", "--missing-value=nan")
    actual = Model.load(path.with_suffix(".zkm")).predict(benchmark)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


def test_missing_category_does_not_state_the_missing_parameter_of_xgboost(tmp_path):
    rows = generate_coded_rows([-999, 1, 2, 3]).astype({"code": int})
    rows["fraud"] |= rows["code"] == 3
    classifier = clone(BOOSTERS["xgboost"]).set_params(missing=-999).fit(*split_labels(rows))
    classifier.save_model(tmp_path / "model.json")
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    arguments = check_refusal(
        tmp_path / "model.json", benchmark, "--missing-value=-999", "--missing-category=code=-999"
    )
    run_command(*arguments, "--missing-value=-999")
    assert (Model.load(tmp_path / "model.zkm").predict(benchmark) == rows["fraud"]).all()


@pytest.mark.parametrize("option", ["--missing-category=code=-999", "--missing-value=-7"])
def test_option_for_missing_values_does_not_state_the_categories_of_onnx(option, tmp_path):
    rows = generate_coded_rows([30, -999, 10, 20])
    classifier = clone(BOOSTERS["lightgbm"]).fit(*split_labels(rows))
    graph = onnxmltools.convert_lightgbm(
        classifier, initial_types=[("rows", FloatTensorType([None, 2]))]
    )
    path, benchmark = tmp_path / "model.onnx", Benchmark.from_rows(rows, "fraud")
    path.write_bytes(graph.SerializeToString())
    arguments = check_refusal(path, benchmark, "--categories", "--benchmark-column-order", option)
    (tmp_path / "categories.json").write_text(json.dumps({"code": [-999, 10, 20, 30]}))
    run_command(*arguments, "--categories", tmp_path / "categories.json")
    assert (Model.load(tmp_path / "model.zkm").predict(benchmark) == rows["fraud"]).all()


@pytest.mark.parametrize(("spelling", "text"), [("-999.0", "-999"), (" ?", "?")])
def test_hash_of_another_spelling_of_the_stated_category_is_found(spelling, text):
    rows = generate_coded_rows([spelling, "1.0", "2.0", "3.0"])
    classifier = clone(CLASSIFIERS["catboost"]).fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(generate_coded_rows([None, 1, 2, 3]), "fraud")
    options = {"missing_categories": {"code": text}, "missing_value": np.nan}
    actual = Model.from_estimator(classifier, benchmark, **options).predict(benchmark)
    assert (actual == rows["fraud"]).all()


@pytest.mark.parametrize(
    ("name", "categorical_columns", "text"),
    [
        ("lightgbm", [], "-999"),
        ("logistic", [], "-999"),
        ("logistic", ["code"], "-999"),
        ("logistic", ["code"], "0"),
    ],
)
def test_missing_category_of_a_numeric_input_is_refused(name, categorical_columns, text):
    rows, classifier = fit_plain_classifier(name)
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=categorical_columns)
    with pytest.raises(InputError, match=f'"code" as a number.*"{text}".*imputer'):
        Model.from_estimator(classifier, benchmark, missing_categories={"code": text})


@pytest.mark.parametrize("classifier", [LogisticRegression(), BOOSTERS["lightgbm"]])
def test_missing_category_of_a_numeric_input_may_equal_its_imputed_value(classifier):
    rows = generate_coded_rows([None, 1, 2, 3]).astype({"code": float})
    pipeline = make_pipeline(SimpleImputer(strategy="constant", fill_value=-1), clone(classifier))
    pipeline.fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(rows, "fraud")
    options = {"missing_categories": {"code": "-1"}, "weight_bits": 16}
    actual = Model.from_estimator(pipeline, benchmark, **options).predict(benchmark)
    assert (actual == pipeline.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("name", CLASSIFIERS)
@pytest.mark.parametrize("code_type", [int, str])
def test_literal_sentinel_beside_empty_cells_is_applied_or_refused(name, code_type):
    rows, classifier = fit_sentinel_classifier(name, code_type)
    first_benchmark = Benchmark.from_rows(generate_coded_rows([1, 2, 3]), "fraud")
    codes = rows["code"].mask((rows["code"] == code_type(-999)) & (rows.index % 2 == 0))
    benchmark = Benchmark.from_rows(rows.assign(code=codes), schema_from=first_benchmark)
    options = {"missing_categories": {"code": "-999"}, "weight_bits": 16}
    expected = r'cells with the stated category "-999"|"code": the model separates'
    if name in ["xgboost", "encoded lightgbm"]:
        # Their files omit the missing value, so the option states only that.
        model = Model.from_estimator(classifier, benchmark, missing_value=np.nan, **options)
        assert (model.predict(benchmark) == classifier.predict(split_labels(rows)[0])).all()
    else:
        with pytest.raises((InputError, FidelityError), match=expected):
            Model.from_estimator(classifier, benchmark, missing_value=np.nan, **options)
    actual = Model.from_estimator(classifier, benchmark, **options).predict(benchmark)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("code", [-999, 9999])
def test_missing_value_of_xgboost_keeps_a_sentinel_beside_empty_cells(code, tmp_path):
    rows = generate_coded_rows([code, 1, 2, 3]).astype({"code": int})
    classifier = clone(BOOSTERS["xgboost"]).fit(*split_labels(rows))
    path = tmp_path / "model.json"
    classifier.save_model(path)
    is_sentinel = rows["code"] == code
    benchmark = Benchmark.from_rows(rows[~is_sentinel], "fraud", categorical_columns=["code"])
    own_rows = rows.assign(code=rows["code"].mask(is_sentinel & (rows.index % 2 == 0)))
    own_rows.to_csv(tmp_path / "own.csv", index=False)
    arguments = check_refusal(path, benchmark, "--missing-", "--validation", tmp_path / "own.csv")
    run_command(*arguments, f"--missing-category=code={code}", "--missing-value=nan")
    later = Benchmark.from_rows(own_rows, schema_from=benchmark)
    actual = Model.load(path.with_suffix(".zkm")).predict(later)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("name", ["catboost", "lightgbm", "logistic", "encoded lightgbm"])
def test_new_categories_that_the_sentinel_changes_are_refused(name):
    rows, classifier = fit_sentinel_classifier(name, str)
    benchmark = Benchmark.from_rows(generate_coded_rows([1, 2, 3]), "fraud")
    options = {"missing_categories": {"code": "-999"}, "weight_bits": 16}
    own_rows = generate_coded_rows([-999, 1, 2, 3, 7])
    with pytest.raises(InputError, match=r'new categories in column "code".*-999'):
        own_benchmark = Benchmark.from_rows(own_rows, schema_from=benchmark)
        Model.from_estimator(classifier, own_benchmark, **options)
    # With the largest amount, every category is fraud.
    own_rows = own_rows[(own_rows["code"] != 7) | (own_rows["amount"] == 9)]
    own_benchmark = Benchmark.from_rows(own_rows, schema_from=benchmark)
    model = Model.from_estimator(classifier, own_benchmark, **options)
    assert (model.predict(Benchmark.from_rows(rows, schema_from=benchmark)) == rows["fraud"]).all()


def test_new_categories_that_the_sentinel_of_xgboost_changes_are_refused(tmp_path):
    rows = generate_coded_rows([-999, 1, 2, 3])
    rows["fraud"] = ((rows["code"] != -999) & (rows["amount"] > 4)).astype(int)
    path = tmp_path / "model.json"
    clone(CLASSIFIERS["xgboost"]).fit(*split_labels(rows)).save_model(path)
    first_benchmark = Benchmark.from_rows(generate_coded_rows([1, 2, 3]), "fraud")
    benchmark = Benchmark.from_rows(generate_coded_rows([-999, 1, 7]), schema_from=first_benchmark)
    options = ["--missing-category=code=-999", "--missing-value=nan"]
    check_refusal(path, benchmark, 'new categories in column "code"', *options)


@pytest.mark.parametrize("name", ["lightgbm", "logistic"])
def test_sentinel_of_another_column_is_not_counted_as_a_change(name):
    rows = generate_coded_rows([-999, 1, 2, 3])
    rows["channel"] = pd.Categorical(np.resize([-999, 1, 2, 3], len(rows)))
    rows["fraud"] |= rows["channel"] == -999
    columns = ["code", "channel"]
    encoder = make_column_transformer(
        (OneHotEncoder(handle_unknown="ignore"), columns), ("passthrough", ["amount"])
    )
    classifier = clone(BOOSTERS["lightgbm"])
    if name == "logistic":
        classifier = make_pipeline(encoder, LogisticRegression(C=100))
    classifier.fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(rows[(rows[columns] != -999).all(axis=1)], "fraud")
    options = {"missing_categories": dict.fromkeys(columns, "-999"), "weight_bits": 16}
    # With -999 in `code`, every `channel` is fraud.
    rows["channel"] = rows["channel"].cat.add_categories(7).mask(rows["code"] == -999, 7)
    own_benchmark = Benchmark.from_rows(rows, schema_from=benchmark)
    actual = Model.from_estimator(classifier, own_benchmark, **options).predict(own_benchmark)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()
    # With a new category in both columns, either sentinel alone changes the prediction.
    rows["code"] = rows["code"].cat.rename_categories({-999: 7})
    own_benchmark = Benchmark.from_rows(rows, schema_from=benchmark)
    with pytest.raises(InputError, match="new categories in column"):
        Model.from_estimator(classifier, own_benchmark, **options)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the two tables need other mappings")
def test_sentinel_of_xgboost_only_in_validation_rows_is_imported(tmp_path):
    rows = generate_coded_rows([9999, 1, 2, 3]).astype({"code": int})
    path = tmp_path / "model.json"
    clone(BOOSTERS["xgboost"]).fit(*split_labels(rows)).save_model(path)
    rows.to_csv(tmp_path / "own.csv", index=False)
    empty_rows = rows.replace({"code": {9999: np.nan}})
    benchmark = Benchmark.from_rows(empty_rows, "fraud", categorical_columns=["code"])
    options = ["--missing-category=code=9999", "--missing-value=nan"]
    check_refusal(path, benchmark, "", "--validation", tmp_path / "own.csv", *options)
    assert path.with_suffix(".zkm").exists()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="unnamed categories share one code")
@pytest.mark.parametrize(("code", "missing_value"), [(7, None), (-999, np.nan)])
def test_stated_sentinel_is_checked_on_a_fetched_benchmark(code, missing_value, tmp_path):
    _, classifier = fit_sentinel_classifier("logistic", int)
    first_benchmark = Benchmark.from_rows(generate_coded_rows([1, 2, 3]), "fraud")
    rows = generate_coded_rows([code, 1, 2, 3])
    benchmark = Benchmark.from_rows(rows, schema_from=first_benchmark)
    benchmark = remove_original_values(benchmark, tmp_path)
    options = {"missing_categories": {"code": "-999"}, "missing_value": missing_value}
    with suppress(InputError):
        actual = Model.from_estimator(classifier, benchmark, **options).predict(benchmark)
        assert (actual == classifier.predict(split_labels(rows)[0])).all()


@pytest.mark.parametrize("name", CLASSIFIERS)
def test_ordinary_negative_code_keeps_the_text_for_a_missing_cell(name):
    rows = generate_coded_rows(["nan", "1", "2", "-999"])
    classifier = clone(CLASSIFIERS[name]).fit(*split_labels(rows))
    rows = rows[rows["code"] != "-999"]
    benchmark = Benchmark.from_rows(rows, "fraud")
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": None})
    assert (model.predict(benchmark) == classifier.predict(split_labels(rows)[0])).all()


def test_ordinary_negative_code_beside_a_placeholder_word_needs_a_statement_about_both():
    rows = generate_coded_rows(["unknown", "1", "2", "-999"])
    classifier = clone(CLASSIFIERS["logistic"]).fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(generate_coded_rows([None, "1", "2", "2"]), "fraud")
    with pytest.raises(InputError, match='-999 and "unknown"'):
        Model.from_estimator(classifier, benchmark, missing_categories={"code": None})
    for text in ["unknown", "nan"]:
        options = {"missing_categories": {"code": text}, "weight_bits": 16}
        actual = Model.from_estimator(classifier, benchmark, **options).predict(benchmark)
        assert (actual == predict_codes(classifier, [text, "1", "2", "2"], str)).all()


@pytest.mark.parametrize("name", ["lightgbm", "catboost", "logistic", "encoded lightgbm"])
@pytest.mark.parametrize("code", [-999, 9999])
def test_unnamed_code_of_either_sign_is_requested(name, code):
    rows = generate_coded_rows([code, 1, 2, 3])
    classifier = clone(CLASSIFIERS[name]).fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(rows[rows["code"] != code], "fraud")
    with pytest.raises(InputError, match=f"category {code} .*missing_categories"):
        Model.from_estimator(classifier, benchmark)
    later = Benchmark.from_rows(rows, schema_from=benchmark)
    for table in [benchmark, later]:
        options = {"missing_categories": {"code": str(code)}, "weight_bits": 16}
        actual = Model.from_estimator(classifier, table, **options).predict(later)
        assert (actual == classifier.predict(split_labels(rows)[0])).all()
    Model.from_estimator(classifier, benchmark, missing_categories={"code": None})


def test_positive_code_beside_a_full_schema_is_requested_only_for_empty_cells():
    classifier = clone(CLASSIFIERS["lightgbm"])
    classifier.fit(*split_labels(generate_coded_rows([999, 1, 2])))
    benchmark = Benchmark.from_rows(generate_coded_rows(range(511), 10_000), "fraud")
    assert Model.from_estimator(classifier, benchmark).report["unnamed_categories"]["code"]
    benchmark = Benchmark.from_rows(generate_coded_rows([None, *range(511)], 10_000), "fraud")
    with pytest.raises(InputError, match="category 999 "):
        Model.from_estimator(classifier, benchmark)


@pytest.mark.parametrize(("name", "code"), [("lightgbm", "9999"), ("catboost", "-1")])
def test_rare_code_beside_a_placeholder_is_not_requested(name, code):
    rows = generate_coded_rows(["nan", "1", "2", code])
    rows["fraud"] |= (rows["code"] == code) & (rows["amount"] > 4)
    classifier = clone(CLASSIFIERS[name]).fit(*split_labels(rows))
    rows = rows[rows["code"] != code]
    benchmark = Benchmark.from_rows(rows, "fraud")
    actual = Model.from_estimator(classifier, benchmark).predict(benchmark)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


def fit_code_classifier(name, codes):
    """Returns rows, and a classifier that separates the first of `codes` from a new category."""
    rows = generate_coded_rows(codes)
    # XGBoost's set has the categories of lower risk, and a new one is outside it.
    if name == "xgboost":
        rows["fraud"] = ((rows["code"] != codes[0]) & (rows["amount"] > 4)).astype(int)
    return rows, clone(CLASSIFIERS[name]).fit(*split_labels(rows))


@pytest.mark.parametrize("name", CLASSIFIERS)
@pytest.mark.parametrize("code", [99, 0, 2, -7])
def test_unusual_code_for_a_missing_category_is_requested_and_applied(name, code):
    rows, classifier = fit_code_classifier(name, [code, 1, 3, 5])
    expected = classifier.predict(split_labels(rows)[0])
    benchmark = Benchmark.from_rows(rows[rows["code"] != code], "fraud")
    with pytest.raises(InputError, match=f"category {code} .*missing_categories"):
        Model.from_estimator(classifier, benchmark)
    Model.from_estimator(classifier, benchmark, missing_categories={"code": None})
    options = {"missing_categories": {"code": str(code)}, "weight_bits": 16}
    later = Benchmark.from_rows(rows, schema_from=benchmark)
    for table in [benchmark, later]:
        actual = Model.from_estimator(classifier, table, **options).predict(later)
        assert (actual == expected).all()


@pytest.mark.parametrize("name", CLASSIFIERS)
@pytest.mark.parametrize("codes", [[99, 1, 2, 3], ["?", "pos", "web", "atm"]])
def test_unusual_code_for_empty_cells_is_requested_and_leaves_new_categories_unseen(name, codes):
    rows, classifier = fit_code_classifier(name, codes)
    empty_rows = rows.assign(code=rows["code"].cat.remove_categories(codes[0]))
    benchmark = Benchmark.from_rows(empty_rows, "fraud")
    with pytest.raises(InputError, match="missing_categories"):
        Model.from_estimator(classifier, benchmark)
    options = {"missing_categories": {"code": str(codes[0])}, "weight_bits": 16}
    model = Model.from_estimator(classifier, benchmark, **options)
    assert (model.predict(benchmark) == classifier.predict(split_labels(rows)[0])).all()
    new_rows = generate_coded_rows([codes[1] * 7, *codes[1:]])
    # XGBoost refuses an unseen category.
    if name != "xgboost":
        actual = model.predict(Benchmark.from_rows(new_rows, schema_from=benchmark))
        assert (actual == classifier.predict(split_labels(new_rows)[0])).all()


@pytest.mark.parametrize("classifier", [LogisticRegression(), BOOSTERS["lightgbm"]])
def test_imputed_sentinel_category_needs_no_statement(classifier):
    rows = generate_coded_rows([None, 1, 2, 3]).astype({"code": float})
    imputer = SimpleImputer(strategy="constant", fill_value=-999)
    encoder = make_pipeline(imputer, OneHotEncoder(handle_unknown="ignore"))
    columns = make_column_transformer((encoder, ["code"]), ("passthrough", ["amount"]))
    pipeline = make_pipeline(columns, clone(classifier)).fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    model = Model.from_estimator(pipeline, benchmark, weight_bits=16)
    assert (model.predict(benchmark) == rows["fraud"]).all()


def test_stated_sentinel_of_a_numeric_column_leaves_all_rows_in_the_comparison():
    rows, classifier = fit_sentinel_classifier("catboost", int)
    benchmark = Benchmark.from_rows(rows.astype({"code": float}).replace(-999, np.nan), "fraud")
    model = Model.from_estimator(classifier, benchmark, missing_categories={"code": "-999"})
    assert model.report["estimator"]["benchmark"]["row_count"] == len(rows)


@pytest.mark.parametrize("has_missing_cells", [True, False])
def test_new_category_is_not_missing(has_missing_cells):
    grades = np.tile([np.nan, 1, 2, 3, 4, 5], 300)
    features = pd.DataFrame({"amount": np.arange(len(grades)) // 6 % 10, "grade": grades})
    labels = (grades >= 4) | np.isnan(grades) & (features["amount"] > 7) | (grades == 2)
    matrix = xgboost.DMatrix(features.fillna(-999), labels, missing=-999)
    booster = xgboost.train({"objective": "binary:logistic", "nthread": 1}, matrix, 20)
    rows = features.assign(fraud=labels)
    public_rows = rows if has_missing_cells else rows.dropna()
    benchmark = Benchmark.from_rows(public_rows, "fraud", categorical_columns=["grade"])
    model = import_with_missing_category(booster, benchmark, "grade", None, missing_value=-999)
    later = Benchmark.from_rows(rows.replace({"grade": {5: 6}}), schema_from=benchmark)
    assert (model.predict(later) == labels).all()


def test_new_category_is_missing_in_the_comparison_with_xgboost():
    classifier = clone(CLASSIFIERS["xgboost"])
    classifier.fit(*split_labels(generate_coded_rows(["BE", "CH", "DE"])))
    # XGBoost 3.2 reads an unknown category as the next one in sorted order.
    rows = generate_coded_rows(["BE", "AT", "CH", "DE"])
    benchmark = Benchmark.from_rows(rows, "fraud")
    features = split_labels(rows)[0].assign(code=rows["code"].cat.remove_categories("AT"))
    actual = Model.from_estimator(classifier, benchmark).predict(benchmark)
    assert (actual == classifier.predict(features)).all()
