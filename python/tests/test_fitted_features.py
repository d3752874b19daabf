"""An import follows the names, the order and the types of the features in training."""

import subprocess

import catboost
import lightgbm
import numpy as np
import onnxmltools
import pandas as pd
import polars
import pytest
import skl2onnx
import xgboost
from conftest import COMMAND, generate_rows, run_command, split_labels
from onnxmltools.convert.common.data_types import FloatTensorType
from scipy.special import expit
from sklearn.base import clone
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier
from sklearn.frozen import FrozenEstimator
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression, Perceptron, SGDClassifier
from sklearn.model_selection import (
    FixedThresholdClassifier,
    GridSearchCV,
    TunedThresholdClassifierCV,
)
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import OneHotEncoder, StandardScaler
from sklearn.svm import LinearSVC
from test_estimators import (
    BOOSTERS,
    CLASSIFIERS,
    FEATURES,
    LABELS,
    check_predictions,
    encode_columns,
    generate_mixed_rows,
)
from zkpot import Benchmark, FidelityError, InputError, Model

XGBOOST = xgboost.XGBClassifier(n_estimators=40, n_jobs=1)
SCALED_XGBOOST = make_pipeline(StandardScaler(), XGBOOST)
HISTOGRAM_BOOSTING = HistGradientBoostingClassifier(max_iter=30, learning_rate=0.5)


def create_fetched_benchmark(rows, directory):
    Benchmark.from_rows(rows, "fraud").save(directory / "rows.zkb")
    (directory / "rows.zkb.values").unlink()
    return Benchmark.load(directory / "rows.zkb")


def generate_prices(price_count):
    """Returns rows whose label depends on which of `price_count` irregular prices they have."""
    rng = np.random.default_rng(0)
    prices, risks = rng.uniform(100, 999, price_count).round(2), rng.normal(size=price_count)
    indexes, fees = rng.integers(0, price_count, 6000), rng.normal(50, 1, size=6000).round(1)
    labels = (3 * risks[indexes] + fees > 53).astype(int)
    return pd.DataFrame({"price": prices[indexes], "fee": fees, "fraud": labels})


@pytest.mark.parametrize("name", ["logistic", "scaled lightgbm", *BOOSTERS])
def test_columns_are_neither_guessed_nor_rebound(name, benchmark):
    features = FEATURES[["amount", "hour", "account age", "noise"]]
    classifier = clone(CLASSIFIERS[name]).fit(features.to_numpy(), LABELS)
    with pytest.raises(InputError, match=r"input_columns=benchmark\.feature_names"):
        Model.from_estimator(classifier, benchmark)
    classifier = clone(CLASSIFIERS[name]).fit(features, LABELS)
    with pytest.raises(InputError, match='input_columns lists "account age" for .* "hour"'):
        Model.from_estimator(classifier, benchmark, input_columns=benchmark.feature_names)


@pytest.mark.parametrize("classifier", [XGBOOST, SCALED_XGBOOST, HISTOGRAM_BOOSTING])
def test_thresholds_at_repeated_values_hold_on_a_fetched_benchmark(classifier, tmp_path):
    rows = generate_prices(400)
    fetched = create_fetched_benchmark(rows, tmp_path)
    classifier = clone(classifier).fit(*split_labels(rows))
    model = Model.from_estimator(classifier, fetched)
    assert (model.predict(fetched) != classifier.predict(split_labels(rows)[0])).sum() <= 15
    assert model.report["estimator"]["benchmark"]["changed_row_count"] <= 15


@pytest.mark.parametrize("is_widened", [False, True])
@pytest.mark.parametrize(
    "classifier",
    [
        TunedThresholdClassifierCV(SCALED_XGBOOST, cv=2),
        CalibratedClassifierCV(SCALED_XGBOOST, cv=2, ensemble=False),
        make_pipeline(StandardScaler(), GridSearchCV(XGBOOST, {"max_depth": [6]}, cv=2)),
        make_pipeline(StandardScaler(), HISTOGRAM_BOOSTING),
        HISTOGRAM_BOOSTING,
    ],
)
def test_float32_is_inferred_through_wrappers(classifier, is_widened):
    rows = generate_prices(280)
    features, benchmark = (
        split_labels(rows)[0].astype("float32"),
        Benchmark.from_rows(rows, "fraud"),
    )
    features = features.astype("float64") if is_widened else features
    classifier = clone(classifier).fit(features, rows["fraud"])
    model = Model.from_estimator(classifier, benchmark)
    check_predictions(model, benchmark, classifier.predict(features) == 1)


def test_columns_of_both_float_types_behind_a_scaler_are_refused():
    rows = generate_prices(200)
    classifier = clone(SCALED_XGBOOST).fit(*split_labels(rows.astype({"price": "float32"})))
    with pytest.raises(FidelityError, match="float32 or float64"):
        Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))


@pytest.mark.filterwarnings("ignore:Cannot compute class")
def test_raw_scores_are_log_odds_and_a_lost_offset_is_refused(benchmark, benchmark_rows):
    def compute_derivatives(labels, scores):
        return expit(scores) - labels, expit(scores) * expit(-scores)

    classifier = clone(BOOSTERS["lightgbm"]).set_params(objective=compute_derivatives)
    booster = classifier.fit(FEATURES, LABELS).booster_
    options = BOOSTERS["catboost"].get_params() | {"loss_function": "Logloss"}
    classifier.predict_proba = lambda features: booster.predict(features) - 1
    with pytest.raises(FidelityError, match="estimator's own predictions"):
        Model.from_estimator(classifier, benchmark, threshold=0.5)
    del classifier.predict_proba
    for estimator in [classifier, catboost.train(catboost.Pool(FEATURES, LABELS), options)]:
        expected = estimator.predict(benchmark_rows[FEATURES.columns]) > 0
        check_predictions(Model.from_estimator(estimator, benchmark), benchmark, expected)


def test_comparison_on_a_minority_of_the_rows_needs_validation_rows(benchmark_rows):
    rows = benchmark_rows.assign(noise=benchmark_rows["noise"].where(benchmark_rows.index < 200))
    benchmark, classifier = Benchmark.from_rows(rows, "fraud"), LogisticRegression()
    with pytest.raises(FidelityError, match="accepts only 200 of the 2000"):
        Model.from_estimator(classifier.fit(FEATURES, LABELS), benchmark)
    model = Model.from_estimator(classifier, benchmark, validation=benchmark_rows)
    assert model.report["estimator"]["validation"]["row_count"] == 2000


def test_validation_rows_may_have_other_labels_than_the_classifier(benchmark):
    options = {"validation": generate_rows(500, seed=2), "metric": "accuracy"}
    classifier = clone(BOOSTERS["xgboost"]).fit(FEATURES, 1 - LABELS)
    model = Model.from_estimator(classifier, benchmark, positive_label=0, **options)
    assert model.report["accuracy"] > 0.9
    classifier = LogisticRegression().fit(FEATURES, LABELS.map({1: "fraud", 0: "ok"}))
    options |= {"positive_label": "fraud", "validation_positive_label": 1}
    assert Model.from_estimator(classifier, benchmark, **options).report["accuracy"] > 0.9


@pytest.mark.parametrize(
    "case", ["catboost", "lightgbm integers", "lightgbm ordered", "xgboost accent", "polars"]
)
def test_estimator_gets_each_column_in_its_fitted_type(case):
    rows = generate_mixed_rows(2000, seed=0).astype({"channel": int})
    rows["is_online"] = rows.index % 7 == 0
    rows["fraud"] |= rows["is_online"]
    classifier, options = clone(BOOSTERS.get(case.split()[0], LogisticRegression())), {}
    if case == "catboost":
        classifier.set_params(cat_features=["country", "channel", "is_online"], one_hot_max_size=3)
    elif case == "lightgbm integers":
        options["categorical_feature"] = ["country", "channel"]
    elif case == "xgboost accent":
        classifier.set_params(enable_categorical=True)
        rows["country"] = rows["country"].cat.rename_categories({"FR": "Per\u00fa"})
    features, labels = split_labels(rows)
    if case == "lightgbm ordered":
        features["channel"] = pd.Categorical(features["channel"], ordered=True)
    elif case == "polars":
        classifier, features = encode_columns(classifier), polars.from_pandas(features)
    if case in ("polars", "lightgbm integers"):
        rows = rows.astype({"channel": "category"})
    benchmark = Benchmark.from_rows(rows, "fraud")
    model = Model.from_estimator(classifier.fit(features, labels, **options), benchmark)
    check_predictions(model, benchmark, classifier.predict(features) == 1)


@pytest.mark.parametrize(
    "case", ["LinearSVC", "name", "identifier", "passthrough", "leading passthrough"]
)
def test_pipeline_of_documented_steps_is_exported(case, benchmark_rows):
    rows = benchmark_rows.rename(columns={"amount": "Amount (EUR)"} if case == "name" else {})
    benchmark, (features, labels) = Benchmark.from_rows(rows, "fraud"), split_labels(rows)
    steps = [make_column_transformer((StandardScaler(), benchmark.feature_names[::-1]))]
    steps.append(LinearSVC() if case == "LinearSVC" else LogisticRegression())
    if case == "identifier":
        features.insert(0, "transaction_id", features.index)
    elif "passthrough" in case:
        steps.insert(case == "passthrough", "passthrough")
    pipeline = make_pipeline(*steps).fit(features, labels)
    model = Model.from_estimator(pipeline, benchmark)
    check_predictions(model, benchmark, pipeline.predict(features) == 1)


@pytest.mark.parametrize("label_type", [bool, float])
def test_catboost_in_a_pipeline_takes_any_binary_labels(label_type, benchmark, benchmark_rows):
    pipeline = make_pipeline(StandardScaler(), clone(BOOSTERS["catboost"]))
    model = Model.from_estimator(pipeline.fit(FEATURES, LABELS.astype(label_type)), benchmark)
    expected = pipeline.predict_proba(benchmark_rows[FEATURES.columns])[:, 1] > 0.5
    check_predictions(model, benchmark, expected)


@pytest.mark.parametrize("is_catboost", [False, True])
def test_integer_categories_without_exact_codes_keep_their_leaves(is_catboost, tmp_path):
    rng = np.random.default_rng(0)
    codes, indexes = rng.choice(90_000, 400, replace=False), np.arange(12_000) % 400
    rows = pd.DataFrame({"code": codes[indexes], "fraud": (indexes < 12).astype(int)})
    if is_catboost:
        options = {"cat_features": ["code"], "one_hot_max_size": 255, "learning_rate": 1}
        classifier = clone(BOOSTERS["catboost"]).set_params(**options)
    else:
        encoder = OneHotEncoder(handle_unknown="ignore", sparse_output=False)
        classifier = make_pipeline(encoder, clone(BOOSTERS["lightgbm"]).set_params(num_leaves=16))
    fetched = create_fetched_benchmark(rows, tmp_path)
    model = Model.from_estimator(classifier.fit(*split_labels(rows[indexes < 50])), fetched)
    assert (model.predict(fetched) == rows["fraud"]).all()
    assert model.report["estimator"]["benchmark"]["row_count"] == len(rows)


@pytest.mark.parametrize(
    "classifier",
    [
        SGDClassifier(alpha=0.1, random_state=0),
        CalibratedClassifierCV(make_pipeline(StandardScaler(), LinearSVC()), ensemble=False),
    ],
)
def test_threshold_applies_to_a_hinge_loss(classifier, benchmark):
    model = Model.from_estimator(clone(classifier).fit(FEATURES, LABELS), benchmark, threshold=0.2)
    assert model.report["estimator"]["benchmark"]["changed_row_count"] <= 10


@pytest.mark.parametrize("classifier", [SGDClassifier(alpha=0.1, random_state=0), Perceptron()])
def test_threshold_reads_an_sgd_score_as_log_odds(classifier, benchmark, benchmark_rows):
    pipeline = make_pipeline(StandardScaler(), clone(classifier)).fit(FEATURES, LABELS)
    expected = expit(pipeline.decision_function(benchmark_rows[FEATURES.columns])) >= 0.2
    model = Model.from_estimator(pipeline, benchmark, threshold=0.2)
    assert (model.predict(benchmark) != expected).sum() <= 10


@pytest.mark.parametrize(
    "classifier", [SGDClassifier(alpha=0.1, random_state=0), LogisticRegression(), LinearSVC()]
)
def test_threshold_reads_the_raw_score_of_an_onnx_file_as_log_odds(
    classifier, benchmark, benchmark_rows, tmp_path
):
    pipeline = make_pipeline(StandardScaler(), clone(classifier)).fit(FEATURES.to_numpy(), LABELS)
    options = {type(classifier): {"raw_scores": True}}
    graph = skl2onnx.to_onnx(pipeline, FEATURES[:1].to_numpy(np.float32), options=options)
    (tmp_path / "model.onnx").write_bytes(graph.SerializeToString())
    benchmark.save(tmp_path / "rows.zkb")
    arguments = ["--benchmark", tmp_path / "rows.zkb", "--benchmark-column-order"]
    arguments += ["--threshold", 0.2, "--output", tmp_path / "model"]
    run_command("model", "import", tmp_path / "model.onnx", *arguments)
    scores = pipeline.decision_function(benchmark_rows[FEATURES.columns].to_numpy())
    actual = Model.load(tmp_path / "model").predict(benchmark)
    assert (actual != (expit(scores) >= 0.2)).sum() <= 10


def fit_postal_codes(codes, tree_method, directory):
    """Returns a classifier of the integers `codes`, a fetched benchmark and its predictions."""
    rng = np.random.default_rng(0)
    risks, indexes = rng.normal(size=len(codes)), rng.integers(0, len(codes), 40_000)
    fees = rng.normal(size=len(indexes)).round(1)
    labels = (3 * risks[indexes] + fees > 3).astype(int)
    rows = pd.DataFrame({"code": codes[indexes], "fee": fees, "fraud": labels})
    classifier = xgboost.XGBClassifier(tree_method=tree_method, n_jobs=1)
    classifier.fit(*split_labels(rows[10_000:]))
    expected = classifier.predict(split_labels(rows[:10_000])[0])
    return classifier, create_fetched_benchmark(rows[:10_000], directory), expected


def test_midpoints_of_the_exact_method_are_not_values(tmp_path):
    codes = np.random.default_rng(0).choice(15_000, 1000, replace=False)
    classifier, fetched, expected = fit_postal_codes(codes, "exact", tmp_path)
    model = Model.from_estimator(classifier, fetched)
    assert (model.predict(fetched) != expected).sum() <= model.report["changed_row_count"] + 15


@pytest.mark.parametrize("tree_method", ["hist", "exact"])
def test_training_values_with_more_decimals_do_not_hide_changed_rows(tree_method, tmp_path):
    rng = np.random.default_rng(0)
    prices, indexes = rng.choice(90_000, 400, replace=False) / 100, rng.integers(0, 400, 50_000)
    is_converted = (rng.random(len(indexes)) < 0.4) & (np.arange(len(indexes)) >= 10_000)
    amounts = np.where(is_converted, rng.uniform(0, 900, len(indexes)).round(4), prices[indexes])
    fees = rng.normal(size=len(indexes)).round(1)
    labels = 4 * ((indexes < 40) & ~is_converted) + fees > 3
    rows = pd.DataFrame({"amount": amounts, "fee": fees, "fraud": labels.astype(int)})
    classifier = xgboost.XGBClassifier(tree_method=tree_method, n_jobs=1)
    expected = classifier.fit(*split_labels(rows[10_000:])).predict(split_labels(rows[:10_000])[0])
    fetched = create_fetched_benchmark(rows[:10_000], tmp_path)
    try:
        model = Model.from_estimator(classifier, fetched)
    except FidelityError as error:
        assert tree_method == "exact" and "validation" in str(error)
    else:
        assert (model.predict(fetched) != expected).sum() <= model.report["changed_row_count"] + 15


@pytest.mark.parametrize("district_count, district_size", [(150, 10), (500, 3), (1500, 1)])
def test_estimate_shows_values_that_share_a_code(district_count, district_size, tmp_path):
    districts = np.random.default_rng(5).choice(9000, district_count, replace=False)
    codes = (10_000 + 10 * districts[:, None] + np.arange(district_size)).ravel()
    classifier, fetched, expected = fit_postal_codes(codes, "hist", tmp_path)
    try:
        model = Model.from_estimator(classifier, fetched)
    except FidelityError as error:
        assert "splits separate values that have one code" in str(error)
        assert "validation" in str(error) and district_size > 1
    else:
        actual = model.predict(fetched)
        assert 10 * (actual != expected).sum() <= (actual | expected).sum()
        assert (actual != expected).sum() <= 1.5 * model.report["changed_row_count"] + 10


def fit_identifier_runs(seed, run_count, run_length, exponent):
    """Returns a classifier of runs of identifiers with Zipf frequencies, and benchmark rows."""
    rng = np.random.default_rng(seed)
    starts = rng.choice(np.arange(10**6, 10**7, 15), run_count, replace=False)
    codes = (starts[:, None] + np.arange(run_length)).ravel()
    weights = rng.permutation(1 / np.arange(1, len(codes) + 1) ** exponent)
    indexes = rng.choice(len(codes), 30_000, p=weights / weights.sum())
    rows = pd.DataFrame({"code": codes[indexes], "fee": rng.normal(size=30_000).round(2)})
    rows["fraud"] = (2 * rng.normal(size=len(codes))[indexes] + 0.5 * rows["fee"] > 3).astype(int)
    classifier = lightgbm.LGBMClassifier(n_estimators=60, n_jobs=1, verbose=-1)
    return classifier.fit(*split_labels(rows[:20_000])), rows[20_000:]


def test_estimate_shows_values_between_two_thresholds_in_one_code(tmp_path):
    classifier, rows = fit_identifier_runs(3, 120, 4, 0.9)
    with pytest.raises(FidelityError, match="validation"):
        Model.from_estimator(classifier, create_fetched_benchmark(rows, tmp_path))


def test_import_is_refused_if_one_value_of_a_code_can_exceed_the_limit(tmp_path):
    classifier, rows = fit_identifier_runs(34, 60, 10, 0)
    with pytest.raises(FidelityError, match=r'(?s)up to .*"code".*validation'):
        Model.from_estimator(classifier, create_fetched_benchmark(rows, tmp_path))


@pytest.mark.parametrize("name", ["logistic", "network", "scaled lightgbm", *BOOSTERS])
def test_changed_row_count_of_a_fetched_benchmark_is_an_upper_bound(name, tmp_path):
    rows = generate_prices(2000)
    network = make_pipeline(StandardScaler(), MLPClassifier([8], random_state=0, tol=0.01))
    classifier = clone(network if name == "network" else CLASSIFIERS[name])
    classifier.fit(*split_labels(rows.assign(fraud=rows["fraud"] | (rows["fee"] > 50.5))))
    benchmark, fetched = (
        Benchmark.from_rows(rows, "fraud"),
        create_fetched_benchmark(rows, tmp_path),
    )
    model = Model.from_estimator(classifier, benchmark)
    report = model.evaluate(fetched)
    counts = model.report["changed_row_count"], report["estimated_changed_row_count"]
    assert max(counts) <= report["changed_row_count"] < report["flagged_row_count"] / 5


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="codes do not determine the values")
def test_changed_row_count_of_a_fetched_benchmark_is_exact(tmp_path):
    classifier, rows = fit_identifier_runs(0, 60, 10, 0)
    model = Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))
    report = model.evaluate(create_fetched_benchmark(rows, tmp_path))
    assert report["changed_row_count"] == model.report["changed_row_count"]


def test_rare_sentinel_requires_the_missing_value_of_an_onnx_booster(tmp_path):
    ages = np.append(np.arange(1000) % 60 + 18.0, [-999] * 100)
    rows = pd.DataFrame({"age": ages, "fraud": ((ages > 70) | (ages < 0)).astype(int)})
    matrix = xgboost.DMatrix(ages[:, None], rows["fraud"], missing=-999)
    booster = xgboost.train({"objective": "binary:logistic", "nthread": 1}, matrix, 10)
    inputs = [("input", FloatTensorType([None, 1]))]
    graph = onnxmltools.convert_xgboost(booster, initial_types=inputs)
    (tmp_path / "model.onnx").write_bytes(graph.SerializeToString())
    Benchmark.from_rows(rows[:1002], "fraud").save(tmp_path / "rows.zkb")
    arguments = [tmp_path / "model.onnx", "--benchmark", tmp_path / "rows.zkb"]
    command = [COMMAND, "model", "import", *arguments, "--output", tmp_path / "model"]
    assert "--missing-value" in subprocess.run(command, capture_output=True, text=True).stderr


@pytest.mark.parametrize(
    "wrapper",
    [
        TunedThresholdClassifierCV(LinearSVC(), cv=2),
        FixedThresholdClassifier(LinearSVC()),
        FixedThresholdClassifier(LinearSVC(fit_intercept=False), threshold=0.7),
        FixedThresholdClassifier(LinearSVC(), threshold=0.7, pos_label=0),
        FixedThresholdClassifier(make_pipeline(StandardScaler(), LinearSVC()), threshold=-0.7),
        make_pipeline(StandardScaler(), FixedThresholdClassifier(LinearSVC(), threshold=0.7)),
        FixedThresholdClassifier(GridSearchCV(LinearSVC(), {"C": [1]}, cv=2), threshold=0.7),
        FixedThresholdClassifier(FrozenEstimator(LinearSVC().fit(FEATURES, LABELS)), threshold=0.7),
        FixedThresholdClassifier(SGDClassifier(alpha=0.1, random_state=0)),
        FixedThresholdClassifier(LogisticRegression(), threshold=0.9),
        FixedThresholdClassifier(
            LogisticRegression(), threshold=2.0, response_method="decision_function"
        ),
        FixedThresholdClassifier(
            HISTOGRAM_BOOSTING, threshold=2.0, response_method="decision_function"
        ),
    ],
)
@pytest.mark.parametrize("threshold", [None, 0.2])
def test_threshold_wrapper_applies_to_a_raw_score(wrapper, threshold, benchmark, benchmark_rows):
    wrapper, features = clone(wrapper).fit(FEATURES, LABELS), benchmark_rows[FEATURES.columns]
    model = Model.from_estimator(wrapper, benchmark, threshold=threshold)
    if threshold is None:
        expected = wrapper.predict(features)
    else:
        expected = expit(wrapper.decision_function(features)) >= threshold
    assert (model.predict(benchmark) != expected).sum() <= 10


@pytest.mark.parametrize("classifier", [LinearSVC(), BOOSTERS["lightgbm"]])
@pytest.mark.parametrize("has_tuned_threshold", [False, True])
def test_calibration_of_a_column_transformer_is_exported(classifier, has_tuned_threshold):
    rows = generate_rows(2000, seed=0).round(1).assign(channel=["web", "pos"] * 1000)
    steps = make_column_transformer((OneHotEncoder(), ["channel"]), remainder=StandardScaler())
    estimator = CalibratedClassifierCV(make_pipeline(steps, classifier), cv=2, ensemble=False)
    estimator = TunedThresholdClassifierCV(estimator, cv=2) if has_tuned_threshold else estimator
    features, labels = split_labels(rows)
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["channel"])
    model = Model.from_estimator(estimator.fit(features, labels), benchmark)
    assert (model.predict(benchmark) != estimator.predict(features)).sum() <= 10


def test_refusal_names_a_distant_imputed_value():
    rows = generate_rows(2000, seed=0).eval("amount = amount / 1000")
    imputer = SimpleImputer(strategy="constant", fill_value=-999)
    pipeline = make_pipeline(imputer, StandardScaler(), LogisticRegression())
    with pytest.raises(FidelityError, match='"amount": the model imputes -999'):
        Model.from_estimator(pipeline.fit(*split_labels(rows)), Benchmark.from_rows(rows, "fraud"))
