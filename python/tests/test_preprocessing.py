"""The preprocessing that the manual lists, before a network and before trees."""

import numpy as np
import pandas as pd
import pytest
from conftest import split_labels
from sklearn.base import clone
from sklearn.compose import make_column_transformer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    FunctionTransformer,
    OneHotEncoder,
    OrdinalEncoder,
    StandardScaler,
    TargetEncoder,
)
from test_estimators import BOOSTERS
from zkpot import Benchmark, InputError, Model


def generate_payments(row_count):
    rng = np.random.default_rng(0)
    channels = ["pos", "web", "NA", "moto", "app", "absent"]
    rows = pd.DataFrame(
        {
            "amount": rng.exponential(size=row_count).round(1),
            "channel": rng.choice(channels, row_count, p=[0.4, 0.3, 0.15, 0.01, 0.04, 0.1]),
            "mcc": rng.choice([5411, 7995, 742, 123456789], row_count, p=[0.4, 0.3, 0.29, 0.01]),
            "terminal": rng.choice([1, 2, 3, np.nan], row_count),
            "is_online": rng.random(row_count) < 0.3,
        }
    )
    rows["amount"] = rows["amount"].mask(rng.random(row_count) < 0.1)
    rows["channel"] = rows["channel"].mask(rows["channel"] == "absent")
    risks = [
        rows["amount"].fillna(3),
        rows["channel"].map({"pos": 0, "web": 1, "NA": -1, "moto": 3, "app": 0}).fillna(2),
        rows["mcc"] > 6000,
        rows["terminal"].isna(),
        rows["is_online"],
    ]
    return rows.assign(fraud=(sum(risks) + rng.normal(size=row_count) > 3.5).astype(int))


ROWS = generate_payments(3000)
CATEGORICAL = ["channel", "mcc", "terminal", "is_online"]
# The benchmark has a category that no model has seen.
FEATURES, LABELS = split_labels(ROWS[ROWS["channel"] != "app"])
ONE_HOT = OneHotEncoder(handle_unknown="ignore")
NUMBER_STEPS = {
    "indicator": [SimpleImputer(add_indicator=True)],
    "scaled indicator": [SimpleImputer(strategy="constant", add_indicator=True), StandardScaler()],
    "log1p": [SimpleImputer(), FunctionTransformer(np.log1p)],
    "log1p of an indicator": [
        SimpleImputer(add_indicator=True),
        FunctionTransformer(np.log1p),
        StandardScaler(),
    ],
    "imputed log1p": [FunctionTransformer(np.log1p), SimpleImputer(), StandardScaler()],
}
CATEGORY_STEPS = {
    "one-hot": [ONE_HOT],
    "dropped": [OneHotEncoder(drop="first", handle_unknown="ignore")],
    "min_frequency": [OneHotEncoder(min_frequency=50, handle_unknown="infrequent_if_exist")],
    "max_categories": [OneHotEncoder(max_categories=3, handle_unknown="ignore")],
    "imputed": [SimpleImputer(strategy="most_frequent"), ONE_HOT],
    "imputed with indicator": [
        SimpleImputer(strategy="most_frequent", add_indicator=True),
        ONE_HOT,
    ],
    "target": [TargetEncoder(), StandardScaler()],
    "ordinal": [
        OrdinalEncoder(
            handle_unknown="use_encoded_value", unknown_value=-1, encoded_missing_value=9
        )
    ],
}
TRANSFORMERS = {
    **{
        name: [(make_pipeline(*steps), ["amount"]), (ONE_HOT, ["channel"])]
        for name, steps in NUMBER_STEPS.items()
    },
    **{
        name: [(make_pipeline(*steps), CATEGORICAL), (SimpleImputer(), ["amount"])]
        for name, steps in CATEGORY_STEPS.items()
    },
    "category beside a number": [
        (make_pipeline(SimpleImputer(), StandardScaler()), ["terminal", "amount"]),
        (ONE_HOT, ["channel"]),
    ],
}


@pytest.fixture(scope="module")
def payments():
    return Benchmark.from_rows(ROWS, "fraud", categorical_columns=CATEGORICAL)


@pytest.mark.filterwarnings("ignore:Found unknown categories")
@pytest.mark.parametrize("classifier", [LogisticRegression(max_iter=500), BOOSTERS["xgboost"]])
@pytest.mark.parametrize("name", TRANSFORMERS)
def test_pipeline_predicts_as_its_import(name, classifier, payments):
    pipeline = clone(make_pipeline(make_column_transformer(*TRANSFORMERS[name]), classifier))
    expected = pipeline.fit(FEATURES, LABELS).predict(ROWS[FEATURES.columns])
    model = Model.from_estimator(pipeline, payments, weight_bits=16)
    assert expected.sum() > 300
    assert (model.predict(payments) != expected).sum() <= 3
    assert model.report["estimator"]["benchmark"]["row_count"] == len(ROWS)


def test_encoder_needs_no_column_transformer(payments):
    pipeline = make_pipeline(OneHotEncoder(), LogisticRegression())
    classifier = pipeline.fit(ROWS[CATEGORICAL], ROWS["fraud"])
    model = Model.from_estimator(classifier, payments, weight_bits=16)
    assert (model.predict(payments) == classifier.predict(ROWS[CATEGORICAL])).all()


@pytest.mark.parametrize("classifier", [LogisticRegression(), BOOSTERS["xgboost"]])
@pytest.mark.parametrize("column", ["channel", "mcc"])
def test_numeric_column_beside_infrequent_categories_is_refused_by_name(column, classifier):
    benchmark = Benchmark.from_rows(ROWS, "fraud", categorical_columns=["channel", "mcc"])
    encoder = make_column_transformer((*CATEGORY_STEPS["min_frequency"], [column, "is_online"]))
    pipeline = clone(make_pipeline(encoder, classifier)).fit(FEATURES, LABELS)
    with pytest.raises(InputError, match=r"\['is_online'\], which the benchmark has as numbers"):
        Model.from_estimator(pipeline, benchmark)


def test_unknown_function_is_refused_by_name(payments):
    steps = make_pipeline(SimpleImputer(), FunctionTransformer(np.tanh), LogisticRegression())
    with pytest.raises(InputError, match=r"function tanh; pass numpy\.log1p"):
        Model.from_estimator(steps.fit(FEATURES[["amount"]], LABELS), payments)
