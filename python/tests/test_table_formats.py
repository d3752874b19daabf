"""A file's number format and the names of its parts change neither a benchmark nor a model."""

import numpy as np
import pandas as pd
import pytest
from conftest import generate_rows, split_labels
from sklearn.base import clone
from test_estimators import BOOSTERS
from zkpot import Benchmark, InputError, Model


@pytest.mark.parametrize(
    ("category", "schema_name"),
    [
        ("101,205", "101,205"),
        ("+1 242", "+1 242"),
        ("1,205", "1205"),
        ("1 234", "1234"),
        ("1'000", "1000"),
    ],
)
def test_category_like_a_grouped_number_matches_its_own_text(category, schema_name, tmp_path):
    rows = pd.DataFrame({"rule": pd.Categorical([category, "101", "205"] * 200)})
    rows["fraud"] = (rows["rule"] == category).astype(int)
    rows.to_csv(tmp_path / "rows.csv", index=False)
    benchmark = Benchmark.from_rows(tmp_path / "rows.csv", "fraud", categorical_columns=["rule"])
    classifier = clone(BOOSTERS["lightgbm"]).fit(*split_labels(rows))
    assert (Model.from_estimator(classifier, benchmark).predict(benchmark) == rows["fraud"]).all()
    assert Benchmark.from_rows(rows, schema_from=benchmark).digest == benchmark.digest
    frame_benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["rule"])
    actual = Benchmark.from_rows(tmp_path / "rows.csv", schema_from=frame_benchmark)
    assert actual.digest == frame_benchmark.digest
    assert schema_name in benchmark.categories["rule"]


@pytest.mark.parametrize(
    "category",
    [
        "101,205",
        "+1 242",
        "1 234",
        "1'000",
        pytest.param(
            "1,205",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a data frame has no decimal mark"
            ),
        ),
    ],
)
def test_csv_and_data_frame_give_one_schema_for_a_grouped_number(category, tmp_path):
    rows = pd.DataFrame({"rule": pd.Categorical([category, "101", "205"] * 200)})
    rows["fraud"] = (rows["rule"] == category).astype(int)
    rows.to_csv(tmp_path / "rows.csv", index=False)
    expected = Benchmark.from_rows(tmp_path / "rows.csv", "fraud", categorical_columns=["rule"])
    actual = Benchmark.from_rows(rows, "fraud", categorical_columns=["rule"])
    assert actual.digest == expected.digest


@pytest.mark.parametrize("categories", [["1", "2", "5"], ["0.5", "1", "5", "500"]])
def test_thousands_of_a_data_frame_do_not_match_units(categories, tmp_path):
    rows = pd.DataFrame({"quantity": [*categories, "1,000", "5,000"] * 20})
    rows["fraud"] = rows.index % 2
    rows.to_csv(tmp_path / "rows.csv", index=False)
    named_rows = rows[rows["quantity"].isin(categories)]
    benchmark = Benchmark.from_rows(named_rows, "fraud", categorical_columns=["quantity"])
    expected = Benchmark.from_rows(tmp_path / "rows.csv", schema_from=benchmark)
    assert Benchmark.from_rows(rows, schema_from=benchmark).digest == expected.digest


def write_decimal_comma_rows(categories, directory):
    """Returns the rows with text `categories`, and the benchmark of their CSV file."""
    rows = pd.DataFrame({"tier": pd.Categorical(categories * 200), "fee": 0.5})
    rows["fraud"] = rows["tier"].isin(categories[1::2]).astype(int)
    rows.to_csv(directory / "rows.csv", sep=";", decimal=",", index=False)
    return rows, Benchmark.from_rows(directory / "rows.csv", "fraud", categorical_columns=["tier"])


@pytest.mark.parametrize("categories", [["500", "1.000", "2.500"], ["0,750", "1,500", "3,125"]])
def test_text_of_a_decimal_comma_file_matches_its_number(categories, tmp_path):
    rows, benchmark = write_decimal_comma_rows(categories, tmp_path)
    classifier = clone(BOOSTERS["lightgbm"]).fit(*split_labels(rows))
    assert (Model.from_estimator(classifier, benchmark).predict(benchmark) == rows["fraud"]).all()


@pytest.mark.parametrize(
    "categories",
    [
        ["1,500", "2,250", "3,125"],
        ["1,000", "1,500", "2,000"],
        ["1,500", "250,125"],
        pytest.param(
            ["1,000", "2,000", "3,000"],
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the texts are read as thousands"
            ),
        ),
    ],
)
def test_text_with_an_ambiguous_comma_matches_its_decimal_comma_file(categories, tmp_path):
    rows, csv_benchmark = write_decimal_comma_rows(categories, tmp_path)
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["tier"])
    for other_rows, expected in [(tmp_path / "rows.csv", benchmark), (rows, csv_benchmark)]:
        assert Benchmark.from_rows(other_rows, schema_from=expected).digest == expected.digest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the text 1,500 does not match 1.5")
def test_schema_of_ambiguous_texts_matches_later_numbers(tmp_path):
    rows, _ = write_decimal_comma_rows(["0,750", "1,500", "2,250"], tmp_path)
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["tier"])
    rows["tier"] = rows["tier"].str.replace(",", ".").astype(float)
    rows.to_csv(tmp_path / "later.csv", sep=";", decimal=",", index=False)
    actual = Benchmark.from_rows(tmp_path / "later.csv", schema_from=benchmark)
    assert actual.digest == benchmark.digest


def test_rare_rate_with_a_point_is_refused_in_a_decimal_comma_file(tmp_path):
    rows = pd.DataFrame({"amount": 0.5, "rate": ["1.085"] + ["1"] * 99, "fraud": [0, 1] * 50})
    rows.to_csv(tmp_path / "rows.csv", sep=";", decimal=",", index=False)
    benchmark = Benchmark.from_rows(rows.astype({"rate": float}), "fraud")
    with pytest.raises(InputError, match="ambiguous"):
        Benchmark.from_rows(tmp_path / "rows.csv", schema_from=benchmark)


def test_hash_of_a_grouped_number_with_trailing_zeros_is_found():
    rows = pd.DataFrame({"limit": ["500.00", "1,000.00", "2,500.50"] * 200, "fee": 0.5})
    rows["fraud"] = (rows["limit"] == "1,000.00").astype(int)
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=["limit"])
    options = {"cat_features": ["limit"], "one_hot_max_size": 255}
    classifier = clone(BOOSTERS["catboost"]).set_params(**options).fit(*split_labels(rows))
    assert (Model.from_estimator(classifier, benchmark).predict(benchmark) == rows["fraud"]).all()


def test_hashes_of_one_number_with_and_without_a_decimal_comma_are_refused(tmp_path):
    rows, benchmark = write_decimal_comma_rows(["1", "2", "3", "10", "10,0", "5"], tmp_path)
    options = {"cat_features": ["tier"], "one_hot_max_size": 255}
    classifier = clone(BOOSTERS["catboost"]).set_params(**options).fit(*split_labels(rows))
    with pytest.raises(InputError, match="one category in the benchmark"):
        Model.from_estimator(classifier, benchmark)


def test_parts_with_hexadecimal_numbers_keep_their_order(tmp_path):
    rows = generate_rows(200, seed=0)
    for index, part in rows.groupby(np.arange(200) // 10):
        part.to_parquet(tmp_path / f"{index:08x}.parquet", index=False)
    expected = Benchmark.from_rows(rows, "fraud").digest
    assert Benchmark.from_rows(tmp_path, "fraud").digest == expected


def test_mixed_decimal_marks_are_refused_beside_a_grouped_amount(tmp_path):
    (tmp_path / "rows.csv").write_text("amount;latitude;fraud\n1.234,5;48.137;1\n0,25;52.520;0\n")
    with pytest.raises(InputError, match="ambiguous"):
        Benchmark.from_rows(tmp_path / "rows.csv", "fraud")


@pytest.mark.xfail(strict=True, reason="a new schema cannot tell 1.085 from a grouped integer")
def test_mixed_decimal_marks_are_refused_beside_a_three_digit_integer(tmp_path):
    (tmp_path / "rows.csv").write_text("amount;rate;fraud\n0,5;1.085;1\n2;150;0\n3;7.462;0\n")
    with pytest.raises(InputError, match="ambiguous"):
        Benchmark.from_rows(tmp_path / "rows.csv", "fraud")
