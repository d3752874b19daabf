"""Infers whether a pipeline was fitted on float16, float32 or float64 values.

A scaler computes in its input's type, which decides the side of a value that lies on a split.
"""

import json
import warnings
from contextlib import suppress
from typing import Any

import numpy as np

from zkpot import _native
from zkpot._estimator_rows import EstimatorRows, FeatureFormat
from zkpot._exporters import WIDENED_FLOAT32, is_instance, list_parts

FLOAT_TYPES = ["float64", WIDENED_FLOAT32, "float32"]
# This many more cells of one type than of another can lie on a split by chance.
MAX_CHANCE_CELL_COUNT = 5


def list_float_types(
    estimator: Any, rows: _native.Benchmark, input_columns: list[str]
) -> list[str]:
    """Returns the `FLOAT_TYPES` that the scalers and the splits leave possible, likeliest first."""
    parts = list_parts(estimator)
    parameters = [
        part.center_ if getattr(part, "center_", None) is not None else part.scale_
        for part in parts
        if getattr(part, "scale_", None) is not None
    ]
    for name in ["float32", "float16"]:
        if parameters and all(parameter.dtype == name for parameter in parameters):
            return [name]
    # Other trees round an unchanged value to float32 themselves.
    if not any(hasattr(part, name) for part in parts for name in ["scale_", "func", "_predictors"]):
        return ["float64"]
    # A StandardScaler's parameters are always float64, but splits derive from training values.
    transformers, classifier = split_pipelines(estimator)
    splits = np.vstack([list_splits(part) for part in list_parts(classifier)])
    if len(splits) == 0:
        return ["float64"]
    has_float64_inputs = any(hasattr(part, "_predictors") for part in parts)

    def transform_features(features: Any) -> Any:
        for transformer in transformers:
            features = transformer.transform(features)
        return features.tocsc() if hasattr(features, "tocsc") else np.asarray(features)

    def count_cells(name: str) -> Any:
        estimator_rows = EstimatorRows(estimator, rows, FeatureFormat(input_columns, name))
        _, features = estimator_rows.predict(transform_features)
        return count_split_cells(features, splits, has_float64_inputs)

    try:
        counts = {name: count_cells(name) for name in FLOAT_TYPES}
    except Exception:
        # The export or the comparison reports an estimator that fails.
        return FLOAT_TYPES
    best = max(counts.values(), key=np.sum)
    # Values beyond the range of float16 are an error or a warning.
    with suppress(Exception), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        if transformers and count_cells("float16").sum() > 2 * best.sum() + MAX_CHANCE_CELL_COUNT:
            return ["float16"]
    likely = [name for name in counts if (best - counts[name]).sum() <= MAX_CHANCE_CELL_COUNT]
    # Some features may have had another type than the others.
    partial = [name for name in counts if (counts[name] - best).max() > MAX_CHANCE_CELL_COUNT]
    return list(dict.fromkeys(likely + partial))


def split_pipelines(estimator: Any) -> tuple[list[Any], Any]:
    """Returns the preprocessing and the last step of the fitted pipelines within `estimator`."""
    for part in list_parts(estimator):
        is_pipeline = is_instance(part, "sklearn.pipeline", "Pipeline")
        if is_pipeline and hasattr(part, "predict") and part.__sklearn_is_fitted__():
            transformers, classifier = split_pipelines(part[-1])
            steps = [step for _, step in part.steps[:-1] if hasattr(step, "transform")]
            return steps + transformers, classifier
    return [], estimator


def list_splits(part: Any) -> Any:
    """Returns a row with the feature index and the threshold of each of the splits of `part`."""
    splits = [np.empty((0, 2))]
    if hasattr(part, "tree_"):
        tree = part.tree_
        splits.append(np.column_stack([tree.feature, tree.threshold])[tree.feature >= 0])
    elif hasattr(part, "_predictors"):
        nodes = np.concatenate([trees[0].nodes for trees in part._predictors])
        nodes = nodes[nodes["is_leaf"] == 0]
        splits.append(np.column_stack([nodes["feature_idx"], nodes["num_threshold"]]))
    elif is_instance(part, "xgboost", "XGBModel") and part.__sklearn_is_fitted__():
        booster = json.loads(part.get_booster().save_raw("json"))["learner"]["gradient_booster"]
        for tree in booster.get("gbtree", booster)["model"].get("trees", []):
            columns = [tree["split_indices"], np.array(tree["split_conditions"], np.float32)]
            splits.append(np.column_stack(columns)[np.array(tree["left_children"]) >= 0])
    return np.vstack(splits)


def count_split_cells(features: Any, splits: Any, has_float64_inputs: bool) -> Any:
    """Counts each feature's cells whose value, or its midpoint with the next, is a threshold."""
    counts = []
    for index in np.unique(splits[:, 0]).astype(int):
        column = features[:, [index]]
        column = column.toarray() if hasattr(column, "toarray") else column
        column = column.astype(np.float64 if has_float64_inputs else np.float32)
        values, cell_counts = np.unique(column.astype(np.float64), return_counts=True)
        points = [values, np.append((values[:-1] + values[1:]) / 2, np.nan)]
        counts.append(cell_counts[np.isin(points, splits[splits[:, 0] == index, 1]).any(0)].sum())
    return np.array(counts)
