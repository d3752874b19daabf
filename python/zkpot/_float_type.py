"""Infers whether a pipeline was fitted on float32 or on float64 values.

A scaler computes in its input's type, which decides the side of a value that lies on a split.
"""

from contextlib import suppress
from typing import Any

import numpy as np

from zkpot import _native
from zkpot._estimator_rows import EstimatorRows, FeatureFormat
from zkpot._exporters import is_instance, list_parts


def infer_float_type(estimator: Any, rows: _native.Benchmark, input_columns: list[str]) -> str:
    """Returns "float32" if the scalers or the splits show that type, and otherwise "float64"."""
    estimator = getattr(estimator, "best_estimator_", estimator)
    parts = list_parts(estimator)
    parameters = [
        part.center_ if getattr(part, "center_", None) is not None else part.scale_
        for part in parts
        if getattr(part, "scale_", None) is not None
    ]
    if parameters and all(parameter.dtype == np.float32 for parameter in parameters):
        return "float32"
    # A StandardScaler's parameters are always float64, but XGBoost splits at training values.
    is_pipeline = bool(parameters) and is_instance(estimator, "sklearn.pipeline", "Pipeline")
    if is_pipeline and is_instance(estimator[-1], "xgboost", "XGBModel"):
        # The export or the comparison reports an estimator that fails.
        with suppress(Exception):
            return max(
                ["float64", "float32"],
                key=lambda name: count_split_values(
                    estimator, EstimatorRows(estimator, rows, FeatureFormat(input_columns, name))
                ),
            )
    return "float64"


def count_split_values(pipeline: Any, rows: EstimatorRows) -> int:
    """Returns how many thresholds of the pipeline's trees occur in its transformed `rows`."""
    _, features = rows.predict(pipeline[:-1].transform)
    values = features.data if hasattr(features, "toarray") else features
    splits = pipeline[-1].get_booster().trees_to_dataframe()["Split"]
    return len(np.intersect1d(np.asarray(values, np.float32), splits.to_numpy(np.float32)))
