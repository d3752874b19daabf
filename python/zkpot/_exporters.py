"""Serializes a fitted estimator with its own library, in a format that the importer reads."""

from __future__ import annotations

import copy
import io
import json
import sys
import warnings
from typing import Any, NamedTuple

from zkpot._benchmark import Benchmark
from zkpot._native import MemoryFile
from zkpot.errors import InputError

# The values are float32, but the arithmetic is float64, as in a DataFrame that also has int64.
WIDENED_FLOAT32 = "widened float32"


class ExportedModel(NamedTuple):
    """A model's serialization, and the options for importing it."""

    content: bytes
    input_columns: list[str]
    positive_label: str | None
    classes: list[str] | None
    # The columns whose categories the export is known not to have lost.
    plain_columns: list[str]
    # `input_columns`, and those that the estimator takes but drops.
    estimator_columns: list[str]


class TrainingFacts(NamedTuple):
    """What the user states about the training data, because the export may lack it."""

    categories: dict[str, list[str] | None]
    missing_categories: dict[str, str | None]
    missing_value: float | None
    is_validation_label_stated: bool


def is_instance(value: object, module_name: str, class_name: str) -> bool:
    """Calls `isinstance` without importing a library that the program does not use."""
    module = sys.modules.get(module_name)
    return module is not None and isinstance(value, getattr(module, class_name))


def list_parts(value: Any) -> list[Any]:
    """Returns all estimators in `value`, including the fitted clones that `get_params` omits."""
    if isinstance(value, list | tuple):
        return [part for item in value for part in list_parts(item)]
    is_estimator = hasattr(value, "get_params") or hasattr(value, "predict_proba")
    if not is_estimator or isinstance(value, type):
        return []
    return [value, *list_parts(list(vars(value).values()))]


def unwrap_estimator(estimator: Any) -> Any:
    """Returns a search's best estimator, without leading steps that hide its feature names."""
    estimator = getattr(estimator, "best_estimator_", estimator)
    if is_instance(estimator, "sklearn.pipeline", "Pipeline"):
        while len(estimator) > 1 and estimator[0] in (None, "passthrough"):
            estimator = copy.copy(estimator)
            estimator.steps = estimator.steps[1:]
    return estimator


def export_estimator(
    estimator: Any,
    benchmark: Benchmark,
    input_columns: list[str],
    positive_label: str | None,
    float_type: str,
    has_own_threshold: bool,
) -> ExportedModel:
    """Serializes `estimator`. `input_columns` names its features, if it has no such names."""
    classes, column_count = None, len(input_columns or benchmark.feature_names)
    plain_columns, dropped_indexes = [], set[int]()
    try:
        if is_instance(estimator, "lightgbm", "LGBMModel"):
            content, classes = estimator.booster_.model_to_string().encode(), get_classes(estimator)
        elif is_instance(estimator, "lightgbm", "Booster"):
            content = estimator.model_to_string().encode()
        elif is_instance(estimator, "xgboost", "XGBModel"):
            content = export_xgboost_classifier(estimator)
        elif is_instance(estimator, "xgboost", "Booster"):
            content = export_xgboost_booster(estimator)
        elif is_instance(estimator, "catboost", "CatBoost"):
            content = export_catboost(estimator)
        elif is_instance(estimator, "torch.nn", "Module"):
            content = export_torch(estimator, column_count)
        elif is_instance(estimator, "sklearn.base", "BaseEstimator"):
            from zkpot._sklearn import export_sklearn

            fitted_names = list(getattr(estimator, "feature_names_in_", []))
            if input_columns and fitted_names and len(input_columns) != len(fitted_names):
                raise ValueError(f"input_columns must list {len(fitted_names)} columns")
            benchmark._native.check_input_columns(fitted_names, input_columns)
            input_columns = input_columns or fitted_names
            plain_columns, column_categories = benchmark.feature_names, benchmark.categories
            categories, numeric_names = {}, set()
            column_indexes = benchmark._native.find_columns(input_columns)
            for name, index in zip(fitted_names, column_indexes, strict=False):
                if index is not None and plain_columns[index] in column_categories:
                    categories[name] = column_categories[plain_columns[index]]
                elif index is not None:
                    numeric_names.add(name)
            content, dropped_indexes = export_sklearn(
                estimator,
                fitted_names,
                column_count,
                categories,
                numeric_names,
                float_type,
                has_own_threshold,
            )
            # The importer does not see the dropped features.
            for index, name in enumerate(input_columns):
                is_unbound = index not in dropped_indexes and column_indexes[index] is None
                if is_unbound and benchmark._native.find_column(name) is not None:
                    raise ValueError(f"feature {name!r} matches only the column of another feature")
        else:
            raise TypeError(
                "expected a model of scikit-learn, LightGBM, XGBoost, CatBoost or PyTorch"
            )
    except Exception as error:
        raise InputError(f"{type(estimator).__name__} cannot be exported: {error}") from error
    kept_columns = [
        name for index, name in enumerate(input_columns) if index not in dropped_indexes
    ]
    return ExportedModel(
        content, kept_columns, positive_label, classes, plain_columns, input_columns
    )


def get_classes(estimator: Any) -> list[str] | None:
    """Returns the labels of a binary classifier. The importer refuses any other model."""
    classes = [str(label) for label in getattr(estimator, "classes_", [])]
    return classes if len(classes) == 2 else None


def export_xgboost_classifier(classifier: Any) -> bytes:
    """Returns the JSON of the classifier's booster, with `missing` where XGBoost 1 saved it."""
    booster = classifier.get_booster().copy()
    missing = None if classifier.missing is None else float(classifier.missing)
    booster.set_attr(scikit_learn=json.dumps({"missing": missing}))
    return bytes(booster.save_raw("json"))


def export_xgboost_booster(booster: Any) -> bytes:
    """Returns the JSON of all trees, because `Booster.predict` ignores the best iteration."""
    booster = booster.copy()
    booster.set_attr(best_iteration=None, scikit_learn=None)
    return bytes(booster.save_raw("json"))


def export_catboost(model: Any) -> bytes:
    """Returns the JSON, which CatBoost writes only to a path."""
    file = MemoryFile()
    model.save_model(str(file.path), format="json")
    return file.path.read_bytes()


def export_torch(network: Any, column_count: int) -> bytes:
    """Returns the ONNX graph of a copy of `network` in evaluation mode."""
    import torch

    network = copy.deepcopy(network).cpu().eval()
    dtype = next((parameter.dtype for parameter in network.parameters()), torch.float32)
    file = io.BytesIO()
    with warnings.catch_warnings():
        # The newer exporter needs another package, and takes seconds.
        warnings.simplefilter("ignore", DeprecationWarning)
        torch.onnx.export(network, (torch.zeros(1, column_count, dtype=dtype),), file, dynamo=False)
    return file.getvalue()
