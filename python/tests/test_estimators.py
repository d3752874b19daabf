"""Each library's classifiers, from fitting to a receipt."""

import lightgbm
import numpy as np
import pandas as pd
import pytest
import xgboost
from catboost import CatBoostClassifier
from conftest import generate_rows, split_labels
from sklearn.base import clone
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import GridSearchCV, TunedThresholdClassifierCV
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import MinMaxScaler, OneHotEncoder, StandardScaler
from zkpot import Benchmark, InputError, Model

FEATURES, LABELS = split_labels(generate_rows(1000, seed=1))
# Another order than the benchmark's, and without one of its columns.
COLUMNS = ["hour", "account age", "amount"]

BOOSTERS = {
    "lightgbm": lightgbm.LGBMClassifier(n_estimators=20, num_leaves=8, n_jobs=1, verbose=-1),
    "xgboost": xgboost.XGBClassifier(n_estimators=20, max_depth=3, n_jobs=1),
    "catboost": CatBoostClassifier(
        20, depth=4, thread_count=1, verbose=0, allow_writing_files=False
    ),
}
CLASSIFIERS = {
    **BOOSTERS,
    **{f"scaled {name}": make_pipeline(StandardScaler(), step) for name, step in BOOSTERS.items()},
    "random forest": RandomForestClassifier(10, max_depth=4, random_state=0),
    "histogram boosting": HistGradientBoostingClassifier(max_iter=20, max_leaf_nodes=8),
    "search": GridSearchCV(BOOSTERS["lightgbm"], {"learning_rate": [0.1, 0.2]}, cv=2),
    "logistic": LogisticRegression(),
    "network": make_pipeline(
        StandardScaler(), MLPClassifier([8], learning_rate_init=0.05, random_state=0)
    ),
    "column transformer": make_pipeline(
        make_column_transformer((StandardScaler(), ["amount"]), (MinMaxScaler(), ["account age"])),
        LogisticRegression(C=100),
    ),
}


def check_predictions(model, benchmark, expected):
    assert 0.1 < expected.mean() < 0.5
    is_changed = model.predict(benchmark) != expected
    assert is_changed.mean() < 0.01
    counts = model.report["estimator"]["benchmark"]
    assert counts["row_count"] == len(expected)
    assert model.report["is_estimated"] or counts["changed_row_count"] == is_changed.sum()


@pytest.mark.parametrize("name", CLASSIFIERS)
def test_classifier_gets_a_receipt_for_its_own_predictions(name, devnet, benchmark_rows):
    classifier = clone(CLASSIFIERS[name]).fit(FEATURES[COLUMNS], LABELS)
    bank = devnet.open_bank()
    benchmark = bank.fetch_benchmark()
    model = Model.from_estimator(classifier, benchmark)
    check_predictions(model, benchmark, classifier.predict(benchmark_rows[COLUMNS]) == 1)
    explanation = bank.explain_receipt(bank.submit(model))
    assert explanation["signature_count"] >= 3
    assert 0 < model.report["verification_cost"] <= 256
    assert explanation["true_positives"] == model.report["true_positives"]


@pytest.mark.parametrize("name", ["logistic", *BOOSTERS])
def test_classifier_without_column_names_takes_input_columns(name, benchmark, benchmark_rows):
    classifier = clone(CLASSIFIERS[name]).fit(FEATURES[COLUMNS].to_numpy(), LABELS)
    model = Model.from_estimator(classifier, benchmark, input_columns=COLUMNS)
    check_predictions(model, benchmark, classifier.predict(benchmark_rows[COLUMNS].to_numpy()) == 1)


@pytest.mark.parametrize("name", ["logistic", "lightgbm", "catboost", "scaled lightgbm"])
@pytest.mark.parametrize("positive, negative", [("suspect", "ok"), ("fraud", "ok")])
def test_positive_label_may_be_either_class(name, positive, negative, benchmark, benchmark_rows):
    classifier = clone(CLASSIFIERS[name]).fit(FEATURES, LABELS.map({1: positive, 0: negative}))
    model = Model.from_estimator(classifier, benchmark, positive_label=positive)
    predictions = classifier.predict(benchmark_rows[FEATURES.columns])
    check_predictions(model, benchmark, predictions == positive)


def test_boosters_without_a_wrapper_predict_as_their_libraries_do(benchmark, benchmark_rows):
    rows = benchmark_rows[FEATURES.columns]
    options = {"objective": "binary", "num_threads": 1, "verbose": -1}
    booster = lightgbm.train(options, lightgbm.Dataset(FEATURES, LABELS), 20)
    expected = booster.predict(rows, num_threads=1) > 0.5
    check_predictions(Model.from_estimator(booster, benchmark), benchmark, expected)

    options = {"objective": "binary:logistic", "nthread": 1, "eta": 0.05}
    booster = xgboost.train(options, xgboost.DMatrix(FEATURES, LABELS), 40)
    booster.best_iteration = 0
    expected = booster.predict(xgboost.DMatrix(rows)) > 0.5
    check_predictions(Model.from_estimator(booster, benchmark), benchmark, expected)


def test_settings_that_an_export_would_lose_are_refused(benchmark):
    linear_trees = clone(BOOSTERS["lightgbm"]).set_params(linear_tree=True)
    with pytest.raises(InputError, match="linear_tree"):
        classifier = make_pipeline(StandardScaler(), linear_trees).fit(FEATURES, LABELS)
        Model.from_estimator(classifier, benchmark)


def generate_mixed_rows(row_count, seed):
    """Returns rows with missing values, and with categories of text and of integers."""
    rows, rng = generate_rows(row_count, seed), np.random.default_rng(seed)
    country = pd.Categorical(rng.choice(["CH", "DE", "FR"], row_count))
    channel = pd.Categorical(rng.choice([10, 20, 30], row_count))
    fraud = rows["fraud"].mask((country == "DE") & (channel == 20), 1)
    hour = rows["hour"].mask(rng.random(row_count) < 0.1)
    return rows.assign(country=country, channel=channel, fraud=fraud, hour=hour)


def encode_columns(classifier):
    numbers = make_pipeline(SimpleImputer(), StandardScaler())
    encoder = make_column_transformer(
        (OneHotEncoder(handle_unknown="ignore"), ["country", "channel"]), (numbers, COLUMNS)
    )
    return make_pipeline(encoder, classifier)


@pytest.mark.parametrize(
    "classifier",
    [
        BOOSTERS["lightgbm"],
        clone(BOOSTERS["xgboost"]).set_params(enable_categorical=True),
        clone(BOOSTERS["catboost"]).set_params(
            cat_features=("country", "channel"), one_hot_max_size=3
        ),
        encode_columns(LogisticRegression()),
        encode_columns(BOOSTERS["lightgbm"]),
    ],
)
def test_categories_and_missing_values(classifier):
    rows = generate_mixed_rows(2000, seed=0)
    benchmark = Benchmark.from_rows(rows, "fraud")
    assert sorted(benchmark.categories) == ["channel", "country"]
    classifier = clone(classifier).fit(*split_labels(generate_mixed_rows(1000, seed=1)))
    model = Model.from_estimator(classifier, benchmark, validation=generate_mixed_rows(500, seed=2))
    check_predictions(model, benchmark, classifier.predict(split_labels(rows)[0]) == 1)


@pytest.mark.parametrize("sparse_threshold", [0, 1])
@pytest.mark.parametrize("name", BOOSTERS)
def test_pipeline_with_sparse_or_dense_features(name, sparse_threshold):
    rows = generate_mixed_rows(2000, seed=0)
    benchmark = Benchmark.from_rows(rows, "fraud")
    classifier = encode_columns(clone(BOOSTERS[name]))
    classifier.set_params(columntransformer__sparse_threshold=sparse_threshold)
    classifier.fit(*split_labels(generate_mixed_rows(1000, seed=1)))
    assert classifier[0].sparse_output_ == bool(sparse_threshold)
    model = Model.from_estimator(classifier, benchmark)
    check_predictions(model, benchmark, classifier.predict(split_labels(rows)[0]) == 1)


@pytest.mark.parametrize(
    "classifier",
    [
        CLASSIFIERS["histogram boosting"],
        make_pipeline(BOOSTERS["lightgbm"]),
        make_pipeline(clone(BOOSTERS["xgboost"]).set_params(enable_categorical=True)),
        TunedThresholdClassifierCV(BOOSTERS["lightgbm"], cv=2),
    ],
)
def test_integer_categories_that_an_export_would_lose_are_refused(classifier):
    rows = generate_mixed_rows(1000, seed=0).drop(columns="country")
    with pytest.raises(InputError, match="loses the categories"):
        Model.from_estimator(
            clone(classifier).fit(*split_labels(rows)), Benchmark.from_rows(rows, "fraud")
        )


def test_imputer_of_text_replaces_nan_and_refuses_none():
    rows = generate_mixed_rows(2000, seed=0)
    country = rows["country"].astype(object)
    is_missing = (country == "DE") & (rows.index % 4 == 0)
    encoder = make_pipeline(SimpleImputer(strategy="constant"), OneHotEncoder())
    classifier = make_pipeline(
        make_column_transformer((encoder, ["country"]), ("passthrough", COLUMNS)),
        clone(BOOSTERS["lightgbm"]),
    )
    rows = rows.assign(country=country.mask(is_missing, np.nan), fraud=rows["fraud"] | is_missing)
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["country"])
    features, labels = split_labels(rows)
    model = Model.from_estimator(classifier.fit(features, labels), benchmark)
    check_predictions(model, benchmark, classifier.predict(features) == 1)

    classifier.fit(features.assign(country=country.mask(is_missing, None)), labels)
    with pytest.raises(InputError, match="replace None by NaN"):
        Model.from_estimator(classifier, benchmark)
