"""The comparison of an import with the estimator's own predictions."""

import numpy as np
import pytest
from conftest import generate_rows, split_labels
from sklearn.base import clone
from sklearn.compose import make_column_transformer
from sklearn.ensemble import HistGradientBoostingClassifier, RandomForestClassifier
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    MaxAbsScaler,
    MinMaxScaler,
    OneHotEncoder,
    RobustScaler,
    StandardScaler,
)
from sklearn.svm import LinearSVC
from test_estimators import BOOSTERS, COLUMNS, FEATURES, LABELS, generate_mixed_rows
from zkpot import Benchmark, FidelityError, Model

VALIDATION = generate_rows(500, seed=2)
RULES = [{}, {"threshold": 0.2}, {"metric": "cost:1:20", "validation": VALIDATION}]


@pytest.mark.parametrize("options", RULES)
def test_step_that_the_export_omits_is_refused(options, benchmark):
    classifier = make_pipeline(StandardScaler(), LogisticRegression()).fit(FEATURES, LABELS)
    transform = classifier[0].transform
    classifier[0].transform = lambda features: transform(features) * [1, -1, 1, 1]
    rows_name = "validation" if "validation" in options else "benchmark"
    with pytest.raises(FidelityError, match=f"on the {rows_name} rows: .* estimator's own"):
        Model.from_estimator(classifier, benchmark, **options)


@pytest.mark.parametrize("options", RULES)
@pytest.mark.parametrize("positive_label", [0, 1])
@pytest.mark.parametrize("classifier", [LogisticRegression(), LinearSVC(), *BOOSTERS.values()])
def test_comparison_follows_the_decision_rule(classifier, positive_label, options, benchmark):
    classifier = clone(classifier).fit(FEATURES, LABELS)
    model = Model.from_estimator(classifier, benchmark, positive_label=positive_label, **options)
    counts = model.report["estimator"]
    assert ("validation" in counts) == ("validation" in options)
    assert counts["benchmark"]["changed_row_count"] <= 10
    assert counts["benchmark"]["flagged_row_count"] >= model.predict(benchmark).sum() > 100


def test_export_has_a_lower_limit_than_rounding(benchmark):
    classifier = LogisticRegression().fit(FEATURES, LABELS)
    classifier.predict = lambda features: (classifier.decision_function(features) > 0.3).astype(int)
    with pytest.raises(FidelityError, match=r"on [1-4]\d of the 5\d\d rows"):
        Model.from_estimator(classifier, benchmark)


def test_rows_that_the_estimator_refuses_are_not_compared():
    rows = generate_mixed_rows(2000, seed=0)
    training_rows = rows[rows["country"] != "FR"].dropna()
    encoder = make_column_transformer((OneHotEncoder(), ["country"]), ("passthrough", COLUMNS))
    classifier = make_pipeline(encoder, clone(BOOSTERS["lightgbm"]))
    classifier.fit(*split_labels(training_rows))
    model = Model.from_estimator(classifier, Benchmark.from_rows(rows, "fraud"))
    assert model.report["estimator"]["benchmark"]["row_count"] == (rows["country"] != "FR").sum()


def test_estimator_that_cannot_predict_is_refused(benchmark):
    classifier = LogisticRegression().fit(FEATURES, LABELS)
    classifier.predict = lambda features: 1 / 0
    with pytest.raises(FidelityError, match="cannot be compared .* division by zero"):
        Model.from_estimator(classifier, benchmark)


@pytest.mark.parametrize(
    "scaler", [MaxAbsScaler(), MinMaxScaler(clip=True), RobustScaler(), StandardScaler()]
)
@pytest.mark.parametrize(
    "classifier, float_type",
    [
        (BOOSTERS["xgboost"], "float64"),
        (BOOSTERS["xgboost"], "float32"),
        (RandomForestClassifier(11, random_state=0), "float64"),
        (HistGradientBoostingClassifier(max_iter=20, max_bins=16), "float64"),
    ],
)
def test_scaled_values_on_a_split_stay_on_their_side(scaler, classifier, float_type):
    rows = generate_rows(5000, seed=0).round(1)
    rows["amount"] = rows["amount"].mask(np.arange(len(rows)) % 10 == 0)
    features, labels = split_labels(generate_rows(1000, seed=1).round(1))
    pipeline = clone(make_pipeline(SimpleImputer(strategy="median"), scaler, classifier))
    pipeline.fit(features.astype(float_type), labels)
    benchmark = Benchmark.from_rows(rows, "fraud")
    model = Model.from_estimator(pipeline, benchmark)
    expected = pipeline.predict(split_labels(rows)[0].astype(float_type))
    changed_count = (model.predict(benchmark) != expected).sum()
    # Only the integer model's rounding remains, which the comparison with the export counts too.
    assert changed_count == model.report["changed_row_count"]
    assert changed_count == model.report["estimator"]["benchmark"]["changed_row_count"]
