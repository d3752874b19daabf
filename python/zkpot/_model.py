"""A bank's private, provable model."""

from __future__ import annotations

import json
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Literal

from zkpot import _native
from zkpot._benchmark import Benchmark
from zkpot._exporters import TrainingFacts, export_estimator, unwrap_estimator
from zkpot._rows import (
    DecimalMark,
    FilePath,
    Label,
    Rows,
    RowSource,
    check_type,
    format_label,
    list_names,
    to_file,
)
from zkpot.errors import FidelityError, InputError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


class Model:
    """An integer model, the estimator's own parameters, and the seed that blinds its commitment."""

    report: dict[str, Any] | None
    """After `from_estimator`, the JSON of `zkpot model import`, and the counts of `estimator`."""

    def __init__(self, native: _native.Model, report: dict[str, Any] | None = None) -> None:
        """Use `from_estimator` or `load` instead."""
        self._native = native
        self.report = report

    @classmethod
    def from_estimator(
        cls,
        estimator: object,
        benchmark: Benchmark,
        *,
        input_columns: Sequence[str] = (),
        positive_label: Label | None = None,
        threshold: float | None = None,
        weight_bits: Literal[8, 16] | None = None,
        categories: Mapping[str, Iterable[Label] | None] | None = None,
        missing_categories: Mapping[str, Label | None] | None = None,
        missing_value: float | None = None,
        float_type: Literal["float16", "float32", "float64"] | None = None,
        validation: RowSource | None = None,
        metric: str | None = None,
        validation_positive_label: Label | None = None,
        label_column: str | None = None,
        fill_missing: bool = False,
        decimal_mark: DecimalMark | None = None,
    ) -> Model:
        """Quantizes a fitted binary classifier, as `zkpot model import` does.

        It must take the benchmark's columns in their original units: by name if it was fitted on a
        DataFrame, and otherwise in the order of `input_columns`, which is then required.
        `metric` chooses the threshold on the `validation` rows, which the last four parameters
        describe. Raises `FidelityError` if the result differs too much from the estimator's own
        predictions on those rows or on the benchmark's.

        `categories`, `missing_categories`, `missing_value` and `float_type` state what the
        estimator has not kept of its training data. An error asks for them where they are needed.
        """
        from zkpot._comparison import DecisionRule, compare_with_estimator
        from zkpot._estimator_rows import FeatureFormat
        from zkpot._float_type import list_float_types

        check_type("benchmark", benchmark, Benchmark)
        if metric is not None and (validation is None or threshold is not None):
            raise InputError("metric requires validation, and excludes threshold")
        if float_type not in (None, "float16", "float32", "float64"):
            raise InputError(
                f'float_type is {float_type!r}, expected "float16", "float32" or "float64"'
            )
        estimator = unwrap_estimator(estimator)
        float_types: list[str] = (
            [float_type]
            if float_type
            else list_float_types(estimator, benchmark._native, list_names(input_columns))
        )
        exported = export_estimator(
            estimator,
            benchmark,
            list_names(input_columns),
            format_label(positive_label),
            float_types[0],
            has_own_threshold=threshold is None,
        )
        rows, is_label_stated = None, validation_positive_label is not None
        if validation is not None:
            rows = Rows(
                source=to_file(validation),
                label_column=label_column,
                positive_label=format_label(
                    validation_positive_label if is_label_stated else positive_label
                ),
                ignore_columns=[],
                categorical_columns=[],
                fill_missing=fill_missing,
                decimal_mark=decimal_mark,
            )
        stated_categories = {
            name: None if values is None else list(values)
            for name, values in (categories or {}).items()
        }
        category_texts: dict[str, list[str] | None] = dict.fromkeys(exported.plain_columns)
        for name, values in stated_categories.items():
            category_texts[name] = None if values is None else list(map(str, values))
        missing_texts = {
            name: format_label(text) for name, text in (missing_categories or {}).items()
        }
        facts = TrainingFacts(category_texts, missing_texts, missing_value, is_label_stated)
        native, report_text, validation_rows, texts = _native.Model.create(
            exported, facts, benchmark._native, threshold, rows, metric, weight_bits
        )
        row_sets = {"validation": validation_rows} if validation_rows else {}
        row_sets["benchmark"] = benchmark._native
        rule = DecisionRule(exported.positive_label, threshold, metric)
        report = json.loads(report_text)
        # The import may read the unnamed categories of these columns as the stated number.
        sentinel_columns = [
            name
            for name, text in report.get("missing_categories", {}).items()
            if text.lstrip("-").replace(".", "", 1).isdecimal()
        ]
        feature_format = FeatureFormat(
            exported.estimator_columns,
            float_types[0],
            dict(enumerate(texts)),
            stated_categories,
            report.get("missing_categories", {}),
            missing_value,
            [*report.get("unnamed_categories", []), *sentinel_columns],
        )
        counts = compare_with_estimator(estimator, native, row_sets, feature_format, rule, report)
        for other_type in float_types[1:]:
            other_format = replace(feature_format, float_type=other_type)
            try:
                compare_with_estimator(estimator, native, row_sets, other_format, rule, report)
            except FidelityError as error:
                raise FidelityError(
                    "the estimator's predictions depend on whether its features are float32 or "
                    "float64, and its splits do not show one type for all of them; fit it on "
                    "columns of one type, and state that as float_type"
                ) from error
        return cls(native, {**report, "estimator": counts})

    @classmethod
    def load(cls, path: FilePath, *, passphrase: str | None = None) -> Model:
        """Reads a model file. If it has a passphrase, so will every copy of it."""
        return cls(_native.Model.load(path, passphrase))

    def save(self, path: FilePath, *, passphrase: str | None = None) -> None:
        """Writes the model, unless `path` already holds it. Any other file is an error.

        After `from_estimator`, a file with the same parameters counts, and supplies the seed.
        """
        self._native = self._native.save(
            path, passphrase, is_seed_replaceable=self.report is not None
        )

    def evaluate(self, benchmark: Benchmark, *, metric: str | None = None) -> dict[str, Any]:
        """Returns the JSON of `zkpot model evaluate`, with the score that a proof would state."""
        check_type("benchmark", benchmark, Benchmark)
        report: dict[str, Any] = json.loads(self._native.evaluate(benchmark._native, metric)[0])
        return report

    def predict(self, benchmark: Benchmark) -> NDArray[np.bool_]:
        """Returns whether the integer model predicts the positive class, for each row."""
        import numpy as np

        check_type("benchmark", benchmark, Benchmark)
        _, predictions = self._native.evaluate(benchmark._native, None)
        return np.frombuffer(predictions, dtype=np.bool_).copy()
