"""A file's number format and the names of its parts change neither a benchmark nor a model."""

import filecmp
from contextlib import suppress

import numpy as np
import pandas as pd
import pytest
from conftest import generate_rows, split_labels
from sklearn.base import clone
from sklearn.ensemble import RandomForestClassifier
from sklearn.impute import SimpleImputer
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import MinMaxScaler, RobustScaler, StandardScaler
from test_categories import CLASSIFIERS as CODE_CLASSIFIERS
from test_categories import generate_coded_rows
from test_estimators import BOOSTERS
from zkpot import Benchmark, InputError, Model

PIPELINES = {
    "forest": RandomForestClassifier(11, max_depth=8, random_state=0),
    "standard scaler": make_pipeline(StandardScaler(), BOOSTERS["xgboost"]),
    "min-max scaler": make_pipeline(MinMaxScaler(), BOOSTERS["xgboost"]),
    "robust scaler": make_pipeline(SimpleImputer(), RobustScaler(), BOOSTERS["xgboost"]),
}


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
    frame_benchmark = Benchmark.from_rows(rows, "fraud", decimal_mark="point")
    actual = Benchmark.from_rows(tmp_path / "rows.csv", schema_from=frame_benchmark)
    assert actual.digest == frame_benchmark.digest
    assert schema_name in benchmark.categories["rule"]


def read_with_stated_mark(rows, decimal_mark, *arguments, **options):
    """Returns the benchmark of `rows`, after checking that they need `decimal_mark`."""
    with pytest.raises(InputError, match=r"ambiguous.*decimal_mark"):
        Benchmark.from_rows(rows, *arguments, **options)
    return Benchmark.from_rows(rows, *arguments, decimal_mark=decimal_mark, **options)


@pytest.mark.parametrize("category", ["101,205", "+1 242", "1 234", "1'000", "1,205", "1,205.50"])
def test_csv_and_data_frame_give_one_schema_for_a_grouped_number(category, tmp_path):
    rows = pd.DataFrame({"rule": pd.Categorical([category, "101", "205"] * 200)})
    rows["fraud"] = (rows["rule"] == category).astype(int)
    rows.to_csv(tmp_path / "rows.csv", index=False)
    expected = Benchmark.from_rows(tmp_path / "rows.csv", "fraud", categorical_columns=["rule"])
    if category == "1,205":
        actual = read_with_stated_mark(rows, "point", "fraud")
    else:
        actual = Benchmark.from_rows(rows, "fraud")
    assert actual.digest == expected.digest


@pytest.mark.parametrize("categories", [["1", "2", "5"], ["0.5", "1", "5", "500"]])
def test_thousands_of_a_data_frame_do_not_match_units(categories, tmp_path):
    rows = pd.DataFrame({"quantity": [*categories, "1,000", "5,000"] * 20})
    rows["fraud"] = rows.index % 2
    rows.to_csv(tmp_path / "rows.csv", index=False)
    named_rows = rows[rows["quantity"].isin(categories)]
    benchmark = Benchmark.from_rows(named_rows, "fraud", categorical_columns=["quantity"])
    expected = Benchmark.from_rows(tmp_path / "rows.csv", schema_from=benchmark)
    assert read_with_stated_mark(rows, "point", schema_from=benchmark).digest == expected.digest


def write_decimal_comma_rows(categories, directory, is_mark_inferred=True):
    """Returns the rows with text `categories`, and the benchmark of their CSV file."""
    rows = pd.DataFrame({"tier": pd.Categorical(categories * 200), "fee": 0.5})
    rows["fraud"] = rows["tier"].isin(categories[1::2]).astype(int)
    rows.to_csv(directory / "rows.csv", sep=";", decimal=",", index=False)
    path, options = directory / "rows.csv", {"categorical_columns": ["tier"]}
    if not is_mark_inferred:
        return rows, read_with_stated_mark(path, "comma", "fraud", **options)
    benchmark = Benchmark.from_rows(path, "fraud", **options)
    stated = Benchmark.from_rows(path, "fraud", decimal_mark="comma", **options)
    assert benchmark.digest == stated.digest
    return rows, benchmark


@pytest.mark.parametrize(
    ("categories", "is_mark_inferred"),
    [(["500", "1.000", "2.500"], False), (["0,750", "1,500", "3,125"], True)],
)
def test_text_of_a_decimal_comma_file_matches_its_number(categories, is_mark_inferred, tmp_path):
    rows, benchmark = write_decimal_comma_rows(categories, tmp_path, is_mark_inferred)
    classifier = clone(BOOSTERS["lightgbm"]).fit(*split_labels(rows))
    assert (Model.from_estimator(classifier, benchmark).predict(benchmark) == rows["fraud"]).all()


@pytest.mark.parametrize(
    "categories",
    [
        ["1,500", "2,250", "3,125"],
        ["1,000", "1,500", "2,000"],
        ["1,500", "250,125"],
        ["1,000", "2,000", "3,000"],
        ["0,5", "1.500"],
    ],
)
def test_text_with_an_ambiguous_comma_matches_its_decimal_comma_file(categories, tmp_path):
    rows, expected = write_decimal_comma_rows(categories, tmp_path)
    frame_benchmark = read_with_stated_mark(rows, "comma", "fraud")
    assert frame_benchmark.digest == expected.digest
    assert read_with_stated_mark(rows, "comma", schema_from=expected).digest == expected.digest
    actual = Benchmark.from_rows(tmp_path / "rows.csv", schema_from=frame_benchmark)
    assert actual.digest == frame_benchmark.digest


@pytest.mark.parametrize("name", ["lightgbm", "xgboost", "logistic"])
@pytest.mark.parametrize("separator", [",", "."])
@pytest.mark.parametrize("codes", [["10", "1_000"], ["5", "10", "1_000"], ["10"]])
def test_thousands_of_a_model_do_not_match_units(name, separator, codes):
    rows = generate_coded_rows(["5", "10", "1000"])
    fitted_rows = generate_coded_rows([code.replace("_", separator) for code in ["5_000", *codes]])
    classifier = clone(CODE_CLASSIFIERS[name]).fit(*split_labels(fitted_rows))
    benchmark = Benchmark.from_rows(rows, "fraud")
    model = Model.from_estimator(classifier, benchmark, weight_bits=16)
    features = split_labels(rows)[0].astype({"code": str}).replace("1000", f"1{separator}000")
    features["code"] = features["code"].astype("category")
    features["code"] = features["code"].cat.set_categories(fitted_rows["code"].cat.categories)
    assert (model.predict(benchmark) == classifier.predict(features)).all()


@pytest.mark.parametrize(
    ("name", "codes"),
    [
        ("lightgbm", ["5,000", "1,000"]),
        ("lightgbm", ["1,500", "10"]),
        ("catboost", ["5.000", "10", "1000"]),
    ],
)
def test_model_with_either_decimal_mark_is_refused(name, codes):
    rows = generate_coded_rows(codes)
    rows["fraud"] |= (rows["code"] == "10") & (rows["amount"] < 3)
    classifier = clone(CODE_CLASSIFIERS[name]).fit(*split_labels(rows))
    benchmark = Benchmark.from_rows(generate_coded_rows(["5", "1.5", "10", "1000"]), "fraud")
    with pytest.raises(InputError, match="decimals or thousands"):
        Model.from_estimator(classifier, benchmark)


def test_units_of_a_model_do_not_match_thousands_in_a_schema_of_texts():
    rows = generate_coded_rows(["5,000", "10", "1,000", "unlimited"])
    classifier = clone(CODE_CLASSIFIERS["logistic"])
    classifier.fit(*split_labels(generate_coded_rows(["5", "10", "1,000"])))
    benchmark = Benchmark.from_rows(rows, "fraud")
    actual = Model.from_estimator(classifier, benchmark, weight_bits=16).predict(benchmark)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


def test_decimal_mark_does_not_apply_to_typed_numbers():
    rows = pd.DataFrame({"rate": [1.085, 150], "fraud": [0, 1]})
    options = {"categorical_columns": ["rate"], "decimal_mark": "comma"}
    assert Benchmark.from_rows(rows, "fraud", **options).categories == {"rate": ["150", "1.085"]}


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


@pytest.mark.parametrize("categorical_columns", [[], ["rate"]])
@pytest.mark.parametrize("cells", [["150"], ["40000"], ["150"] * 300])
def test_mixed_decimal_marks_are_refused_beside_integers(cells, categorical_columns, tmp_path):
    path, options = tmp_path / "rows.csv", {"categorical_columns": categorical_columns}
    rows = pd.DataFrame({"amount": 0.5, "rate": [*cells, "1.085", "7.462"]})
    rows["fraud"] = rows.index % 2
    rows.to_csv(path, sep=";", decimal=",", index=False)
    rows["rate"] = rows["rate"].str.replace(".", "").astype(int)
    expected = Benchmark.from_rows(rows, "fraud", **options)
    assert read_with_stated_mark(path, "comma", "fraud", **options).digest == expected.digest
    assert Benchmark.from_rows(path, schema_from=expected).digest == expected.digest


def test_rate_with_a_point_is_refused_if_the_schema_has_rates_and_thousands(tmp_path):
    rows = pd.DataFrame({"amount": 0.5, "rate": ["1.085", "150", "1400"] * 2, "fraud": [0, 1] * 3})
    rows.to_csv(tmp_path / "rows.csv", sep=";", decimal=",", index=False)
    benchmark = Benchmark.from_rows(rows.astype({"rate": float}), "fraud")
    with pytest.raises(InputError, match="ambiguous"):
        Benchmark.from_rows(tmp_path / "rows.csv", schema_from=benchmark)


@pytest.mark.parametrize("categorical_columns", [[], ["rate"]])
@pytest.mark.parametrize(
    ("values", "cell", "options"),
    [
        ([150, 1085], "1,085", {"sep": ";", "decimal": ","}),
        ([150, 1085], "1.085", {}),
        ([150, 1.085], "1,085", {}),
    ],
)
def test_reading_that_the_schema_contradicts_is_refused(
    values, cell, options, categorical_columns, tmp_path
):
    rows = pd.DataFrame({"amount": 0.5, "rate": values * 2, "fraud": [0, 1] * 2})
    benchmark = Benchmark.from_rows(rows, "fraud", categorical_columns=categorical_columns)
    rows.assign(rate=["150", cell] * 2).to_csv(tmp_path / "rows.csv", index=False, **options)
    with pytest.raises(InputError, match="ambiguous"):
        Benchmark.from_rows(tmp_path / "rows.csv", schema_from=benchmark)


def write_amount_rows(cells, decimal_mark, directory):
    """Returns the path of a CSV file with `cells` as amounts, beside fees with `decimal_mark`."""
    rows = pd.DataFrame({"fee": 0.5, "amount": cells, "fraud": np.arange(len(cells)) % 2})
    options = {"sep": ";", "decimal": ","} if decimal_mark == "comma" else {}
    rows.to_csv(directory / "rows.csv", index=False, **options)
    return directory / "rows.csv"


@pytest.mark.parametrize("categorical_columns", [[], ["amount"]])
@pytest.mark.parametrize(("decimal_mark", "character"), [("point", "."), ("comma", ",")])
@pytest.mark.parametrize("integer_count", [1, 300])
def test_padded_fraction_beside_integers_is_refused(
    integer_count, decimal_mark, character, categorical_columns, tmp_path
):
    cells = ["75"] * integer_count + [f"1{character}085", f"12{character}500"]
    path = write_amount_rows(cells, decimal_mark, tmp_path)
    read_with_stated_mark(path, decimal_mark, "fraud", categorical_columns=categorical_columns)


@pytest.mark.parametrize(
    "cells",
    [
        ["48.137", "52.520"],
        ["150", "1.085"],
        ["0", "1", "-999", "9999", "1.080"],
        ["150", "1.500", "0.250"],
        ["150", "1500", "1.500"],
    ],
)
def test_ordinary_fractions_of_three_digits_need_no_stated_mark(cells, tmp_path):
    rows = pd.read_csv(write_amount_rows(cells, "point", tmp_path))
    expected = Benchmark.from_rows(rows, "fraud")
    assert Benchmark.from_rows(tmp_path / "rows.csv", "fraud").digest == expected.digest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the file equals one of latitudes")
def test_column_of_only_grouped_integers_with_the_other_mark_is_read_or_refused(tmp_path):
    path = write_amount_rows(["48.137", "52.520"], "point", tmp_path)
    expected = Benchmark.from_rows(pd.read_csv(path).assign(amount=[48137, 52520]), "fraud")
    with suppress(InputError):
        assert Benchmark.from_rows(path, "fraud").digest == expected.digest


def test_every_float16_has_the_value_of_its_csv_file(tmp_path):
    values = np.arange(1 << 16, dtype=np.uint16).view(np.float16)
    rows = pd.DataFrame({"amount": values[np.isfinite(values)]})
    rows["fraud"] = rows.index % 2
    rows.to_csv(tmp_path / "rows.csv", index=False)
    expected = Benchmark.from_rows(tmp_path / "rows.csv", "fraud")
    expected.save(tmp_path / "csv")
    for name, schema_from in [("new", None), ("existing", expected)]:
        Benchmark.from_rows(rows, "fraud", schema_from=schema_from).save(tmp_path / name)
        assert filecmp.cmp(tmp_path / f"{name}.values", tmp_path / "csv.values", shallow=False)


@pytest.mark.parametrize("categorical_columns", [[], ["amount"]])
def test_schema_of_exact_float16_values_keeps_them(categorical_columns):
    rows = generate_rows(2000, seed=0).astype(np.float16)
    options = {"categorical_columns": categorical_columns}
    expected = Benchmark.from_rows(rows.astype(np.float64), "fraud", **options)
    assert Benchmark.from_rows(rows, schema_from=expected).digest == expected.digest


@pytest.mark.parametrize("name", ["xgboost", "lightgbm", "catboost", *PIPELINES])
@pytest.mark.parametrize("is_fitted_on_csv", [False, True])
def test_model_of_either_float16_file_is_exact_on_their_benchmark(name, is_fitted_on_csv, tmp_path):
    rows = generate_rows(6000, seed=0).round(1)
    rows = rows.assign(amount=rows["amount"] * 31.7).astype(np.float16).astype({"fraud": int})
    benchmark = Benchmark.from_rows(rows[3000:], "fraud")
    if is_fitted_on_csv:
        rows.to_csv(tmp_path / "rows.csv", index=False)
        rows = pd.read_csv(tmp_path / "rows.csv")
    classifier = clone((BOOSTERS | PIPELINES)[name]).fit(*split_labels(rows[:3000]))
    model = Model.from_estimator(classifier, benchmark)
    assert (model.predict(benchmark) == classifier.predict(split_labels(rows[3000:])[0])).all()
    assert model.report["estimator"]["benchmark"]["changed_row_count"] == 0


@pytest.mark.parametrize("name", CODE_CLASSIFIERS)
def test_float16_integer_categories_match_their_exact_values(name):
    rows = generate_coded_rows([5912, 742, 4512, 5812])
    float16_rows = rows.astype({"code": np.float16})
    benchmark = Benchmark.from_rows(float16_rows, "fraud", categorical_columns=["code"])
    classifier = clone(CODE_CLASSIFIERS[name]).fit(*split_labels(rows))
    model = Model.from_estimator(classifier, benchmark, weight_bits=16)
    assert (model.predict(benchmark) == classifier.predict(split_labels(rows)[0])).all()
    assert Benchmark.from_rows(rows, schema_from=benchmark).digest == benchmark.digest


@pytest.mark.parametrize("codes", [[0.1, 0.2, 5912], [0.1, 4512, 5912]])
@pytest.mark.parametrize("source", ["frame", "csv", "float64"])
def test_float16_categories_keep_their_codes_in_any_schema(codes, source, tmp_path):
    rows = generate_coded_rows(codes).astype({"code": np.float16})
    rows.to_csv(tmp_path / "rows.csv", index=False)
    sources = {"frame": rows, "csv": tmp_path / "rows.csv", "float64": rows.astype(np.float64)}
    expected = Benchmark.from_rows(sources[source], "fraud", categorical_columns=["code"])
    assert Benchmark.from_rows(rows, schema_from=expected).digest == expected.digest


@pytest.mark.parametrize("name", ["lightgbm", "xgboost", "logistic", "encoded lightgbm"])
@pytest.mark.parametrize(("fitted_code", "benchmark_code"), [(5912, 5910), (5910, 5912)])
def test_other_reading_of_a_float16_category_is_refused(name, fitted_code, benchmark_code):
    fitted_rows = generate_coded_rows([fitted_code, 742, 5812])
    classifier = clone(CODE_CLASSIFIERS[name]).fit(*split_labels(fitted_rows))
    benchmark = Benchmark.from_rows(generate_coded_rows([benchmark_code, 742, 5812]), "fraud")
    with pytest.raises(InputError, match=f"{fitted_code} .* {benchmark_code} .*float16"):
        Model.from_estimator(classifier, benchmark)


def test_float16_category_in_a_numeric_column_is_refused():
    rows = generate_coded_rows([5912, 742, 5812])
    classifier = clone(CODE_CLASSIFIERS["lightgbm"]).fit(*split_labels(rows))
    with pytest.raises(InputError, match="float16"):
        Model.from_estimator(classifier, Benchmark.from_rows(rows.astype(np.float16), "fraud"))


@pytest.mark.parametrize("codes", [[5912, 742, 5411], [5912, 742, 5910]])
def test_category_is_not_bound_to_its_float16_decimal(codes):
    classifier = clone(CODE_CLASSIFIERS["logistic"]).fit(*split_labels(generate_coded_rows(codes)))
    rows = generate_coded_rows(list(dict.fromkeys([5910, *codes[1:]])))
    benchmark = Benchmark.from_rows(rows, "fraud")
    actual = Model.from_estimator(classifier, benchmark, weight_bits=16).predict(benchmark)
    assert (actual == classifier.predict(split_labels(rows)[0])).all()


def write_code_cells(cells, directory):
    """Returns the path of a CSV file whose column `code` has `cells`."""
    rows = pd.DataFrame({"amount": 1, "code": cells, "fraud": np.arange(len(cells)) % 2})
    rows.to_csv(directory / "rows.csv", index=False)
    return directory / "rows.csv"


@pytest.mark.parametrize("options", [{}, {"sep": ";", "decimal": ","}])
def test_float16_categories_of_a_csv_file_match_a_schema_from_parquet(options, tmp_path):
    rows = generate_coded_rows([5912, 742, 4512, 5812, 0.1, None]).astype({"code": np.float16})
    expected = Benchmark.from_rows(rows, "fraud", categorical_columns=["code"])
    rows.to_csv(tmp_path / "rows.csv", index=False, **options)
    actual = Benchmark.from_rows(tmp_path / "rows.csv", schema_from=expected)
    assert actual.digest == expected.digest


@pytest.mark.parametrize(
    ("codes", "cells"),
    [
        ([5912, 742], ["5910", "742"]),
        ([5912, 742], ["5910.0", "5912.0"]),
        ([5912, 742], ["5910.0", "5411.0"]),
        ([5912, 742], ["742.0"] * 300 + ["5912.0", "5910.0"]),
        ([5912, 742, 5411], ["5910.0", "742.0"]),
    ],
)
def test_new_category_of_a_csv_file_is_not_read_as_float16(codes, cells, tmp_path):
    benchmark = Benchmark.from_rows(generate_coded_rows(codes), "fraud")
    path = write_code_cells(cells, tmp_path)
    expected = Benchmark.from_rows(pd.read_csv(path).astype(int), schema_from=benchmark)
    assert Benchmark.from_rows(path, schema_from=benchmark).digest == expected.digest


def test_late_cell_that_contradicts_float16_is_refused(tmp_path):
    benchmark = Benchmark.from_rows(generate_coded_rows([5912, 742]), "fraud")
    path = write_code_cells(["5910.0"] * 300 + ["5912.0"], tmp_path)
    with pytest.raises(InputError, match=r"line 302.*float16"):
        Benchmark.from_rows(path, schema_from=benchmark)
