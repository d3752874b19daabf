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
    assert schema_name in benchmark.categories["rule"]


def test_parts_with_hexadecimal_numbers_keep_their_order(tmp_path):
    rows = generate_rows(200, seed=0)
    for index, part in rows.groupby(np.arange(200) // 10):
        part.to_parquet(tmp_path / f"{index:08x}.parquet", index=False)
    expected = Benchmark.from_rows(rows, "fraud").digest
    assert Benchmark.from_rows(tmp_path, "fraud").digest == expected


@pytest.mark.xfail(strict=True, reason="one grouped amount makes 48.137 read as 48137")
def test_mixed_decimal_marks_are_refused_beside_a_grouped_amount(tmp_path):
    (tmp_path / "rows.csv").write_text("amount;latitude;fraud\n1.234,5;48.137;1\n0,25;52.520;0\n")
    with pytest.raises(InputError, match="ambiguous"):
        Benchmark.from_rows(tmp_path / "rows.csv", "fraud")
