"""Exports a pipeline's encoders of categories as tables of their own outputs.

skl2onnx implements only some of their settings, and cannot mix columns of text and of integers.
"""

import itertools
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd
import scipy.sparse
from skl2onnx import update_registered_converter
from skl2onnx.common.data_types import FloatTensorType
from sklearn.base import BaseEstimator
from sklearn.compose import ColumnTransformer
from sklearn.impute import SimpleImputer
from sklearn.pipeline import Pipeline
from sklearn.preprocessing import OneHotEncoder, OrdinalEncoder, TargetEncoder

from zkpot._estimator_rows import PANDAS_MISSING_MARKERS, UNNAMED_CATEGORY
from zkpot._precision import add_node, add_output

ENCODER_TYPES = [OneHotEncoder, OrdinalEncoder, TargetEncoder]
# The importer gives a missing cell this category.
MISSING_KEY = "nan"


class CategoryTable(BaseEstimator):  # type: ignore[misc]
    """Encodes one column. `outputs` has a row for each of `keys`, and a last one for all others."""

    def __init__(self, keys: list[str], outputs: Any) -> None:
        self.keys, self.outputs = keys, outputs


def count_encoding_steps(steps: list[tuple[str, Any]]) -> int:
    """Returns the length of the leading encoder and its imputer, or 0 if there is none."""
    index = int(type(steps[0][1]) is SimpleImputer and len(steps) > 1)
    return index + 1 if type(steps[index][1]) in ENCODER_TYPES else 0


def list_steps(step: Any) -> list[tuple[str, Any]]:
    """Returns the named steps of a pipeline, and any other step as the only one."""
    return list(step.steps) if isinstance(step, Pipeline) else [("step", step)]


def iter_readers(step: Any) -> Iterator[tuple[Any, set[str], bool]]:
    """Yields each step that takes original columns, their names, and whether it encodes them."""
    is_encoder = count_encoding_steps(list_steps(step)) > 0
    if isinstance(step, ColumnTransformer):
        for _, child, _ in step.transformers_:
            yield from iter_readers(child)
    elif isinstance(step, Pipeline) and not is_encoder:
        yield from iter_readers(step[0])
    else:
        yield step, set(getattr(step, "feature_names_in_", [])), is_encoder


def check_infrequent_categories(pipeline: Any, numeric_names: set[str]) -> None:
    """Refuses infrequent categories in an encoder of `numeric_names`, which gets no table."""
    for step, names, _ in iter_readers(pipeline):
        steps = list_steps(step)
        for _, encoder in steps[: count_encoding_steps(steps)]:
            groups = getattr(encoder, "infrequent_categories_", [])
            has_groups = type(encoder) is OneHotEncoder and any(g is not None for g in groups)
            if has_groups and names & numeric_names:
                raise ValueError(
                    "a OneHotEncoder with min_frequency or max_categories reads the columns "
                    f"{sorted(names & numeric_names)}, which the benchmark has as numbers; take "
                    "them out of that encoder, or list them in the benchmark's categorical_columns"
                )


def tabulate_encoders(pipelines: list[Any], categories: dict[str, list[str]]) -> set[str]:
    """Replaces the encoders of categorical columns in `pipelines`, and returns those columns.

    The graph must take them as text, so a column that another step also reads keeps its encoder.
    """
    readers = [reader for pipeline in pipelines for reader in iter_readers(pipeline)]
    text_names = set(categories) & {name for _, names, _ in readers for name in names}
    for _, names, is_encoder in readers * len(readers):
        if not (is_encoder and names <= text_names):
            text_names -= names
    tables = {
        id(step): tabulate_encoder(list_steps(step), categories)
        for step, names, _ in readers
        if names & text_names
    }

    def replace_step(step: Any) -> Any:
        if id(step) in tables:
            return tables[id(step)]
        if isinstance(step, ColumnTransformer):
            step.transformers_ = [
                (name, replace_step(child), columns) for name, child, columns in step.transformers_
            ]
        elif isinstance(step, Pipeline):
            step.steps[0] = step.steps[0][0], replace_step(step[0])
        return step

    for pipeline in pipelines:
        replace_step(pipeline)
    return text_names


def tabulate_encoder(steps: list[tuple[str, Any]], categories: dict[str, list[str]]) -> Any:
    """Returns the pipeline of `steps`, with a `CategoryTable` for each column of its encoder."""
    step_count = count_encoding_steps(steps)
    names = list(steps[0][1].feature_names_in_)
    encoding_steps = [step for _, step in steps[:step_count]]
    tables = [tabulate_column(encoding_steps, names, name, categories[name]) for name in names]
    # Each output depends on at most one column.
    column_indexes = np.argmax([find_differences(table.outputs).any(0) for table in tables], axis=0)
    result = ColumnTransformer([])
    result.transformers_ = []
    for index, group in itertools.groupby(range(len(column_indexes)), column_indexes.item):
        output_indexes = list(group)
        table = CategoryTable(tables[index].keys, tables[index].outputs[:, output_indexes])
        result.transformers_.append((str(output_indexes[0]), table, [index]))
    return Pipeline([("tables", result), *steps[step_count:]])


def tabulate_column(
    steps: list[Any], names: list[str], name: str, named_categories: list[str]
) -> CategoryTable:
    """Runs `steps` on each category of the column `name`, with the other columns constant."""
    imputer, encoder = steps[0] if len(steps) > 1 else None, steps[-1]
    fitted_categories = dict(zip(names, encoder.categories_, strict=False))

    def encode_cells(cells: list[Any]) -> Any:
        columns = {other: [values[0]] * len(cells) for other, values in fitted_categories.items()}
        features: Any = pd.DataFrame(columns | {name: cells}, dtype=object)
        for step in steps:
            features = step.transform(features)
        if scipy.sparse.issparse(features):
            return features.astype(np.float32).toarray()
        return np.asarray(features, np.float32)

    cells = list(fitted_categories[name])
    if imputer is not None:
        fill_value = imputer.statistics_[names.index(name)]
        if isinstance(fill_value, str) and fill_value not in named_categories:
            cells = [cell for cell in cells if imputer.strategy != "constant" or cell != fill_value]
        cells.append(imputer.missing_values)
    if sum(map(pd.isna, cells)) > 1:
        raise ValueError(f"None is a category of column {name!r}; replace None by NaN")
    cells_by_key: dict[str, Any] = {}
    for cell in cells:
        cells_by_key.setdefault(MISSING_KEY if pd.isna(cell) else str(cell), cell)
    outputs = encode_cells(list(cells_by_key.values()))
    if getattr(encoder, "handle_unknown", None) == "error":
        default = outputs[:1].copy()
        default[0, find_differences(outputs).any(0)] = -isinstance(encoder, OrdinalEncoder)
    else:
        is_text = any(isinstance(cell, str) for cell in fitted_categories[name])
        default = encode_cells([UNNAMED_CATEGORY if is_text else int(UNNAMED_CATEGORY)])
    outputs, keys = np.vstack([outputs, default]), np.array(list(cells_by_key), object)
    # An infrequent category needs no key, unless it would then be read as missing.
    is_kept = find_differences(outputs).any(1)[:-1] | np.isin(keys, PANDAS_MISSING_MARKERS)
    # The importer takes a list with one key for that of an imputer.
    is_kept[:2] = True
    return CategoryTable(list(keys[is_kept]), outputs[np.append(is_kept, True)])


def find_differences(outputs: Any) -> Any:
    """Returns where the rows of `outputs` differ from the last one."""
    return (outputs != outputs[-1]) & ~(np.isnan(outputs) & np.isnan(outputs[-1]))


def declare_output(operator: Any) -> None:
    """Sets the type of a `CategoryTable`'s output."""
    operator.outputs[0].type = FloatTensorType([None, operator.raw_operator.outputs.shape[1]])


def convert_table(scope: Any, operator: Any, container: Any) -> None:
    """Adds one node for all outputs that flag a single key, and one for each other output."""
    keys, outputs = operator.raw_operator.keys, operator.raw_operator.outputs

    def add_encoder(name: str, **attributes: Any) -> Any:
        inputs = operator.input_full_names
        return add_node(scope, container, name, inputs, op_domain="ai.onnx.ml", **attributes)

    parts, indexes = [], []
    flags = add_encoder("OneHotEncoder", cats_strings=keys)
    parts.append(add_node(scope, container, "Flatten", [flags]))
    for values in outputs.T:
        key_indexes = np.flatnonzero(values)
        if len(key_indexes) == 1 and values[:-1].sum() == 1:
            indexes.append(key_indexes[0])
        else:
            indexes.append(len(keys) + len(parts) - 1)
            entries = {"values_floats": values[:-1].tolist(), "default_float": float(values[-1])}
            parts.append(add_encoder("LabelEncoder", op_version=2, keys_strings=keys, **entries))
    columns = add_node(scope, container, "Concat", parts, axis=1)
    output = add_node(scope, container, "Gather", [columns, np.array(indexes, np.int64)], axis=1)
    add_output(scope, operator, container, output)


update_registered_converter(CategoryTable, "CategoryTable", declare_output, convert_table)
