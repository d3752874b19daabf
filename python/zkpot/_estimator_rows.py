"""Gives an estimator the rows of a benchmark, with the names and types that it was fitted on."""

from __future__ import annotations

import json
import re
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pandas as pd

from zkpot import _native
from zkpot._exporters import WIDENED_FLOAT32, export_catboost, is_instance, list_parts

# Stands for a category whose text a fetched benchmark does not have.
UNNAMED_CATEGORY = str(1 << 30)
PANDAS_MISSING_MARKERS = ["NA", "N/A", "n/a", "None"]
BASELINE_CANDIDATE_COUNT = 32


@dataclass
class FeatureFormat:
    """How an estimator received the benchmark's columns in training."""

    input_columns: list[str]
    float_type: str
    # The categories that the import has found, by column index.
    exported_categories: dict[int, list[str]] = field(default_factory=dict)
    stated_categories: dict[str, Any] = field(default_factory=dict)
    missing_categories: dict[str, str] = field(default_factory=dict)
    missing_value: float | None = None
    # The columns in which it distinguishes categories that the schema does not name.
    unnamed_columns: list[str] = field(default_factory=list)


class EstimatorRows:
    """The original values of a benchmark, or their estimate, as the features of an estimator."""

    def __init__(
        self,
        estimator: Any,
        rows: _native.Benchmark,
        feature_format: FeatureFormat,
        model: _native.Model | None = None,
    ) -> None:
        content, categories = rows.list_original_rows(model)
        values = np.frombuffer(content, np.float64).reshape(rows.row_count, -1)
        self.lacks_category = np.zeros(len(values), np.bool_)
        for name, codes, named in zip(rows.feature_names, values.T, categories, strict=True):
            if named is not None and name in feature_format.unnamed_columns:
                self.lacks_category |= codes >= len(named)
        self.names = get_fitted_names(estimator)
        indexes = [rows.find_column(name) for name in feature_format.input_columns or self.names]
        if all(index is None for index in indexes):
            indexes = list(range(len(categories)))
        text_indexes = [
            position
            for position, index in enumerate(indexes)
            if index is not None and categories[index] is not None
        ]
        exported_lists = [
            [] if index is None else feature_format.exported_categories.get(index, [])
            for index in indexes
        ]
        self.category_indexes = list_category_indexes(estimator, text_indexes, exported_lists)
        self.has_category_type = not is_instance(estimator, "catboost", "CatBoost")
        self.discrete_indexes = {*text_indexes, *self.category_indexes}
        self.object_names = list_object_names(estimator)
        fitted_categories = list_fitted_categories(estimator)
        stated = {
            rows.find_column(name): item for name, item in feature_format.stated_categories.items()
        }
        # Without its own list, XGBoost reads the codes of the data frame's categories.
        self.category_orders = [stated.get(index) for index in indexes]
        self.category_indexes = [
            position
            for position in self.category_indexes
            if stated.get(indexes[position], []) is not None
        ]
        self.columns = []
        for position, index in enumerate(indexes):
            # The benchmark may lack a feature that no split tests.
            column: Any = np.zeros(len(values)) if index is None else values[:, index]
            texts = None if index is None else categories[index]
            if texts is None and position in self.category_indexes:
                # CatBoost refuses floats, and the estimate of an integer may have a fraction.
                is_rounded = (
                    rows.is_estimated
                    and not self.has_category_type
                    and not any("." in text for text in exported_lists[position])
                )
                codes, numbers = pd.factorize(column.round() if is_rounded else column)
                column = np.where(codes < 0, np.nan, codes)
                texts = [str(number).removesuffix(".0") for number in numbers]
            if texts is not None and index is not None:
                exported = exported_lists[position]
                names = stated.get(index) or choose_categories(texts, fitted_categories) or exported
                missing_text = feature_format.missing_categories.get(rows.feature_names[index])
                if not self.has_category_type:
                    names = [
                        restore_integer(name) for name in [*names, missing_text] if name is not None
                    ]
                    names = list(dict.fromkeys(names))
                if exported and is_instance(get_booster(estimator), "xgboost", "Booster"):
                    # XGBoost 3.2 would read an unknown category as the next one in sorted order.
                    matches = _native.match_categories(texts, exported)
                    known_codes = [code for code, match in enumerate(matches) if match is not None]
                    column = np.where(np.isin(column, known_codes), column, np.nan)
                column = decode_categories(column, texts, names, missing_text)
            elif texts is None:
                name = "" if index is None else rows.feature_names[index]
                with suppress(KeyError, ValueError):
                    fill_value = float(feature_format.missing_categories[name])
                    column = np.where(np.isnan(column), fill_value, column)
                if feature_format.float_type == WIDENED_FLOAT32:
                    column = column.astype(np.float32).astype(np.float64)
                else:
                    column = column.astype(feature_format.float_type)
                if feature_format.missing_value is not None:
                    column[
                        column.astype(np.float32) == np.float32(feature_format.missing_value)
                    ] = np.nan
            self.columns.append(column)

    def predict(self, compute: Callable[[Any], Any]) -> tuple[Any, Any]:
        """Returns the indexes of the rows that the estimator accepts, and `compute` of them.

        An estimator may refuse an unknown category or a missing value, and so predict nothing.
        """
        row_indexes = np.arange(len(self.columns[0]))
        try:
            return row_indexes, compute(self.create_features(self.columns))
        except Exception:
            row_indexes = self.find_accepted_rows(compute)
            if len(row_indexes) == 0:
                raise
        return row_indexes, compute(self.create_features(self.select_rows(row_indexes)))

    def find_accepted_rows(self, compute: Callable[[Any], Any]) -> Any:
        """Tries each category, and each column's missing value, in a row that is accepted."""

        def is_accepted(columns: list[Any]) -> bool:
            try:
                compute(self.create_features(columns))
            except Exception:
                return False
            return True

        def list_refused(position: int, cells: Any) -> list[Any]:
            columns = self.select_rows([baseline] * (len(cells) + 1))
            columns[position][1:] = cells
            if len(cells) == 0 or is_accepted(columns):
                return []
            if len(cells) == 1:
                return list(cells)
            return [
                cell for half in np.array_split(cells, 2) for cell in list_refused(position, half)
            ]

        missing_counts = np.sum([pd.isna(column) for column in self.columns], axis=0)
        candidates = np.argsort(missing_counts, kind="stable")[:BASELINE_CANDIDATE_COUNT]
        baseline = next((row for row in candidates if is_accepted(self.select_rows([row]))), None)
        is_kept = np.full(len(missing_counts), baseline is not None)
        for position, column in enumerate(self.columns if baseline is not None else []):
            cells = column if position in self.discrete_indexes else column[~np.isfinite(column)]
            is_kept &= ~pd.Series(column).isin(list_refused(position, pd.unique(cells))).to_numpy()
        return np.flatnonzero(is_kept)

    def select_rows(self, row_indexes: Any) -> list[Any]:
        """Returns a copy of each column's cells at `row_indexes`."""
        return [column[row_indexes] for column in self.columns]

    def create_features(self, columns: list[Any]) -> Any:
        """Returns a DataFrame, or an array if the estimator needs neither names nor categories."""
        features = {}
        for position, column in enumerate(columns):
            series = pd.Series(column, dtype=column.dtype)
            if position in self.category_indexes:
                order = self.category_orders[position]
                cells = list(series.where(series.isin(order)) if order else column)
                features[position] = (
                    pd.Categorical(cells, order) if self.has_category_type else series
                )
            else:
                is_text = column.dtype == object and any(isinstance(cell, str) for cell in column)
                is_object = bool(self.names) and self.names[position] in self.object_names
                features[position] = series if is_text or is_object else series.infer_objects()
        frame = pd.DataFrame(features)
        if self.names:
            return frame.set_axis(self.names, axis="columns")
        return frame if self.category_indexes else frame.to_numpy()


def get_fitted_names(estimator: Any) -> list[str]:
    """Returns the estimator's names of its features, which may be generated or absent."""
    if is_instance(estimator, "lightgbm", "Booster"):
        return list(estimator.feature_name())
    if is_instance(estimator, "catboost", "CatBoost") and estimator.get_cat_feature_indices():
        # After `drop_unused_features`, the other features keep their positions.
        groups = json.loads(export_catboost(estimator))["features_info"]
        features = [*groups.get("float_features", []), *groups["categorical_features"]]
        indexes = sorted(feature["flat_feature_index"] for feature in features)
        names_by_index = dict(zip(indexes, estimator.feature_names_, strict=False))
        return [names_by_index.get(index, f"dropped {index}") for index in range(indexes[-1] + 1)]
    for attribute in ["feature_names_in_", "feature_name_", "feature_names_", "feature_names"]:
        if (names := getattr(estimator, attribute, None)) is not None:
            return list(names)
    return []


def get_booster(estimator: Any) -> Any:
    """Returns the booster of a LightGBM or XGBoost wrapper, and any other estimator itself."""
    if is_instance(estimator, "xgboost", "XGBModel"):
        return estimator.get_booster()
    return getattr(estimator, "booster_", estimator)


def list_category_indexes(
    estimator: Any, text_indexes: list[int], exported_lists: list[list[str]]
) -> list[int]:
    """Returns the features that a boosting library must receive as categories."""
    booster = get_booster(estimator)
    if is_instance(booster, "catboost", "CatBoost"):
        return list(booster.get_cat_feature_indices())
    if is_instance(booster, "xgboost", "Booster"):
        return [index for index, kind in enumerate(booster.feature_types or []) if kind == "c"]
    if categories := getattr(booster, "pandas_categorical", None):
        # The import has bound the lists of the features that splits test. Others take the rest.
        split_counts = booster.feature_importance()
        assignments: dict[int, list[int]] = {0: []}
        for index, exported in enumerate(exported_lists):
            extended = {
                count + 1: [*indexes, index]
                for count, indexes in assignments.items()
                if count < len(categories)
                and (split_counts[index] == 0 or len(exported) == len(categories[count]))
            }
            unchanged = {} if exported else assignments
            assignments = unchanged | extended if index in text_indexes else extended | unchanged
        return assignments.get(len(categories), text_indexes)
    return []


def list_fitted_categories(estimator: Any) -> list[list[Any]]:
    """Returns the categories of each feature that the estimator or one of its encoders names."""
    booster = get_booster(estimator)
    if is_instance(booster, "xgboost", "Booster") and hasattr(booster, "get_categories"):
        if "c" not in (booster.feature_types or []):
            return []
        columns = booster.get_categories(export_to_arrow=True).to_arrow() or []
        lists = []
        for _, array in columns:
            # XGBoost 3.2 can cut a category within a character. The import restores such a list.
            with suppress(UnicodeDecodeError):
                lists += [] if array is None else [array.to_pylist()]
        return lists
    encoded = [
        names for part in list_parts(estimator) for names in getattr(part, "categories_", [])
    ]
    return [list(names) for names in getattr(booster, "pandas_categorical", None) or encoded]


def list_object_names(estimator: Any) -> set[str]:
    """Returns the columns that an encoder received as objects, as it does integers from Polars."""
    return {
        name
        for part in list_parts(estimator)
        if hasattr(part, "categories_") and hasattr(part, "feature_names_in_")
        for name, categories in zip(part.feature_names_in_, part.categories_, strict=False)
        if categories.dtype == object
    }


def choose_categories(texts: list[str], fitted_categories: list[list[Any]]) -> list[Any]:
    """Returns the list of `fitted_categories` that is most similar to `texts`, if any overlaps."""

    def measure_similarity(names: list[Any]) -> float:
        indexes = _native.match_categories(texts, list(map(str, names)))
        shared_count = len(set(indexes) - {None})
        return shared_count / max(len(names) + len(texts) - shared_count, 1)

    return max([[], *fitted_categories], key=measure_similarity)


def restore_integer(category: Any) -> Any:
    """Returns the integer whose text is `category`, if any. CatBoost gives both one hash."""
    return int(category) if re.fullmatch(r"0|-?[1-9][0-9]{0,17}", str(category)) else category


def parse_scalar(text: str) -> bool | int | float:
    """Returns the Boolean or the number that `text` spells."""
    if text in ("false", "true"):
        return text == "true"
    return float(text) if "." in text else int(text)


def decode_categories(
    codes: Any, texts: list[str], names: list[Any], missing_text: str | None
) -> Any:
    """Returns the cells as the fitted `names` spell them. `codes` index `texts`, or are NaN."""
    # A missing cell gets the category that the user filled in before fitting.
    spellings = [missing_text, f"{missing_text}.0"]
    missing_cell = next((name for name in names if str(name) in spellings), missing_text)
    if missing_cell is None or (names and missing_cell not in names):
        missing_cell = None if None in names else np.nan
    is_text = any(isinstance(name, str) for name in names) or not all(
        re.fullmatch(r"-?\d+(\.\d+)?|true|false", text) for text in texts
    )
    if not (is_text or names) and re.fullmatch(r"-?\d+(\.\d+)?", missing_text or ""):
        missing_cell = parse_scalar(str(missing_text))
    texts = [*texts, UNNAMED_CATEGORY]
    cells = []
    for text, index in zip(
        texts, _native.match_categories(texts, list(map(str, names))), strict=True
    ):
        if index is not None:
            cells.append(names[index])
        elif text in PANDAS_MISSING_MARKERS:
            cells.append(missing_cell)
        else:
            cells.append(text if is_text else parse_scalar(text))
    cells.append(missing_cell)
    indexes = np.where(np.isnan(codes), len(texts), np.minimum(codes, len(texts) - 1))
    return np.array(cells, dtype=object)[indexes.astype(np.intp)]
