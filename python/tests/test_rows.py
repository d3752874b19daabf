"""Benchmarks and validation rows from DataFrames and files."""

import polars as pl
import pyarrow as pa
import pytest
from conftest import create_model, generate_rows, run_command, split_labels
from sklearn.linear_model import LogisticRegression
from zkpot import Benchmark, InputError, Model


def test_dataframes_and_files_give_the_digest_of_the_command(benchmark_rows, tmp_path):
    csv, parquet = tmp_path / "rows.csv", tmp_path / "rows.parquet"
    benchmark_rows.to_csv(csv, index=False)
    benchmark_rows.to_parquet(parquet)
    options = "--label-column", "fraud", "--output", tmp_path / "benchmark.zkb"
    expected = run_command("benchmark", "create", csv, *options)["digest"]
    indexed = benchmark_rows.set_axis([f"id {index}" for index in benchmark_rows.index])
    table = pa.Table.from_pandas(benchmark_rows)
    for rows in [str(csv), parquet, benchmark_rows, indexed, table, pl.DataFrame(table)]:
        assert Benchmark.from_rows(rows, "fraud").digest == expected, type(rows)
    assert Benchmark.load(tmp_path / "benchmark.zkb").digest == expected


def test_options_select_columns_labels_and_schema(benchmark, benchmark_rows):
    labels = benchmark_rows["fraud"].map({0: "ok", 1: "bad"})
    rows = benchmark_rows.assign(fraud=labels, identifier=range(len(labels)))
    options = {"positive_label": "bad", "ignore_columns": "identifier"}
    assert Benchmark.from_rows(rows, "fraud", **options).digest == benchmark.digest

    holdout = Benchmark.from_rows(benchmark_rows.iloc[:, ::-1], schema_from=benchmark, holdout=True)
    assert holdout.report["schema_digest"] == benchmark.report["schema_digest"]
    assert holdout.digest != benchmark.digest


def test_metric_chooses_the_threshold_on_validation_rows(benchmark, tmp_path):
    classifier = LogisticRegression().fit(*split_labels(generate_rows(500, 1)))
    rows = generate_rows(1000, 2)
    rows.to_parquet(tmp_path / "rows.parquet")
    first, second = (
        Model.from_estimator(classifier, benchmark, validation=source, metric="cost:1:100").report
        for source in (rows, tmp_path / "rows.parquet")
    )
    assert first == second and first["validation"]["row_count"] == 1000
    assert first["recall"] > Model.from_estimator(classifier, benchmark).report["recall"]


def test_saving_again_keeps_the_file_and_never_replaces_another(benchmark, tmp_path):
    other_benchmark = Benchmark.from_rows(generate_rows(100, 5), "fraud")
    create_model(benchmark).save(tmp_path / "other seed")
    for name, first, second, others in [
        ("benchmark", benchmark, benchmark, [other_benchmark]),
        (
            "model",
            create_model(benchmark),
            create_model(benchmark),
            [create_model(benchmark, seed=2), Model.load(tmp_path / "other seed")],
        ),
    ]:
        path = tmp_path / "new" / name
        first.save(path)
        content = path.read_bytes()
        second.save(path)
        for other in others:
            with pytest.raises(InputError, match="already exists"):
                other.save(path)
        assert path.read_bytes() == content
    options = "--benchmark", tmp_path / "new/benchmark", "--metric", "f1"
    expected = run_command("model", "evaluate", path, *options)
    actual = Model.load(path).evaluate(benchmark, metric="f1")
    # Each process times the machine.
    assert actual["proof"].pop("cpu_seconds") > 0 < expected["proof"].pop("cpu_seconds")
    assert actual == expected
