"""The labelled rows on which models are scored."""

from __future__ import annotations

import json
from collections.abc import Sequence
from typing import Any

from zkpot import _native
from zkpot._rows import (
    DecimalMark,
    FilePath,
    Label,
    Rows,
    RowSource,
    format_label,
    list_category_columns,
    list_names,
    to_file,
)


class Benchmark:
    """Quantized rows and their feature schema."""

    report: dict[str, Any] | None
    """After `from_rows`, the JSON of `zkpot benchmark create`."""

    def __init__(self, native: _native.Benchmark, report: dict[str, Any] | None = None) -> None:
        """Use `from_rows`, `load` or `Bank.fetch_benchmark` instead."""
        self._native = native
        self.report = report

    @classmethod
    def from_rows(
        cls,
        rows: RowSource,
        label_column: str | None = None,
        *,
        schema_from: Benchmark | None = None,
        holdout: bool = False,
        positive_label: Label | None = None,
        ignore_columns: Sequence[str] = (),
        categorical_columns: Sequence[str] = (),
        fill_missing: bool = False,
        decimal_mark: DecimalMark | None = None,
    ) -> Benchmark:
        """Quantizes a DataFrame, or a CSV or Parquet file, as `zkpot benchmark create` does.

        In a new schema, the features of pandas' type `category` are categorical too.
        """
        ignored_names, categorical_names = (
            list_names(ignore_columns),
            list_names(categorical_columns),
        )
        if schema_from is None:
            other_names = [label_column, *ignored_names, *categorical_names]
            categorical_names += [
                name for name in list_category_columns(rows) if name not in other_names
            ]
        template = schema_from._native if schema_from else None
        file = Rows(
            source=to_file(rows, ignored_names),
            label_column=label_column,
            positive_label=format_label(positive_label),
            ignore_columns=ignored_names,
            categorical_columns=categorical_names,
            fill_missing=fill_missing,
            decimal_mark=decimal_mark,
        )
        native, report = _native.Benchmark.create(file, template, holdout)
        return cls(native, json.loads(report))

    @classmethod
    def load(cls, path: FilePath) -> Benchmark:
        """Reads a benchmark file, and the unrounded values beside it."""
        return cls(_native.Benchmark.load(path))

    def save(self, path: FilePath) -> None:
        """Writes the benchmark, unless `path` already holds it. Any other file is an error."""
        self._native.save(path)

    @property
    def digest(self) -> str:
        """The hexadecimal digest by which the ledger names the benchmark."""
        return self._native.digest

    @property
    def row_count(self) -> int:
        """The number of rows."""
        return self._native.row_count

    @property
    def feature_names(self) -> list[str]:
        """The columns, in the order that a model without column names must take."""
        return self._native.feature_names

    @property
    def categories(self) -> dict[str, list[str]]:
        """The categories of each categorical column, as text."""
        return self._native.categories

    def __repr__(self) -> str:
        shape = f"{self.row_count} rows, {len(self.feature_names)} features"
        return f"<Benchmark {self.digest[:16]}: {shape}>"
