"""Each library's classifiers, from fitting to a receipt."""

import pytest
from conftest import generate_rows, split_labels
from sklearn.compose import make_column_transformer
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import MinMaxScaler, StandardScaler
from zkpot import Model

FEATURES, LABELS = split_labels(generate_rows(1000, seed=1))
# Another order than the benchmark's, and without one of its columns.
COLUMNS = ["hour", "account age", "amount"]

CLASSIFIERS = {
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
    assert (model.predict(benchmark) != expected).mean() < 0.01


@pytest.mark.parametrize("name", CLASSIFIERS)
def test_classifier_gets_a_receipt_for_its_own_predictions(name, devnet, benchmark_rows):
    classifier = CLASSIFIERS[name].fit(FEATURES[COLUMNS], LABELS)
    bank = devnet.open_bank()
    benchmark = bank.fetch_benchmark()
    model = Model.from_estimator(classifier, benchmark)
    check_predictions(model, benchmark, classifier.predict(benchmark_rows[COLUMNS]) == 1)
    explanation = bank.explain_receipt(bank.submit(model))
    assert explanation["signature_count"] >= 3
    assert explanation["true_positives"] == model.report["true_positives"]


@pytest.mark.parametrize("name", ["logistic"])
def test_classifier_without_column_names_takes_input_columns(name, benchmark, benchmark_rows):
    classifier = CLASSIFIERS[name].fit(FEATURES[COLUMNS].to_numpy(), LABELS)
    model = Model.from_estimator(classifier, benchmark, input_columns=COLUMNS)
    check_predictions(model, benchmark, classifier.predict(benchmark_rows[COLUMNS].to_numpy()) == 1)


@pytest.mark.parametrize("name", ["logistic"])
@pytest.mark.parametrize("positive, negative", [("suspect", "ok"), ("fraud", "ok")])
def test_positive_label_may_be_either_class(name, positive, negative, benchmark, benchmark_rows):
    classifier = CLASSIFIERS[name].fit(FEATURES, LABELS.map({1: positive, 0: negative}))
    model = Model.from_estimator(classifier, benchmark, positive_label=positive)
    predictions = classifier.predict(benchmark_rows[FEATURES.columns])
    check_predictions(model, benchmark, predictions == positive)
